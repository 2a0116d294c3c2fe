package io.evenkeel.placement.counts;

import io.evenkeel.schema.PlacementWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.store.Listing;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The words of one version of a live listing, which are found when they are first asked for. */
public final class Words {
  /** Analysis can take fifty times a listing's size, so larger ones than this take turns. */
  private static final long LARGE_BYTES = Runtime.getRuntime().maxMemory() / 4_000;

  private static final ReentrantLock LARGE = new ReentrantLock(true);

  private final Schema schema;
  private final Listing listing;
  private final byte[] analysis;
  private volatile @Nullable PlacementWords found;
  private long @Nullable [] told;

  /** {@code analysis} is what came with its change, or empty. */
  Words(Schema schema, Listing listing, byte[] analysis) {
    this.schema = schema;
    this.listing = listing;
    this.analysis = analysis;
  }

  /** Whether finding them takes an analysis, which can last for a second. */
  boolean areCostly() {
    return analysis.length == 0 && told == null;
  }

  /**
   * Takes their keys from the leader, which has analysed the listing already, perhaps for another
   * edition too.
   */
  void know(long @Nullable [] keys) {
    int space = schema.wordSpace();
    told =
        keys == null
            ? null
            : Arrays.stream(keys).filter(key -> WordKeys.spaceOf(key) == space).toArray();
  }

  /** Any thread may ask. */
  long[] keys() {
    return told != null ? told : get().hashes();
  }

  /** Any thread may ask. */
  PlacementWords get() {
    PlacementWords words = found;
    if (words == null) {
      words = areCostly() ? inTurn(listing, this::find) : find();
      found = words;
    }
    return words;
  }

  /** Runs an analysis of the listing, and if that is large, no other large one's meanwhile. */
  public static <T> T inTurn(Listing listing, Supplier<T> analysis) {
    if (listing.bytes() <= LARGE_BYTES) {
      return analysis.get();
    }
    LARGE.lock();
    try {
      return analysis.get();
    } finally {
      LARGE.unlock();
    }
  }

  private PlacementWords find() {
    byte[] source = Objects.requireNonNull(listing.source());
    return schema.analyse(source, listing.mappingVersion(), analysis).words(schema.wordSpace());
  }
}
