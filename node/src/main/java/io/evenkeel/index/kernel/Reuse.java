package io.evenkeel.index.kernel;

import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.index.segment.Segment;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link KnownMatches} of dear queries that come again, within a number of bytes. The
 * collector may take them all back, so they need no share of the heap's budget. Thread-safe.
 *
 * <p>Entries wait in a ring, and one that has not been used for a round leaves. A policy that goes
 * by frequency, as Caffeine's does, would hold on to those of a base that a fold has replaced.
 */
public final class Reuse {
  private static final int CHEAP_MICROS = 6;

  /** That of this server's searches. */
  public static final Reuse OF_PROCESS =
      new Reuse(Runtime.getRuntime().maxMemory() / 10, CHEAP_MICROS);

  static {
    CounterWithCallback.builder()
        .name("evenkeel_index_reused_matches_total")
        .help("Searches of a base whose matches were known from earlier ones.")
        .callback(counter -> counter.call((double) OF_PROCESS.uses()))
        .register();
    GaugeWithCallback.builder()
        .name("evenkeel_index_known_matches_bytes")
        .help("What the matches of repeated queries take of the heap.")
        .callback(gauge -> gauge.call((double) OF_PROCESS.bytes()))
        .register();
  }

  private static final int LEAST_PRICE_MICROS = 32;
  private static final int MOST_PRICE_MICROS = 800;

  /** The price settles where so many entries are used for each that never is. */
  private static final int USED_PER_UNUSED = 3;

  /** An entry that is used often stays for so many rounds without. */
  private static final int MOST_LIVES = 3;

  /** A query as it is sent, in one base. Two are equal only if all their bytes are. */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and compared by content.
  record Key(long base, long fingerprint, byte[] query) {
    Key(Segment base, long fingerprint, byte[] query) {
      this(base.serial(), fingerprint, query);
    }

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
  private final long mostBytes;
  private final LongAdder uses = new LongAdder();
  private volatile SoftReference<Ring> held = new SoftReference<>(new Ring());

  /** Threads race to change it, which only makes it settle more slowly. */
  private int priceMicros = LEAST_PRICE_MICROS;

  /**
   * One that is empty.
   *
   * @param cheapMicros a search of a base that takes no longer earns its query no credit
   */
  public Reuse(long mostBytes, int cheapMicros) {
    this.mostBytes = mostBytes;
    this.cheapMicros = cheapMicros;
  }

  private Ring ring() {
    Ring ring = held.get();
    if (ring == null) {
      ring = new Ring();
      held = new SoftReference<>(ring);
    }
    return ring;
  }

  /** The {@linkplain Repeats credit} from which a query is worth keeping. */
  int priceMicros() {
    return priceMicros;
  }

  private void changePrice(int micros) {
    priceMicros = Math.clamp((long) priceMicros + micros, LEAST_PRICE_MICROS, MOST_PRICE_MICROS);
  }

  @Nullable KnownMatches find(Key key) {
    Entry entry = ring().byKey.get(key);
    if (entry == null) {
      return null;
    }
    uses.increment();
    if (entry.lives < MOST_LIVES) {
      entry.lives++;
      changePrice(entry.used ? 0 : -1);
      entry.used = true;
    }
    return entry.matches;
  }

  KnownMatches keep(Key key, PackedSlots slots) {
    Ring ring = ring();
    return ring.add(new Entry(ring, key, slots)).matches;
  }

  /** How often a base's matches were found here. */
  public long uses() {
    return uses.sum();
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    return ring().byKey.values().stream().mapToLong(Entry::bytes).sum();
  }

  private static final class Entry {
    final Key key;
    final KnownMatches matches;

    // Threads race for these harmlessly.
    int lives;
    boolean used;

    /** What its ring has counted for it, which is nothing once it has left. */
    int countedBytes;

    Entry(Ring ring, Key key, PackedSlots slots) {
      this.key = key;
      matches = new KnownMatches(slots, () -> ring.weighAgain(this));
    }

    int bytes() {
      return key.query.length + matches.bytes();
    }
  }

  private final class Ring {
    final Map<Key, Entry> byKey = new ConcurrentHashMap<>();
    private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
    private long bytes;

    /** Returns the entry for its key, which may be another thread's. */
    synchronized Entry add(Entry entry) {
      Entry earlier = byKey.putIfAbsent(entry.key, entry);
      if (earlier != null) {
        return earlier;
      }
      waiting.add(entry);
      weigh(entry);
      return entry;
    }

    synchronized void weighAgain(Entry entry) {
      if (entry.countedBytes > 0) {
        weigh(entry);
      }
    }

    private void weigh(Entry entry) {
      int now = entry.bytes();
      bytes += now - entry.countedBytes;
      entry.countedBytes = now;
      // Other threads may give lives as quickly as this one takes them.
      for (int spared = MOST_LIVES * waiting.size(); bytes > mostBytes; spared--) {
        Entry oldest = waiting.remove();
        if (oldest.lives > 0 && spared > 0) {
          oldest.lives--;
          waiting.add(oldest);
        } else {
          byKey.remove(oldest.key);
          bytes -= oldest.countedBytes;
          oldest.countedBytes = 0;
          changePrice(oldest.used ? 0 : USED_PER_UNUSED);
        }
      }
    }
  }
}
