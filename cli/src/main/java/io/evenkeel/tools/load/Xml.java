package io.evenkeel.tools.load;

import static javax.xml.stream.XMLStreamConstants.DTD;
import static javax.xml.stream.XMLStreamConstants.END_DOCUMENT;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_DOCUMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxEOFException;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.Terminal;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLResolver;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.ProxyInputStream;
import org.jsoup.nodes.Entities;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in XML that comes from outside. It opens no other file or address, expands no declared
 * entity, and holds a bounded piece of the text at a time. Its errors are worded for the user.
 */
final class Xml {
  private static final int MAX_DEPTH = 100;
  private static final int MAX_MIB_BETWEEN_TAGS = 16;

  /** What the letters and quotes of UTF-8 look like in ISO-8859-1 or windows-1252. */
  private static final Pattern MISREAD_UTF_8 =
      Pattern.compile("[ÂÃ][\\x80-\\xBFŸœ–„]|â[\\x80\\x82€‚]");

  interface Reading<T> {
    T from(Xml xml) throws XMLStreamException, IOException;
  }

  private final String file;
  private final long skipped;
  private final XMLStreamReader parser;
  private long bytesSinceTag;

  /** The encoding that the first document has, unless the user gave one. */
  private final @Nullable String declared;

  private Xml(String file, InputStream bytes, @Nullable Charset encoding, long skipped)
      throws XMLStreamException {
    this.file = file;
    this.skipped = skipped;
    var counted =
        new ProxyInputStream(bytes) {
          @Override
          protected void afterRead(int count) {
            bytesSinceTag += count;
            if (bytesSinceTag > MAX_MIB_BETWEEN_TAGS << 20) {
              throw new CommandException(
                  "%s has over %d MiB between one tag and the next, which no listing can hold."
                      .formatted(file, MAX_MIB_BETWEEN_TAGS));
            }
          }
        };
    parser =
        encoding == null
            ? factory().createXMLStreamReader(counted)
            : factory()
                .createXMLStreamReader(
                    new JoinedFiles(new InputStreamReader(counted, encoding.newDecoder())));
    declared = encoding == null ? parser.getEncoding() : null;
  }

  /**
   * Reads one document, or several that were joined.
   *
   * @param file what messages call it
   * @param encoding overrides the one that the document declares
   * @param skipped how many lines came before these bytes
   */
  static <T> T read(
      String file, InputStream bytes, @Nullable Charset encoding, long skipped, Reading<T> reading)
      throws IOException {
    try {
      return reading.from(new Xml(file, bytes, encoding, skipped));
    } catch (XMLStreamException e) {
      throw refusal(file, skipped, e);
    } catch (WstxLazyException e) {
      throw refusal(file, skipped, (XMLStreamException) Objects.requireNonNull(e.getCause()));
    }
  }

  private static XMLInputFactory factory() {
    var factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory.IS_COALESCING, false);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, MAX_MIB_BETWEEN_TAGS << 20);
    factory.setProperty(
        WstxInputProperties.P_INPUT_PARSING_MODE, WstxInputProperties.PARSING_MODE_DOCUMENTS);
    // Feeds use HTML's names, such as &nbsp;, undeclared. Each is one character, so any number may.
    XMLResolver html =
        (_, _, _, name) ->
            Entities.isNamedEntity(name)
                ? Entities.getByName(name)
                    .codePoints()
                    .mapToObj(point -> "&#" + point + ";")
                    .collect(Collectors.joining())
                : null;
    factory.setProperty(WstxInputProperties.P_UNDECLARED_ENTITY_RESOLVER, html);
    factory.setProperty(WstxInputProperties.P_MAX_ENTITY_COUNT, Long.MAX_VALUE);
    return factory;
  }

  private static CommandException refusal(String file, long skipped, XMLStreamException e) {
    if (e.getCause() instanceof CharConversionException
        || e.getCause() instanceof CharacterCodingException) {
      return new CommandException(
          file
              + " is not in the encoding that it declares, or else UTF-8; name its --encoding, such as windows-1252.",
          e);
    }
    Location at = e.getLocation();
    String where =
        at == null
            ? ""
            : " at line %d, column %d"
                .formatted(skipped + at.getLineNumber(), at.getColumnNumber());
    String said = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
    String why = e instanceof WstxEOFException ? "it is cut short" : Terminal.plain(said, 200);

    return new CommandException(
        "%s cannot be read as XML%s: %s%s."
            .formatted(file, where, why.replaceFirst("\\.$", ""), advice(why)),
        e);
  }

  private static String advice(String parsersWords) {
    if (parsersWords.matches(".*(for entity|general entity|missing name).*")) {
      return "; write a plain & as &amp;";
    }
    return parsersWords.matches(".*(encoding|0xfeff).*")
        ? "; name its --encoding, such as UTF-8"
        : "";
  }

  /** Moves to the next event. {@code END_DOCUMENT} comes only after the last document. */
  int next() throws XMLStreamException {
    int event = parser.next();
    if (event == START_ELEMENT || event == END_ELEMENT) {
      bytesSinceTag = 0;
    } else if (event == DTD && parser.getText().contains("<!ENTITY")) {
      throw new CommandException(
          file
              + " declares entities in its DOCTYPE, which are never expanded, since they can read other files or grow without limit; write their text in place.");
    } else if (event == START_DOCUMENT && declared != null) {
      String next = Objects.requireNonNullElse(parser.getCharacterEncodingScheme(), "UTF-8");
      if (!declared.regionMatches(true, 0, next, 0, next.length())) {
        throw new CommandException(
            "%s joins a feed in %s to one in %s on line %d; load each apart, or name the --encoding of both."
                .formatted(file, declared, Terminal.plain(next, 40), line()));
      }
    }
    return event == END_DOCUMENT && parser.hasNext() ? next() : event;
  }

  /** Takes text that was just read, and the place of a character that is not ASCII. */
  void requireRightEncoding(String text, int at) {
    if (declared != null
        && !declared.startsWith("UTF")
        && MISREAD_UTF_8.matcher(text).region(at, text.length()).lookingAt()) {
      throw new CommandException(
          "%s declares %s, but line %d looks like UTF-8; name its --encoding."
              .formatted(file, declared, line()));
    }
  }

  /** Moves to the next child of the open element, or else to that element's end. */
  boolean nextChild() throws XMLStreamException {
    int event;
    do {
      event = next();
    } while (event != START_ELEMENT && event != END_ELEMENT && event != END_DOCUMENT);
    return event == START_ELEMENT;
  }

  /** Moves to the next element at any depth, or else to the end of the text. */
  boolean nextElement() throws XMLStreamException {
    while (parser.hasNext()) {
      if (nextChild()) {
        return true;
      }
    }
    return false;
  }

  /** Moves from an element's start to its end. */
  void skip() throws XMLStreamException {
    while (nextChild()) {
      skip();
    }
  }

  /** Moves from the start of an element that holds only text to its end. */
  String text() throws XMLStreamException {
    return parser.getElementText();
  }

  /** The event at the cursor. It must not be moved through this. */
  XMLStreamReader at() {
    return parser;
  }

  String name() {
    return parser.getLocalName();
  }

  /** In any namespace. One that is absent is empty. */
  String attribute(String name) {
    return Objects.requireNonNullElse(parser.getAttributeValue(null, name), "");
  }

  long line() {
    return skipped + parser.getLocation().getLineNumber();
  }
}
