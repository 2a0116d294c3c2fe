package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Answers a frame as of the map version that it names, or refuses it. Thread-safe. */
record MapWait(Loop loop, MapSource maps) {
  private static final Duration PATIENCE = Duration.ofMillis(250);

  /** Call it on the executor. If the version has yet to arrive, the work runs there later. */
  CompletableFuture<Reply> asOf(
      Frame frame,
      List<Integer> units,
      Executor executor,
      Function<ClusterMap, CompletableFuture<Reply>> work) {
    if (maps.current().version() >= frame.mapVersion()) {
      return answerOrRefuse(frame, units, work);
    }
    maps.heard(frame.sender(), frame.mapVersion());
    var waited = new CompletableFuture<Boolean>();
    maps.atLeast(frame.mapVersion()).thenRun(() -> waited.complete(true));
    loop.schedule(PATIENCE, () -> waited.complete(false));
    return waited.thenComposeAsync(_ -> answerOrRefuse(frame, units, work), executor);
  }

  Reply reply(ClusterMap asOf, List<Answer> answers, List<Integer> refused) {
    ClusterMap newest = maps.current();
    List<Answer> marked =
        Objects.equals(newest.index(), asOf.index())
            ? answers
            : answers.stream().map(answer -> answer.redefinedBy(newest.version())).toList();
    return new Reply(marked, refused, newest.version(), false);
  }

  private CompletableFuture<Reply> answerOrRefuse(
      Frame frame, List<Integer> units, Function<ClusterMap, CompletableFuture<Reply>> work) {
    long newest = maps.current().version();
    ClusterMap map = maps.at(frame.mapVersion());
    return map == null
        ? CompletableFuture.completedFuture(
            new Reply(List.of(), units, newest, newest > frame.mapVersion()))
        : Futures.attempt(() -> work.apply(map));
  }
}
