package io.evenkeel.index.kernel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.index.segment.Segment;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link KnownMatches} of dear queries that come again, within a number of bytes. Those
 * of a base that is gone are never asked for, and so give way to others. The collector may take any
 * back, so they need no share of the heap's budget. Thread-safe.
 */
public final class Reuse {
  private static final int CHEAP_MICROS = 6;

  /** That of this server's searches. */
  public static final Reuse OF_PROCESS =
      new Reuse(Runtime.getRuntime().maxMemory() / 16, CHEAP_MICROS);

  /** A query as it is sent, in one base. Two are equal only if all their bytes are. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and compared by content.
  private record Key(long base, long fingerprint, byte[] query) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && key.base == base
          && key.fingerprint == fingerprint
          && Arrays.equals(key.query, query);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(fingerprint + base);
    }
  }

  final Repeats repeats = new Repeats();
  final int cheapMicros;
  private final Cache<Key, KnownMatches> known;
  private final LongAdder uses = new LongAdder();

  /**
   * One that is empty.
   *
   * @param cheapMicros a search of a base that takes no longer earns its query no credit
   */
  public Reuse(long mostBytes, int cheapMicros) {
    this.cheapMicros = cheapMicros;
    known =
        Caffeine.newBuilder()
            .maximumWeight(mostBytes)
            .<Key, KnownMatches>weigher((key, matches) -> key.query.length + matches.bytes())
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  @Nullable KnownMatches find(Segment base, long fingerprint, byte[] query) {
    KnownMatches found = known.getIfPresent(new Key(base.serial(), fingerprint, query));
    if (found != null) {
      uses.increment();
    }
    return found;
  }

  KnownMatches keep(Segment base, long fingerprint, byte[] query, PackedSlots slots) {
    var key = new Key(base.serial(), fingerprint, query);
    // The cache weighs an entry again whenever it is computed.
    var made = new KnownMatches(slots, () -> known.asMap().computeIfPresent(key, (_, it) -> it));
    known.put(key, made);
    return made;
  }

  /** How often a base's matches were found here. */
  public long uses() {
    return uses.sum();
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    known.cleanUp();
    return known.asMap().entrySet().stream()
        .mapToLong(entry -> entry.getKey().query.length + entry.getValue().bytes())
        .sum();
  }
}
