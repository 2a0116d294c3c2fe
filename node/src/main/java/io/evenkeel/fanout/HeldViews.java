package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Cut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The views that a server keeps open between the steps of searches that writes have upset. A step
 * whose view is gone gets a new one, and its router finds out whether that mattered. Thread-safe.
 */
final class HeldViews {
  /** A view keeps the index's old segments, so one whose router has gone is not held for long. */
  static final Duration LONGEST_IDLE = Duration.ofSeconds(5);

  static final int MOST = 256;

  private record Key(long holdId, long mapVersion, Set<Share> shares) {}

  /** One frame's use of a view, which nobody else has meanwhile. */
  final class Loan implements AutoCloseable {
    final ShareIndex.Snapshot view;
    private final @Nullable Key nextKey;
    private boolean sound;
    private volatile Loop.@Nullable Timer expiry;

    private Loan(ShareIndex.Snapshot view, @Nullable Key nextKey) {
      this.view = view;
      this.nextKey = nextKey;
    }

    /** Notes that its answers stand, without which it is not kept. */
    void answered() {
      sound = true;
    }

    @Override
    public void close() {
      Key key = nextKey;
      if (!sound || key == null || idle.size() >= MOST || idle.putIfAbsent(key, this) != null) {
        view.close();
        return;
      }
      expiry =
          loop.schedule(
              LONGEST_IDLE,
              () -> {
                if (idle.remove(key, this)) {
                  view.close();
                }
              });
    }
  }

  private final Loop loop;
  private final ShareIndex index;
  private final Map<Key, Loan> idle = new ConcurrentHashMap<>();

  HeldViews(Loop loop, ShareIndex index) {
    this.loop = loop;
    this.index = index;
  }

  /** As {@link ShareIndex#open}, unless the hold has a view of the same shares. */
  Loan open(long indexId, ClusterMap asOf, List<Share> shares, Cut cut, Hold hold) {
    if (hold.isNone()) {
      return new Loan(index.open(indexId, asOf, shares, cut), null);
    }
    var key = new Key(hold.id(), asOf.version(), Set.copyOf(shares));
    Loan earlier = idle.remove(key);
    Loop.Timer expiry = earlier == null ? null : earlier.expiry;
    if (expiry != null) {
      expiry.cancel();
    }
    return new Loan(
        earlier == null ? index.open(indexId, asOf, shares, cut) : earlier.view,
        hold.last() ? null : key);
  }
}
