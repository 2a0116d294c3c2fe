package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;

/**
 * Passes a text on unchanged, once the {@link Budget} has been charged for all of it. So where a
 * limit is reached never depends on the size of a later part's buffer.
 */
final class MeteredText extends CharFilter {
  /** Lucene's filters note an offset for each character that they add. */
  static final int ADDED_CHAR_BYTES = 8;

  /** A filter and its meter copy the text several times. */
  private static final int STEPS_PER_CHAR = 4;

  private Reader rest;

  private MeteredText(Reader source, String text) {
    super(source);
    rest = Reader.of(text);
  }

  /** Shows the whole text to {@code charge} before any of it is read. */
  static Reader shown(Reader in, BiConsumer<Budget, String> charge) {
    Budget budget = Budget.current();
    String text = Markup.read(in);
    budget.step((long) STEPS_PER_CHAR * text.length());
    charge.accept(budget, text);
    return new MeteredText(in, text);
  }

  /** Runs a filter that takes so many steps a character, and charges for what it adds. */
  static Reader filtered(Reader in, int stepsPerChar, UnaryOperator<Reader> filter) {
    Budget budget = Budget.current();
    String text = Markup.read(in);
    budget.step((long) (STEPS_PER_CHAR + stepsPerChar) * text.length());
    Reader filtering = filter.apply(new MeteredText(in, text));
    var out = new StringBuilder(text.length());
    try {
      for (int c = filtering.read(); c >= 0; c = filtering.read()) {
        budget.make(out.length() < text.length() ? 0 : ADDED_CHAR_BYTES);
        out.append((char) c);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new MeteredText(filtering, out.toString());
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int read = rest.read(buffer, offset, length);
    if (read < 0) {
      rest = Reader.of(""); // A chain would otherwise hold a copy for each of its filters.
    }
    return read;
  }

  @Override
  protected int correct(int offset) {
    return offset;
  }
}
