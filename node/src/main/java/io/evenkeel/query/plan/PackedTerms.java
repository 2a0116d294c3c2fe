package io.evenkeel.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.lucene.util.BitUtil.VH_LE_FLOAT;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/**
 * Some terms in the form in which a server looks them up, so that it neither encodes nor hashes.
 *
 * @param bytes for each term its hash, its weight and where its text ends; then the texts as UTF-8
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed, and compared by content.
public record PackedTerms(int count, byte[] bytes) {
  private static final int WEIGHT = 8;
  private static final int END = 12;
  private static final int HEAD_BYTES = 16;

  /** Terms beyond the last of the weights weigh 0. */
  public static PackedTerms of(List<String> texts, float... weights) {
    int count = texts.size();
    byte[][] spellings = new byte[count][];
    int length = HEAD_BYTES * count;
    for (int i = 0; i < count; i++) {
      spellings[i] = texts.get(i).getBytes(UTF_8);
      length += spellings[i].length;
    }
    byte[] bytes = new byte[length];
    for (int i = 0, end = HEAD_BYTES * count; i < count; i++) {
      byte[] spelling = spellings[i];
      System.arraycopy(spelling, 0, bytes, end, spelling.length);
      end += spelling.length;
      VH_LE_LONG.set(bytes, HEAD_BYTES * i, Hashes.of(spelling, 0, spelling.length));
      VH_LE_FLOAT.set(bytes, HEAD_BYTES * i + WEIGHT, i < weights.length ? weights[i] : 0f);
      VH_LE_INT.set(bytes, HEAD_BYTES * i + END, end);
    }
    return new PackedTerms(count, bytes);
  }

  /** {@link Hashes#of} a term. */
  public long hash(int term) {
    return (long) VH_LE_LONG.get(bytes, HEAD_BYTES * term);
  }

  public float weight(int term) {
    return (float) VH_LE_FLOAT.get(bytes, HEAD_BYTES * term + WEIGHT);
  }

  /** Points the view at a term's bytes, and returns it. */
  public BytesRef text(int term, BytesRef view) {
    view.bytes = bytes;
    view.offset = term == 0 ? HEAD_BYTES * count : end(term - 1);
    view.length = end(term) - view.offset;
    return view;
  }

  public String text(int term) {
    return text(term, new BytesRef()).utf8ToString();
  }

  private int end(int term) {
    return (int) VH_LE_INT.get(bytes, HEAD_BYTES * term + END);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedTerms terms
        && terms.count == count
        && Arrays.equals(terms.bytes, bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return IntStream.range(0, count).mapToObj(i -> text(i) + "^" + weight(i)).toList().toString();
  }
}
