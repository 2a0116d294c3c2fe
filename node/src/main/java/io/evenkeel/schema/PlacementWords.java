package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A listing's distinct placement words: the terms of its text, and each keyword as {@code
 * field=value}.
 */
public final class PlacementWords {
  public static final PlacementWords NONE = new PlacementWords(List.of(), 0);

  /** In a set that is mostly empty, a word that it lacks is found out at the first cell. */
  private static final int SPARE_CELLS = 128;

  private final List<FieldTokens> fields;
  private final int space;
  private final long[] hashes;

  /** The field whose words come last among the hashes. */
  private final int largest;

  /** For each hash, its word's field and place in that, once some spelling has been asked for. */
  private volatile long @Nullable [] places;

  PlacementWords(List<FieldTokens> fields, int space) {
    this.fields = fields;
    this.space = space;
    int all = 0;
    int largest = 0;
    for (int i = 0; i < fields.size(); i++) {
      all += fields.get(i).terms();
      largest = fields.get(i).terms() > fields.get(largest).terms() ? i : largest;
    }
    this.largest = largest;
    long[] found = new long[all];
    int size = 0;
    if (all > 0) {
      // A field's own terms are distinct, so those of the one that comes last need not be kept.
      var seen = new LongHashSet(all - fields.get(largest).terms() + SPARE_CELLS);
      for (int i = 1; i <= fields.size(); i++) {
        size =
            collect(
                fields.get((largest + i) % fields.size()), seen, i < fields.size(), found, size);
      }
    }
    hashes = Arrays.copyOf(found, size);
  }

  /** Adds the field's words that are not yet seen after the first so many, and counts them all. */
  private int collect(FieldTokens field, LongHashSet seen, boolean keep, long[] found, int first) {
    int size = first;
    for (var in = wordsOf(field); in.remaining() > 0; ) {
      found[size] = WordKeys.of(space, hashOfNext(field, in));
      size += (keep ? seen.add(found[size]) : !seen.contains(found[size])) ? 1 : 0;
    }
    return size;
  }

  private static ByteReader wordsOf(FieldTokens field) {
    boolean has = field.kind() != FieldTokens.Kind.OTHER_EXACT;
    return new ByteReader(field.spellings(), has ? field.spellings().length : 0);
  }

  private static long hashOfNext(FieldTokens field, ByteReader in) {
    if (field.isText()) {
      int start = in.skipBytes();
      return Hashes.of(field.spellings(), start, in.position() - start);
    }
    byte[] word = next(field, in);
    return Hashes.of(word, 0, word.length);
  }

  private static byte[] next(FieldTokens field, ByteReader in) {
    return field.isText()
        ? in.readBytes()
        : (field.field() + "=" + in.readString()).getBytes(UTF_8);
  }

  /** Each word's {@linkplain WordKeys key}. The array must not be changed. */
  public long[] hashes() {
    return hashes;
  }

  /**
   * The word with the hash at that index, in UTF-8. The first takes as long as finding them all.
   */
  public byte[] spelling(int index) {
    long[] known = places;
    if (known == null) {
      known = findPlaces();
      places = known;
    }
    FieldTokens field = fields.get((int) (known[index] >>> Integer.SIZE));
    ByteReader in = wordsOf(field);
    in.seek((int) known[index]);
    return next(field, in);
  }

  private long[] findPlaces() {
    long[] found = new long[hashes.length];
    int size = 0;
    for (int i = 1; i <= fields.size(); i++) {
      int number = (largest + i) % fields.size();
      FieldTokens field = fields.get(number);
      for (var in = wordsOf(field); in.remaining() > 0 && size < found.length; ) {
        found[size] = (long) number << Integer.SIZE | in.position();
        size += WordKeys.of(space, hashOfNext(field, in)) == hashes[size] ? 1 : 0;
      }
    }
    return found;
  }
}
