package io.evenkeel.tools.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;

/**
 * A reader that can give back the text of a value which a parser has taken from it. A tree would
 * respell the value's numbers and escapes.
 */
final class Verbatim extends Reader {
  private final Reader source;
  private final StringBuilder kept = new StringBuilder();
  private long keptFrom;
  private int start;

  Verbatim(Reader source) {
    this.source = source;
  }

  /** The text of an object that is a member of this object. */
  static String member(String object, String name) {
    var text = new Verbatim(new StringReader(object));
    try (JsonParser parser = JsonRows.EXACT.createParser(text)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean wanted = parser.currentName().equals(name);
        parser.nextToken();
        text.begin(parser);
        parser.skipChildren();
        if (wanted) {
          return text.upTo(parser);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalArgumentException("no member " + name);
  }

  /** Notes that a value starts at the parser's token. What came before may be dropped. */
  void begin(JsonParser parser) {
    start = Math.toIntExact(parser.currentTokenLocation().getCharOffset() - keptFrom);
    if (2 * start > kept.length()) {
      kept.delete(0, start);
      keptFrom += start;
      start = 0;
    }
  }

  /**
   * The object that the parser has just ended, on one line. A line break can stand only between
   * tokens, where a space means the same.
   */
  String upTo(JsonParser parser) {
    int end = Math.toIntExact(parser.currentLocation().getCharOffset() - keptFrom);
    return kept.substring(start, end).replace('\n', ' ').replace('\r', ' ');
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = source.read(buffer, offset, length);
    kept.append(buffer, offset, Math.max(0, count));
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
