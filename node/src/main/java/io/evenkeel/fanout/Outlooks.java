package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.Tunable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a relay announces for its askers' {@link Rota}. Any thread may read the newest. */
final class Outlooks {
  /** A relay announces new figures once in this many frames, and as many ahead. */
  private static final int FRAMES_APART = 5;

  /** A slow server gets the frames that keep it this busy, and no busier than the median one. */
  private static final double BUSY = Tunable.number("slowBusyPercent", 80) / 100;

  private static final double MOST_REST = 1 - 1.0 / Peer.FRAMES_PER_TURN;

  // A relay is behind if about that many of its last frames have waited this long past their tick.
  private static final int FRAMES_AVERAGED = 16;
  private static final long BEHIND_NANOS = Tick.NANOS;

  private final Peers peers;
  private final Map<Integer, Steps> restByOwner = new HashMap<>();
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
      Group group = map.group(share.group());
      if (!serving.contains(share.owner())
          && map.serves(share.owner(), group)
          && !map.isCovered(share.owner(), group)) {
        serving.add(share.owner());
      }
    }
    double enough = Math.min(peers.medianCapacity, peers.perSecond() / BUSY);
    int mayRest = Math.max(1, range.owners().size() / Forecast.OWNERS_PER_RELIEVED);
    List<Rota.Shift> shifts = new ArrayList<>();
    for (int owner : range.owners().stream().sorted(comparingDouble(peers::capacityOf)).toList()) {
      boolean rests = peers.isSlow(owner) && mayRest-- > 0;
      Steps rest = restByOwner.computeIfAbsent(owner, _ -> new Steps());
      rest.follow(rests ? Math.max(0, 1 - peers.capacityOf(owner) / enough) : 0);
      boolean absent = !serving.contains(owner) || peers.hasStopped(peers.address(owner));
      shifts.add(new Rota.Shift(owner, absent ? 1 : (float) Math.min(rest.value, MOST_REST), 0));
    }
    shifts.sort(comparingInt(Rota.Shift::server));
    return shifts;
  }

  /**
   * A figure that follows only lasting changes, in quarters. So askers that have missed an outlook
   * still agree with the others.
   */
  private static final class Steps {
    private static final double STEP = 0.25;
    private static final int OUTLOOKS_AVERAGED = 6;

    double value;
    private double mean;

    void follow(double wanted) {
      mean += (wanted - mean) / OUTLOOKS_AVERAGED;
      if (Math.abs(mean - value) > 0.7 * STEP) {
        value = STEP * Math.rint(mean / STEP);
      }
    }
  }
}
