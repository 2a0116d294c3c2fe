package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Analyses a text word by word, where a word is what lies between spaces, and keeps the terms of
 * recent words. Most of a listing's words have been in other listings, so stemming one again costs
 * a look-up. Thread-safe.
 *
 * <p>An entry is one array, so that it takes one cache miss: the word's length, the positions that
 * it takes, its chars, and for each term its position, start, end, length and bytes.
 */
final class KnownWords {
  /** About 4 MB when full. */
  private static final int SLOT_BITS = 16;

  private static final int LONGEST_WORD = 32;

  private static final int HEAD = 2;
  private static final int TERM_HEAD = 4;

  private final Analyzer analyzer;
  private final AtomicReferenceArray<byte @Nullable []> entries =
      new AtomicReferenceArray<>(1 << SLOT_BITS);

  /** The analyzer must never look across a space. */
  KnownWords(Analyzer analyzer) {
    this.analyzer = analyzer;
  }

  /** As {@link TextReader#read}. */
  int read(String string, TextReader.Sink sink) throws IOException {
    char[] text = string.toCharArray();
    var term = new BytesRef();
    int position = 0;
    for (int start = 0, end = 0; start < text.length; start = ++end) {
      int hash = 0;
      for (; end < text.length && !endsAWord(text, end); end++) {
        hash = 31 * hash + text[end];
      }
      byte[] entry = end - start > LONGEST_WORD ? null : entry(text, start, end - start, hash);
      if (entry == null) {
        position += analyzeShifted(string.substring(start, end), position, start, sink);
        continue;
      }
      term.bytes = entry;
      for (int at = HEAD + 2 * entry[0]; at < entry.length; at += TERM_HEAD + term.length) {
        term.offset = at + TERM_HEAD;
        term.length = entry[at + 3];
        sink.accept(term, position + entry[at], start + entry[at + 1], start + entry[at + 2]);
      }
      position += entry[1];
    }
    return position;
  }

  private static boolean endsAWord(char[] text, int at) {
    return text[at] == ' ' || text[at] == '\n';
  }

  private int analyzeShifted(String word, int position, int start, TextReader.Sink sink)
      throws IOException {
    return TextReader.analyze(
        analyzer,
        word,
        (term, place, from, to) -> sink.accept(term, position + place, start + from, start + to));
  }

  /** The word's entry, or null if its terms do not fit in one. */
  private byte @Nullable [] entry(char[] text, int start, int length, int hash) throws IOException {
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    byte[] entry = entries.getAcquire(slot);
    if (entry == null || !isOf(entry, text, start, length)) {
      entry = newEntry(new String(text, start, length));
      entries.setRelease(slot, entry);
    }
    return entry;
  }

  private static boolean isOf(byte[] entry, char[] text, int start, int length) {
    if (entry[0] != length) {
      return false;
    }
    int different = 0;
    for (int i = 0; i < length; i++) {
      different |= (char) (short) BitUtil.VH_LE_SHORT.get(entry, HEAD + 2 * i) ^ text[start + i];
    }
    return different == 0;
  }

  private byte @Nullable [] newEntry(String word) throws IOException {
    var out = new BytesRefBuilder();
    append(out, word.length(), 0);
    word.chars().forEach(c -> append(out, c, c >> Byte.SIZE));
    int termsStart = out.length();
    int positions =
        TextReader.analyze(
            analyzer,
            word,
            (term, position, start, end) -> {
              append(out, position, start, end, term.length);
              out.append(term);
            });
    out.setByteAt(1, (byte) positions);
    return out.length() - termsStart > Byte.MAX_VALUE
        ? null
        : Arrays.copyOf(out.bytes(), out.length());
  }

  private static void append(BytesRefBuilder out, int... bytes) {
    for (int each : bytes) {
      out.append((byte) each);
    }
  }
}
