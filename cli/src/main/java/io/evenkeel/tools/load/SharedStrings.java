package io.evenkeel.tools.load;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.CommandException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/**
 * The texts that a workbook's cells refer to by number. They are most of a workbook of listings, so
 * they are kept in scratch files, which are mapped and have no name.
 */
record SharedStrings(MemorySegment texts, MemorySegment bounds) {
  static final SharedStrings NONE = new SharedStrings(MemorySegment.NULL, MemorySegment.NULL);

  private static final ValueLayout.OfLong BOUND = JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  /** How a workbook writes a character that XML cannot hold, such as a carriage return. */
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  static SharedStrings read(Xml xml) throws XMLStreamException, IOException {
    try (FileChannel textFile = WorkbookParts.scratch();
        FileChannel boundFile = WorkbookParts.scratch()) {
      var texts = new BufferedOutputStream(Channels.newOutputStream(textFile), 1 << 16);
      var bounds =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(boundFile)));
      long end = 0;
      bounds.writeLong(end);
      while (xml.nextElement()) {
        if (xml.name().equals("si")) {
          byte[] text = richText(xml).getBytes(UTF_8);
          texts.write(text);
          end += text.length;
          bounds.writeLong(end);
        }
      }
      texts.flush();
      bounds.flush();
      return new SharedStrings(mapped(textFile), mapped(boundFile));
    }
  }

  private static MemorySegment mapped(FileChannel file) throws IOException {
    return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
  }

  /** Reads a text to its end: its runs, without their fonts or their guides to pronunciation. */
  static String richText(Xml xml) throws XMLStreamException {
    var text = new StringBuilder();
    while (xml.nextChild()) {
      switch (xml.name()) {
        case "t" -> text.append(unescape(xml.text()));
        case "r" -> text.append(richText(xml));
        default -> xml.skip();
      }
      if (text.length() > ListingFile.MAX_ROW_CHARS) {
        throw new CommandException("The workbook has a cell that is larger than a listing may be.");
      }
    }
    return text.toString();
  }

  static String unescape(String text) {
    return text.contains("_x")
        ? ESCAPE
            .matcher(text)
            .replaceAll(
                code ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(code.group(1), 16))))
        : text;
  }

  /** Throws {@code IndexOutOfBoundsException} if there is none. */
  String get(int index) {
    long start = bounds.getAtIndex(BOUND, index);
    long end = bounds.getAtIndex(BOUND, index + 1L);
    return new String(texts.asSlice(start, end - start).toArray(JAVA_BYTE), UTF_8);
  }
}
