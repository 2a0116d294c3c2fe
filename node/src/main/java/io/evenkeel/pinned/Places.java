package io.evenkeel.pinned;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.wire.Codec;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Where the listings that have been written since a view's start stand in one search of it. Finding
 * that out takes a read and an analysis, so it is remembered from page to page. For one thread at a
 * time.
 */
final class Places {
  /** A listing's score and sort values in the view. */
  record Place(float score, List<SortValue> sort) {}

  /** What is known of a listing. */
  enum Standing {
    UNKNOWN,
    UNMATCHED,
    PASSED,
    AHEAD
  }

  private static final Codec<Place> CODEC = Codec.of(Place.class);
  private static final byte[] UNMATCHED = {};
  private static final byte[] PASSED = {};
  private static final int BYTES_PER_ENTRY = 24;
  private static final int BYTES_PER_ARRAY = 20;

  /** Ids are known by a hash with a secret seed, so that nobody can choose two that collide. */
  private final Hasher64 hasher;

  private LongObjectHashMap<byte[]> known = new LongObjectHashMap<>();
  private List<SortValue> cursor = List.of();
  private long bytes;

  Places(long seed) {
    hasher = Hashing.komihash5_0(seed);
  }

  long bytes() {
    return bytes;
  }

  /** Gets ready for a page. Only that a listing was passed is kept, so going back forgets all. */
  void moveTo(Plan page) {
    if (!cursor.isEmpty() && (page.after().isEmpty() || page.compare(page.after(), cursor) < 0)) {
      known = new LongObjectHashMap<>();
      bytes = 0;
    }
    cursor = page.after();
  }

  long keyOf(BytesRef id) {
    return hasher.hashBytesToLong(id.bytes, id.offset, id.length);
  }

  /** Notes a listing's place, or that it did not match. */
  void put(long key, @Nullable Place place) {
    byte[] entry = place == null ? UNMATCHED : CODEC.encode(place);
    known.put(key, entry);
    bytes += BYTES_PER_ENTRY + weight(entry);
  }

  private static long weight(byte[] entry) {
    return entry.length == 0 ? 0 : BYTES_PER_ARRAY + entry.length;
  }

  /** Gives the task the listing's place if that is {@link Standing#AHEAD} of the page's cursor. */
  @SuppressWarnings("ReferenceEquality") // The two empty entries differ only so.
  Standing find(long key, Plan page, Consumer<Place> ifAhead) {
    byte[] entry = known.get(key);
    if (entry == null) {
      return Standing.UNKNOWN;
    } else if (entry.length == 0) {
      return entry == PASSED ? Standing.PASSED : Standing.UNMATCHED;
    }
    Place place = CODEC.decode(entry);
    if (!cursor.isEmpty() && page.compare(place.sort, cursor) <= 0) {
      known.put(key, PASSED);
      bytes -= weight(entry);
      return Standing.PASSED;
    }
    ifAhead.accept(place);
    return Standing.AHEAD;
  }
}
