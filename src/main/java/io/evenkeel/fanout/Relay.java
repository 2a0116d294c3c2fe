package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.AskRange;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A server's duty to answer for a range of owners. It batches again, across routers. */
public final class Relay {
  private final FanOut fanOut;
  private final MapWait mapWait;

  private Relay(FanOut fanOut, MapWait mapWait) {
    this.fanOut = fanOut;
    this.mapWait = mapWait;
  }

  public static void serve(Loop loop, Calls calls, MapSource maps, Tuning tuning) {
    var relay =
        new Relay(new FanOut(loop, calls, maps, tuning.forRelay()), new MapWait(loop, maps));
    calls.serve(
        AskRange.class,
        loop,
        ask ->
            relay.mapWait.asOf(
                ask.frame(), Source.Range.WHOLE, loop, map -> relay.answer(ask, map)));
  }

  private CompletableFuture<Reply> answer(AskRange ask, ClusterMap asOf) {
    var answers =
        ask.frame().decodeJobs().stream()
            .map(job -> fanOut.search(job, asOf, ask.first(), ask.last()))
            .toList();
    return Futures.all(answers).thenApply(all -> mapWait.reply(asOf, all, List.of()));
  }
}
