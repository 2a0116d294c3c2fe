package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.jsoup.nodes.Entities;

/**
 * Leaves the text that a browser would show. Lucene's filter does the work, but knows only HTML 4.
 */
final class Markup {
  /** Named characters, and the newer tags that may stand inside a word. */
  private static final Pattern HTML_5 =
      Pattern.compile(
          "&([A-Za-z]\\w{1,31});|</?(?i:wbr|mark|nobr|bdi|ins|del)(?:[\\s/][^<>]{0,200})?>");

  /** Many feeds escape their HTML once more. Ordinary text has no reason to hold any of these. */
  private static final Pattern ESCAPED_HTML =
      Pattern.compile("&(?:(?:lt|#60|#x3[cC]);(?:/[a-zA-Z]|(?i:br|p|li)\\b)|amp;#?\\w{2,8};)");

  private Markup() {}

  static Reader stripped(Reader in) {
    String text = read(in);
    Reader out = Reader.of(text);
    if (text.indexOf('<') < 0 && text.indexOf('&') < 0) {
      return out;
    }
    out = strip(text, out);
    return text.indexOf('&') >= 0 && ESCAPED_HTML.matcher(text).find()
        ? strip(read(out), out)
        : out;
  }

  /** {@code source} gave the text, and knows where in the listing each character came from. */
  private static Reader strip(String text, Reader source) {
    return new HTMLStripCharFilter(new Html4(text, source));
  }

  /** As {@code readAllAsString}, whose large buffer costs more than a title's analysis. */
  static String read(Reader in) {
    try {
      char[] buffer = new char[64];
      int length = 0;
      for (int read = 0; read >= 0; read = in.read(buffer, length, buffer.length - length)) {
        length += read;
        buffer = length < buffer.length ? buffer : Arrays.copyOf(buffer, 4 * length);
      }
      return new String(buffer, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A text with the parts of HTML 5 spelled as HTML 4 would, or left out. */
  private static final class Html4 extends BaseCharFilter {
    private final Reader result;

    Html4(String text, Reader source) {
      super(source);
      var out = new StringBuilder(text.length());
      int at = 0;
      for (Matcher found = HTML_5.matcher(text); found.find(); at = found.end()) {
        out.append(text, at, found.start()).append(replacement(found));
        addOffCorrectMap(out.length(), found.end() - out.length());
      }
      result = Reader.of(out.append(text, at, text.length()));
    }

    private static String replacement(MatchResult found) {
      String name = found.group(1);
      if (name == null) {
        return "";
      }
      String characters = Entities.getByName(name);
      // What could start markup stays escaped until the tags have been read.
      return characters.isEmpty() || "<>&\"'".contains(characters) ? found.group() : characters;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      return result.read(buffer, offset, length);
    }
  }
}
