package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers a frame as of the map version that it names, or refuses it. Thread-safe. */
record MapWait(Loop loop, MapSource maps) {
  private static final Duration PATIENCE = Duration.ofMillis(250);

  /** The work runs at once, or later on some thread that must not be kept busy. */
  CompletableFuture<Reply> asOf(Frame frame, Function<ClusterMap, CompletableFuture<Reply>> work) {
    if (maps.current().version() >= frame.mapVersion()) {
      return answerOrRefuse(frame, work);
    }
    maps.heard(frame.sender(), frame.mapVersion());
    var waited = new CompletableFuture<Boolean>();
    maps.atLeast(frame.mapVersion()).thenRun(() -> waited.complete(true));
    loop.schedule(PATIENCE, () -> waited.complete(false));
    return waited.thenCompose(_ -> answerOrRefuse(frame, work));
  }

  /** As {@link Coverage#redefinedBy}, for this node. */
  long redefinedBy(ClusterMap asOf) {
    ClusterMap newest = maps.current();
    return newest.indexes().equals(asOf.indexes()) && newest.hasPipelinesOf(asOf)
        ? 0
        : newest.version();
  }

  Reply refusal() {
    return Reply.refusal(false, maps.current().version());
  }

  private CompletableFuture<Reply> answerOrRefuse(
      Frame frame, Function<ClusterMap, CompletableFuture<Reply>> work) {
    long newest = maps.current().version();
    ClusterMap map = maps.at(frame.mapVersion());
    return map == null
        ? CompletableFuture.completedFuture(Reply.refusal(newest > frame.mapVersion(), newest))
        : Futures.attempt(() -> work.apply(map));
  }
}
