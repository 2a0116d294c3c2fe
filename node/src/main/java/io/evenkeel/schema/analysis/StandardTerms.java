package io.evenkeel.schema.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms that {@code StandardAnalyzer} gives for a text, found faster. It applies Unicode's word
 * rules to ASCII itself, and hands every other stretch to the analyzer. Confined to one thread.
 */
public final class StandardTerms {
  private static final int LETTER = 1;
  private static final int DIGIT = 2;
  private static final int UNDERSCORE = 4;
  private static final int WORD = LETTER | DIGIT | UNDERSCORE;

  /**
   * Shifts {@code LETTER} or {@code DIGIT} to mean: joins two of those, as in "it's" or "1,000".
   */
  private static final int JOINS = 3;

  /** Part of a character beyond ASCII. */
  private static final int FOREIGN = 32;

  /** Repeats a byte in each byte of a long. */
  private static final long EACH = 0x0101_0101_0101_0101L;

  private static final byte[] KINDS = kinds();

  private record Analyzed(BytesRef term, int startChar, int endChar) {}

  private final byte[] text;
  private final BytesRef slice;
  private final Deque<Analyzed> analyzed = new ArrayDeque<>(0);
  private int at;

  /** How many more bytes than chars lie before {@code at}. */
  private int extraBytes;

  /** The last term, if it came from the analyzer. */
  private @Nullable Analyzed last;

  public StandardTerms(String value) {
    text = value.getBytes(UTF_8);
    slice = new BytesRef(text);
  }

  /** Whether this class stands in for the analyzer. */
  public static boolean replaces(Analyzer analyzer) {
    return Analyzers.STANDARD.equals(analyzer);
  }

  /** The next term, valid until the next call, or null at the end. */
  public @Nullable BytesRef next() {
    while (analyzed.isEmpty() && at < text.length) {
      int kind = kindAt(at);
      if ((kind & WORD) != 0) {
        if (scanWord()) {
          last = null;
          return slice;
        }
      } else if (kind == FOREIGN) {
        analyze(at > 0 && startsEmoji(text[at - 1]) ? at - 1 : at);
      } else {
        at++;
      }
    }
    last = analyzed.poll();
    return last == null ? null : last.term();
  }

  /** Where the last term starts in the string. */
  public int startChar() {
    return last == null ? slice.offset - extraBytes : last.startChar();
  }

  /** Where the last term ends in the string. */
  public int endChar() {
    return last == null ? slice.offset + slice.length - extraBytes : last.endChar();
  }

  /** Reads one word, lowering its case in place, and tells whether it is now in the slice. */
  private boolean scanWord() {
    int start = at;
    int end = lowerLetters(start);
    int seen = end > start ? LETTER : 0;
    int kind = kindAt(end);
    int previous = seen;
    while ((kind & WORD) != 0
        || ((kind >> JOINS) & previous & kindAt(end + 1) & ~UNDERSCORE) != 0) {
      text[end] |= (byte) ((kind & LETTER) << 5);
      seen |= kind;
      previous = kind;
      kind = kindAt(++end);
    }
    boolean mayGoOn = kind == FOREIGN || (kind != 0 && kindAt(end + 1) == FOREIGN);
    if (mayGoOn || end - start >= StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
      analyze(start);
      return false;
    }
    at = end;
    slice.offset = start;
    slice.length = end - start;
    return (seen & (LETTER | DIGIT)) != 0;
  }

  /** Lowers the case of letters eight at a time, and returns where it stopped. */
  private int lowerLetters(int start) {
    int end = start;
    while (end + Long.BYTES <= text.length) {
      long bytes = (long) BitUtil.VH_LE_LONG.get(text, end);
      long lowered = (bytes | (0x20 * EACH)) & (0x7F * EACH);
      // A byte's top bit comes to say that it is before a, after z, or beyond ASCII.
      long others =
          (~(lowered + (0x80 - 'a') * EACH) | (lowered + (0x7F - 'z') * EACH) | bytes)
              & (EACH << 7);
      long letters = (Long.lowestOneBit(others) >>> 7) - 1;
      if ((~bytes & letters & (0x20 * EACH)) != 0) {
        BitUtil.VH_LE_LONG.set(text, end, bytes | (letters & (0x20 * EACH)));
      }
      end += Long.numberOfTrailingZeros(others) / Byte.SIZE;
      if (others != 0) {
        break;
      }
    }
    return end;
  }

  /** Analyses up to a space that is followed by ASCII. No word spans a space. */
  private void analyze(int start) {
    int end = start + 1;
    while (end < text.length && !(text[end] == ' ' && kindAt(end + 1) != FOREIGN)) {
      end++;
    }
    at = end;
    var stretch = new String(text, start, end - start, UTF_8);
    int base = start - extraBytes;
    extraBytes += end - start - stretch.length();
    try (TokenStream stream = Analyzers.STANDARD.tokenStream("", stretch)) {
      OffsetAttribute offsets = stream.getAttribute(OffsetAttribute.class);
      CharTermAttribute term = stream.getAttribute(CharTermAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        analyzed.add(
            new Analyzed(
                new BytesRef(term), base + offsets.startOffset(), base + offsets.endOffset()));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int kindAt(int index) {
    return index < text.length ? KINDS[text[index] & 0xff] : 0;
  }

  private static boolean startsEmoji(byte b) {
    return b == '#' || b == '*';
  }

  private static byte[] kinds() {
    var kinds = new byte[256];
    Arrays.fill(kinds, 'a', 'z' + 1, (byte) LETTER);
    Arrays.fill(kinds, 'A', 'Z' + 1, (byte) LETTER);
    Arrays.fill(kinds, '0', '9' + 1, (byte) DIGIT);
    Arrays.fill(kinds, 128, 256, (byte) FOREIGN);
    kinds['_'] = UNDERSCORE;
    kinds[':'] = LETTER << JOINS;
    kinds[','] = DIGIT << JOINS;
    kinds[';'] = DIGIT << JOINS;
    kinds['.'] = (LETTER | DIGIT) << JOINS;
    kinds['\''] = (LETTER | DIGIT) << JOINS;
    return kinds;
  }
}
