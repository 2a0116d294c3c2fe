package io.evenkeel.fanout;

import io.evenkeel.fanout.JobQueue.Merged;
import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A router's work for other routers, as a root or as the relay of a range. It joins their frames,
 * and reads neither the plans nor the answers. Each duty that it is asked to do has a fan-out of
 * its own.
 */
public final class Relay {
  /** What the duties of one lane share. */
  private record Desk(
      Lane lane, Loop loop, Ownership ownership, AnswerMemory memory, Map<Integer, FanOut> byDuty) {
    Desk(Lane lane, Loop loop) {
      this(lane, loop, new Ownership(), new AnswerMemory(loop), new ConcurrentHashMap<>());
    }
  }

  private final Calls calls;
  private final Topology topology;
  private final MapWait mapWait;
  private final Desk cheap;
  private final Desk costly;

  private Relay(Loop loop, Loop costlyLoop, Calls calls, MapSource maps, Topology topology) {
    this.calls = calls;
    this.topology = topology;
    mapWait = new MapWait(loop, maps);
    cheap = new Desk(Lane.CHEAP, loop);
    costly = new Desk(Lane.COSTLY, costlyLoop);
  }

  public static Relay serve(
      Loop loop, Loop costlyLoop, Calls calls, MapSource maps, Topology topology) {
    var relay = new Relay(loop, costlyLoop, calls, maps, topology);
    calls.serve(AskRange.class, Runnable::run, relay::answer);
    calls.serve(Protocol.Cancel.class, Runnable::run, relay::cancel);
    return relay;
  }

  /**
   * How each server has done for this relay. A server is there once for each duty that asked it.
   */
  public List<PeerFigures> figures() {
    return cheap.byDuty.values().stream().flatMap(each -> each.figures().stream()).toList();
  }

  /** Its worst {@link Lag} in any duty. */
  public long lagNanos() {
    return cheap.byDuty.values().stream().mapToLong(FanOut::lagNanos).max().orElse(0);
  }

  /** Those of its cheap frames as a root, or else as the relay of any range. */
  public List<FanOutTimes> times(boolean asRoot) {
    return cheap.byDuty.entrySet().stream()
        .filter(each -> (each.getKey() == Duty.ROOT) == asRoot)
        .map(each -> each.getValue().times())
        .toList();
  }

  private CompletableFuture<Reply> answer(AskRange ask) {
    Frame frame = ask.frame();
    Desk desk = frame.costly() ? costly : cheap;
    FanOut fanOut = desk.byDuty.computeIfAbsent(ask.duty(), duty -> fanOutFor(desk, duty));
    return fanOut
        .credit()
        .relayed
        .serve(
            frame,
            deadline -> mapWait.asOf(frame, map -> submit(ask, fanOut, map, deadline)),
            fanOut::load);
  }

  private FanOut fanOutFor(Desk desk, int duty) {
    var peers = new Peers(desk.loop, calls, mapWait.maps(), desk.lane, desk.memory);
    var cuts =
        new ScopeCutter(desk.ownership, duty == Duty.ROOT ? topology::belowRoot : _ -> List.of());
    return new FanOut(
        peers, desk.lane, topology, cuts, duty == Duty.ROOT ? FanOut.Role.ROOT : FanOut.Role.RELAY);
  }

  private CompletableFuture<Boolean> cancel(Protocol.Cancel cancel) {
    return CompletableFuture.completedFuture(
        (cancel.costly() ? costly : cheap)
            .byDuty.values().stream()
                .anyMatch(each -> each.credit().relayed.cancel(cancel.request())));
  }

  /** If too much is waiting it refuses, and the router asks a spare. */
  private CompletableFuture<Reply> submit(
      AskRange ask, FanOut fanOut, ClusterMap asOf, Deadline deadline) {
    if (fanOut.waitingBytes() >= FrameQueue.MOST_BYTES) {
      return CompletableFuture.completedFuture(mapWait.refusal().withQueueFull(true));
    }
    var reply = new CompletableFuture<Reply>();
    fanOut.submit(
        new JobQueue.Kind(
            new Scope(ask.first(), ask.last(), null, Set.of(), Hold.NONE),
            ask.frame().indexId(),
            asOf.version(),
            ask.covers()),
        new JobQueue.Ticket(
            ask.frame().jobs(),
            ask.frame(),
            asOf,
            deadline,
            (merged, places) ->
                reply.complete(reply(ask, fanOut, merged, places, deadline.arrivedNanos)),
            () -> reply.complete(mapWait.refusal())));
    return reply;
  }

  private Reply reply(AskRange ask, FanOut fanOut, Merged merged, int[] places, long arrivedNanos) {
    PackedAnswers answers = merged.answers().only(merged.offsets(), places);
    return new Reply(
            answers.bytes(),
            answers.supplement(ask.known()),
            merged.leftOut(),
            merged.coverage(),
            mapWait.maps().current().version(),
            merged.pathSince(arrivedNanos),
            0)
        .withOutlook(fanOut.outlook());
  }
}
