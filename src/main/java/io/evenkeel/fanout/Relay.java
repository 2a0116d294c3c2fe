package io.evenkeel.fanout;

import io.evenkeel.fanout.Backlog.Merged;
import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.wire.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A server's duty to answer for a range of owners. It batches again, across routers, and reads
 * neither the plans nor the answers. It asks its whole range directly, so there is never a second
 * level.
 */
public final class Relay {
  private final FanOut cheap;
  private final FanOut costly;
  private final MapWait mapWait;

  private Relay(Loop loop, Calls calls, MapSource maps) {
    cheap = new FanOut(loop, calls, maps, Lane.CHEAP, Integer.MAX_VALUE);
    costly = new FanOut(loop, calls, maps, Lane.COSTLY, Integer.MAX_VALUE);
    mapWait = new MapWait(loop, maps);
  }

  public static Relay serve(Loop loop, Calls calls, MapSource maps) {
    var relay = new Relay(loop, calls, maps);
    calls.serve(AskRange.class, Runnable::run, relay::answer);
    return relay;
  }

  /** How each server has done for this relay. */
  public List<PeerFigures> figures() {
    return cheap.figures();
  }

  private CompletableFuture<Reply> answer(AskRange ask) {
    Frame frame = ask.frame();
    FanOut fanOut = frame.costly() ? costly : cheap;
    long deadlineNanos = mapWait.loop().nowNanos() + frame.waitNanos();
    Credit credit = fanOut.credit();
    return credit.relayed.serve(
        frame,
        () -> mapWait.asOf(frame, map -> submit(ask, fanOut, map, deadlineNanos)),
        credit::load);
  }

  /** If too much is waiting it refuses, and the router asks another relay. */
  private CompletableFuture<Reply> submit(
      AskRange ask, FanOut fanOut, ClusterMap asOf, long deadlineNanos) {
    if (fanOut.waitingBytes() >= FrameQueue.MOST_BYTES) {
      return CompletableFuture.completedFuture(mapWait.refusal());
    }
    var reply = new CompletableFuture<Reply>();
    fanOut.submit(
        new Backlog.Kind(
            new Scope(ask.first(), ask.last(), null, Set.of()),
            ask.frame().indexId(),
            asOf.version()),
        new Backlog.Ticket(
            ask.frame().jobs(),
            ask.frame().searches(),
            asOf,
            deadlineNanos,
            (merged, places) -> reply.complete(reply(ask, merged, places)),
            () -> reply.complete(mapWait.refusal())));
    return reply;
  }

  private Reply reply(AskRange ask, Merged merged, int[] places) {
    byte[] all = merged.answers().bytes();
    int[] offsets = merged.offsets();
    var own = new ByteWriter(all.length);
    for (int place : places) {
      own.writeRaw(all, offsets[place], offsets[place + 1] - offsets[place]);
    }
    return new Reply(
        own.toByteArray(),
        merged.answers().glossary().beyond(ask.known()),
        merged.leftOut().stream().map(unit -> ((Unit.Single) unit).share()).toList(),
        merged.coverage(),
        mapWait.maps().current().version(),
        Load.UNKNOWN);
  }
}
