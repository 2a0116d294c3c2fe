package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Answers plans over many owners, on a router or a relay. Each frame is made of whatever has
 * gathered since the last, so an idle cluster adds no delay and a busy one sends few, large frames.
 * Call it on its loop.
 */
public final class FanOut {
  private final Loop loop;
  private final Ownership ownership = new Ownership();
  private final Pace pace;
  private final Lane cheap;
  private final Lane costly;
  private boolean sendIsDue;

  public FanOut(Loop loop, Calls calls, MapSource maps, Tuning tuning) {
    this.loop = loop;
    pace = new Pace(tuning.spacing(), loop.nowNanos());
    var peers = new Peers(loop, calls, maps);
    var sources = new Sources(calls.self(), ownership, peers.laggards(), tuning.directOwners());
    var dispatcher = new Dispatcher(loop, peers, sources, tuning);
    cheap = new Lane(loop, dispatcher, false, pace::took, this::sendSoon);
    costly = new Lane(loop, dispatcher, true, _ -> {}, this::sendSoon);
  }

  /** The servers that own a share at that version. Use it before the next call. */
  public Set<Integer> owners(ClusterMap asOf) {
    return ownership.in(asOf).keySet();
  }

  /** Answers the plan over the owners with ids in the range. It never fails. */
  public CompletableFuture<Answer> search(Job job, ClusterMap asOf, int firstOwner, int lastOwner) {
    Lane lane = PlanCost.isCostly(job.ownersPlan()) ? costly : cheap;
    var answer = lane.add(job, asOf, new Scope(asOf.version(), firstOwner, lastOwner));
    sendSoon();
    return answer;
  }

  /**
   * Goes to the back of the loop's queue, so that plans already queued there join the frame. Both
   * lanes leave together, and so wake each server once.
   */
  private void sendSoon() {
    if (!sendIsDue && (cheap.canSend() || costly.canSend())) {
      sendIsDue = true;
      loop.schedule(
          Duration.ofNanos(pace.waitNanos(loop.nowNanos(), cheap.hasFramesOut())),
          () -> {
            sendIsDue = false;
            pace.sent(loop.nowNanos(), cheap.send() + costly.send());
          });
    }
  }
}
