package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;

import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Tunable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a relay announces for its askers' {@link Rota}. Any thread may read the newest. */
final class Outlooks {
  /** A relay announces new figures once in this many frames, and as many ahead. */
  private static final int FRAMES_APART = 5;

  /** A slow server gets the frames that keep it this busy, and no busier than the median one. */
  private static final double BUSY = Tunable.number("slowBusyPercent", 80) / 100;

  // A relay is behind if about that many of its last frames have waited this long past their tick.
  private static final int FRAMES_AVERAGED = 16;
  private static final long BEHIND_NANOS = Tick.NANOS;

  private final Peers peers;
  private long usualWaitNanos;
  private volatile Rota.@Nullable Outlook newest;

  Outlooks(Peers peers) {
    this.peers = peers;
  }

  Rota.@Nullable Outlook newest() {
    return newest;
  }

  /** Notes a frame for that range, whose first job has waited so long. */
  void sent(ScopeCutter.Cut range, Tick tick, long waitedNanos) {
    long lateNanos = Math.min(waitedNanos - tick.periodNanos(), 2 * BEHIND_NANOS);
    usualWaitNanos += (lateNanos - usualWaitNanos) / FRAMES_AVERAGED;
    long ticks = (long) FRAMES_APART * tick.stride();
    long from = (Math.floorDiv(tick.number(), ticks) + 1) * ticks;
    Rota.Outlook last = newest;
    // What has been announced stands until it is due, unless the clock has been set back.
    if (last == null
        || last.fromTick() <= tick.number()
        || last.fromTick() > from + FRAMES_APART * Stride.LONGEST) {
      newest = new Rota.Outlook(from, shifts(range), usualWaitNanos > BEHIND_NANOS);
    }
  }

  /** An evicted owner is not asked, so it is never found to have stopped. */
  private List<Rota.Shift> shifts(ScopeCutter.Cut range) {
    ClusterMap map = peers.map();
    var serving = new IntHashSet();
    for (Share share : range.shares()) {
      if (!serving.contains(share.owner()) && map.serves(share.owner(), map.group(share.group()))) {
        serving.add(share.owner());
      }
    }
    double perSecond = peers.perSecond();
    double enough = Math.min(peers.medianCapacity, perSecond / BUSY);
    int mayRest = Math.max(1, range.owners().size() / Forecast.OWNERS_PER_RELIEVED);
    List<Rota.Shift> shifts = new ArrayList<>();
    for (int owner : range.owners().stream().sorted(comparingDouble(peers::capacityOf)).toList()) {
      double capacity = peers.capacityOf(owner);
      double rest = 0;
      if (!serving.contains(owner) || peers.hasStopped(peers.address(owner))) {
        rest = 1;
      } else if (peers.isSlow(owner) && mayRest-- > 0) {
        rest = Math.clamp(1 - capacity / enough, 0, 1 - 1.0 / Peer.FRAMES_PER_TURN);
      }
      shifts.add(new Rota.Shift(owner, (float) rest, (float) (perSecond / capacity)));
    }
    return shifts;
  }
}
