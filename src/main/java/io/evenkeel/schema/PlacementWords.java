package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.List;

/**
 * A listing's distinct placement words, field by field: the terms of its text, and each keyword as
 * {@code field=value}.
 */
public final class PlacementWords {
  public static final PlacementWords NONE = new PlacementWords(List.of(), 0);

  private final List<FieldTokens> fields;
  private final long[] hashes;

  /** For each word, the index of its field above its place in that field's spellings. */
  private final long[] places;

  PlacementWords(List<FieldTokens> fields, int space) {
    this.fields = fields;
    int most = 0;
    for (FieldTokens field : fields) {
      most += field.terms();
    }
    var seen = new LongHashSet(most);
    long[] found = new long[most];
    places = new long[most];
    int size = 0;
    for (int index = 0; index < fields.size(); index++) {
      FieldTokens field = fields.get(index);
      var in = new ByteReader(field.spellings());
      while (field.kind() != FieldTokens.Kind.OTHER_EXACT && in.remaining() > 0) {
        places[size] = (long) index << 32 | in.position();
        found[size] = WordKeys.of(space, hashOfNext(field, in));
        size += seen.add(found[size]) ? 1 : 0;
      }
    }
    hashes = Arrays.copyOf(found, size);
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

  /** The word with the hash at that index, in UTF-8. */
  public byte[] spelling(int index) {
    FieldTokens field = fields.get((int) (places[index] >>> 32));
    var in = new ByteReader(field.spellings());
    in.seek((int) places[index]);
    return next(field, in);
  }
}
