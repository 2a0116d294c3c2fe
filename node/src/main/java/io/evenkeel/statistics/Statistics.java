package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.query.ScoreMarks;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** One published version of the counts, unpacked for a router's parser. */
public final class Statistics implements TermStatistics {
  /** Versions are above 0 and fit in this many bits, so that a paging cursor can carry one. */
  public static final int VERSION_BITS = ScoreMarks.WEIGHT_BITS;

  /**
   * No two kept versions of an edition differ by a multiple of this: see {@link VersionNumbers}.
   */
  public static final int VERSION_STRIDE = 512;

  static final Statistics NONE = new Statistics(new Published(0, new TermCounts(Map.of(), 0), 0));

  /**
   * Terms are known by their hashes. As strings they would be most of the objects that a router's
   * collector has to copy and mark, and finding one would miss the cache five times.
   */
  private record Field(long hash, FieldCounts counts, LongLongHashMap docFreqs) {}

  private static final Field UNKNOWN =
      new Field(0, new FieldCounts(0, 0, new byte[0]), new LongLongHashMap());

  private final Published published;
  private final int version;
  private final long listings;
  private final boolean partial;
  private final long floor;
  private final @Nullable RareCounts rare;
  private final @Nullable RareLookup rareLookup;

  /** The count of a term that has none of its own. */
  private final long sharedCount;

  private long digest;
  private final Map<String, Field> fields = new HashMap<>();

  Statistics(Published published) {
    this.published = published;
    version = published.version();
    listings = published.listings();
    partial = Boolean.TRUE.equals(published.partial());
    floor = published.counts().floor();
    rare = published.rare();
    rareLookup = rare == null ? null : new RareLookup(rare);
    // A weight goes by the logarithm of the count and a half. This one is halfway to the floor's.
    sharedCount =
        Math.max(1, rare == null ? floor / 2 : (long) Math.sqrt(1.5 * (rare.floor() + 0.5)));
    digest = floor + (rare == null ? 0 : rare.digest());
    published.counts().fields().forEach(this::unpack);
  }

  private void unpack(String name, FieldCounts counts) {
    var docFreqs = new LongLongHashMap();
    counts.forEach((term, docFreq) -> docFreqs.put(Hashes.of(term, 0, term.length), docFreq));
    fields.put(name, new Field(Hashes.of(name), counts, docFreqs));
    long terms = Hashes.of(counts.terms(), 0, counts.terms().length);
    digest +=
        Hashes.of(List.of(name, counts.docCount(), counts.sumTotalTermFreq(), terms).toString());
  }

  Published published() {
    return published;
  }

  /** Whether some listings may not have been counted. */
  boolean isPartial() {
    return partial;
  }

  /** Whether these lack listings that those have counted, and so would give worse scores. */
  boolean fallShortOf(Statistics other) {
    return partial && listings < other.listings;
  }

  /** A hash of the counts. */
  public long digest() {
    return digest;
  }

  /** The version, or 0 before anything has been published. */
  public int version() {
    return version;
  }

  /** How many listings have the commonest field. */
  public long mostListings() {
    return fields.values().stream().mapToLong(field -> field.counts.docCount()).max().orElse(0);
  }

  @Override
  public long docCount(String field) {
    return fields.getOrDefault(field, UNKNOWN).counts.docCount();
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return fields.getOrDefault(field, UNKNOWN).counts.sumTotalTermFreq();
  }

  @Override
  public long docFreq(String field, String term) {
    Field known = fields.getOrDefault(field, UNKNOWN);
    long hash = Hashes.of(term);
    long count = known.docFreqs.get(hash);
    if (count == 0 && rareLookup != null) {
      count = rareLookup.count(KeyedCounts.key(known.hash, hash));
    }
    // Terms that share a hash get their sum, which could pass the field's count.
    return Math.min(count != 0 ? count : sharedCount, known.counts.docCount());
  }

  @Override
  public Collection<String> terms(String field) {
    List<String> terms = new ArrayList<>();
    fields
        .getOrDefault(field, UNKNOWN)
        .counts
        .forEach((term, _) -> terms.add(new String(term, UTF_8)));
    return terms;
  }

  @Override
  public boolean mayExist(String field, String term) {
    return floor > 0 || isPublished(field, term);
  }

  long floor() {
    return floor;
  }

  /** The rare counts that those {@linkplain KeyedCounts#key keys} have, if it has any at all. */
  @Nullable RareCounts rareCountsOf(SortedSet<Long> keys) {
    if (rare == null || rareLookup == null) {
      return null;
    }
    var packer = new KeyedCounts.Packer();
    for (long key : keys) {
      long count = rareLookup.count(key);
      if (count != 0) {
        packer.add(key, count);
      }
    }
    return RareCounts.of(rare.floor(), List.of(packer.packed()));
  }

  boolean isPublished(String field, String term) {
    return fields.getOrDefault(field, UNKNOWN).docFreqs.containsKey(Hashes.of(term));
  }
}
