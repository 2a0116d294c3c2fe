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
  private final LongObjectHashMap<byte[]> known = new LongObjectHashMap<>();

  /** Of a listing up to this cursor, only that it was passed may be kept. It is empty at first. */
  private List<SortValue> passed = List.of();

  /** The earliest cursor of the pages since {@link #sinceNanos}, or null before the first. */
  private @Nullable List<SortValue> earliest;

  final Vacancies vacancies = new Vacancies();

  private long sinceNanos;
  private long passedRank = Long.MIN_VALUE;
  private long cursorRank;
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
    return bytes + vacancies.bytes();
  }

  /**
   * Gets ready for a page. Places are forgotten only behind all the pages that were lately asked
   * for, so that a retry and the page after it do not undo each other's work.
   */
  @SuppressWarnings("ReferenceEquality") // The two empty entries differ only so.
  void moveTo(Plan page, long nowNanos) {
    List<SortValue> cursor = page.after();
    if (earliest == null || isBefore(cursor, earliest, page)) {
      sinceNanos = earliest == null ? nowNanos : sinceNanos;
      earliest = cursor;
    }
    if (isBefore(cursor, passed, page)) {
      bytes -= (long) BYTES_PER_ENTRY * known.removeAll((_, entry) -> entry == PASSED);
      passed = cursor;
    } else if (known.isEmpty() || nowNanos - sinceNanos > ViewTiming.RETRIES.toNanos()) {
      passed = earliest;
      earliest = cursor;
      sinceNanos = nowNanos;
    }
    passedRank = passed.isEmpty() ? Long.MIN_VALUE : rank(page, passed);
    cursorRank = cursor.isEmpty() ? Long.MIN_VALUE : rank(page, cursor);
  }

  private static boolean isBefore(List<SortValue> cursor, List<SortValue> other, Plan page) {
    return !other.isEmpty() && (cursor.isEmpty() || page.compare(cursor, other) < 0);
  }

  long keyOf(BytesRef id) {
    return hasher.hashBytesToLong(id.bytes, id.offset, id.length);
  }

  /** Notes a listing's place, or that it did not match. */
  void put(long key, Plan page, @Nullable Place place) {
    byte[] entry = UNMATCHED;
    if (place != null) {
      byte[] rank = ByteBuffer.allocate(Long.BYTES).putLong(rank(page, place.sort)).array();
      entry = isUpTo(passed, place, page) ? PASSED : CODEC.encodeAfter(rank, place);
    }
    known.put(key, entry);
    bytes += BYTES_PER_ENTRY + weight(entry);
  }

  private static boolean isUpTo(List<SortValue> cursor, Place place, Plan page) {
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
    long rank = entry == PASSED ? 0 : ByteBuffer.wrap(entry).getLong();
    if (entry == PASSED || rank > lastRank || (rank > passedRank && rank < cursorRank)) {
      return Standing.MATCHED;
    }
    var in = new ByteReader(entry);
    in.seek(Long.BYTES);
    Place place = CODEC.read(in);
    if (isUpTo(passed, place, page)) {
      known.put(key, PASSED);
      bytes -= weight(entry);
    } else if (!isUpTo(page.after(), place, page)) {
      ifAhead.accept(place);
    }
    return Standing.MATCHED;
  }
}
