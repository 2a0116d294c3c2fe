package io.evenkeel.pinned;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import java.nio.ByteBuffer;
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
    MATCHED
  }

  private static final Codec<Place> CODEC = Codec.of(Place.class);
  private static final byte[] UNMATCHED = {};
  private static final byte[] PASSED = {};
  private static final int BYTES_PER_ENTRY = 24;
  private static final int BYTES_PER_ARRAY = 20;

  /** Ids are known by a hash with a secret seed, so that nobody can choose two that collide. */
  private final Hasher64 hasher;

  /** An entry that is not empty is a rank, and then the place. */
  private LongObjectHashMap<byte[]> known = new LongObjectHashMap<>();

  private List<SortValue> cursor = List.of();
  private long bytes;

  Places(long seed) {
    hasher = Hashing.komihash5_0(seed);
  }

  /** Of two hits, that with the lower rank comes first. It spares the decoding of most places. */
  static long rank(Plan plan, List<SortValue> sort) {
    if (sort.isEmpty()) {
      return 0;
    }
    SortValue first = sort.getFirst();
    long rank = plan.sort().getFirst().hasText() ? rankOfText(first) : first.number();
    return plan.sort().getFirst().descending() ? ~rank : rank;
  }

  private static long rankOfText(SortValue value) {
    String text = value.text();
    if (text == null) {
      return value.number() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    var utf8 = new BytesRef(text);
    var first =
        ByteBuffer.allocate(Long.BYTES).put(utf8.bytes, 0, Math.min(utf8.length, Long.BYTES));
    return first.getLong(0) ^ Long.MIN_VALUE;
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
  void put(long key, Plan page, @Nullable Place place) {
    byte[] entry = UNMATCHED;
    if (place != null) {
      byte[] rank = ByteBuffer.allocate(Long.BYTES).putLong(rank(page, place.sort)).array();
      entry = isPassed(place, page) ? PASSED : CODEC.encodeAfter(rank, place);
    }
    known.put(key, entry);
    bytes += BYTES_PER_ENTRY + weight(entry);
  }

  private boolean isPassed(Place place, Plan page) {
    return !cursor.isEmpty() && page.compare(place.sort, cursor) <= 0;
  }

  private static long weight(byte[] entry) {
    return entry.length == 0 ? 0 : BYTES_PER_ARRAY + entry.length;
  }

  /** Gives the task the listing's place, if that follows the cursor and has at most that rank. */
  @SuppressWarnings("ReferenceEquality") // The two empty entries differ only so.
  Standing find(long key, Plan page, long lastRank, Consumer<Place> ifAhead) {
    byte[] entry = known.get(key);
    if (entry == null || entry == UNMATCHED) {
      return entry == null ? Standing.UNKNOWN : Standing.UNMATCHED;
    }
    if (entry != PASSED && ByteBuffer.wrap(entry).getLong() <= lastRank) {
      var in = new ByteReader(entry);
      in.seek(Long.BYTES);
      Place place = CODEC.read(in);
      if (isPassed(place, page)) {
        known.put(key, PASSED);
        bytes -= weight(entry);
      } else {
        ifAhead.accept(place);
      }
    }
    return Standing.MATCHED;
  }
}
