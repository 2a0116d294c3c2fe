package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.FailureDetector;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The shares that nobody has been able to answer of late. A lease or an index that lapses on a
 * starved machine is usually back in a moment, so a new outage is waited for. A lasting one is not,
 * or it would slow every search.
 */
final class Outages {
  /** An outage that nobody has met for this long is over. */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(5).toNanos();

  /** One index's share can be out while another's is well. */
  private record Key(long indexId, Share share) {}

  private record Outage(long firstMetNanos, long lastMetNanos) {}

  private final Clock clock;
  private final FailureDetector detector;
  private final SequencedMap<Key, Outage> outages = new LinkedHashMap<>();

  Outages(Clock clock, FailureDetector detector) {
    this.clock = clock;
    this.detector = detector;
  }

  /** Notes that the share has no candidate left. */
  void meet(long indexId, Share share) {
    var key = new Key(indexId, share);
    long now = clock.nowNanos();
    while (!outages.isEmpty()
        && now - outages.firstEntry().getValue().lastMetNanos >= FORGOTTEN_NANOS) {
      outages.pollFirstEntry();
    }
    Outage known = outages.getOrDefault(key, new Outage(now, now));
    outages.putLast(key, new Outage(known.firstMetNanos, now));
  }

  /** Whether the share is in an outage that is no longer worth waiting for. */
  boolean hasLasted(long indexId, Share share) {
    Outage known = outages.get(new Key(indexId, share));
    long now = clock.nowNanos();
    return known != null
        && now - known.lastMetNanos < FORGOTTEN_NANOS
        && now - known.firstMetNanos >= detector.patienceNanos();
  }

  /** Ends any outage of those shares, so that the next is waited for afresh. */
  void answered(long indexId, List<Share> shares, List<Share> except) {
    if (!outages.isEmpty()) {
      shares.stream()
          .filter(share -> !except.contains(share))
          .forEach(share -> outages.remove(new Key(indexId, share)));
    }
  }
}
