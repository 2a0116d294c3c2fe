package io.evenkeel.map;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The coordinators as a server or router reaches them. It may be used from any thread. */
public final class RemoteCoordinators implements CoordinatorClient {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** Publications can wait, so a server's leaders send theirs together. */
  private static final Duration PUBLICATION_PERIOD = Duration.ofMillis(100);

  private record Waiting(Command command, CompletableFuture<Outcome> outcome, long sinceNanos) {}

  private final List<Address> coordinators;
  private final MapSource maps;
  private final Loop loop;
  private final Calls calls;
  private final List<Waiting> urgent = new ArrayList<>();
  private final List<Waiting> publications = new ArrayList<>();
  private int leader;

  public RemoteCoordinators(ClusterConfig cluster, MapSource maps, Loop loop, Calls calls) {
    coordinators = cluster.coordinators();
    this.maps = maps;
    this.loop = loop;
    this.calls = calls;
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    var waiting = new Waiting(command, new CompletableFuture<>(), loop.nowNanos());
    boolean canWait = command instanceof Command.PublishGeneration;
    List<Waiting> queue = canWait ? publications : urgent;
    loop.execute(
        () -> {
          queue.add(waiting);
          if (queue.size() == 1) {
            loop.schedule(canWait ? PUBLICATION_PERIOD : Duration.ZERO, () -> flush(queue));
          }
        });
    return waiting.outcome();
  }

  /** Each coordinator's account of itself, in order. One that does not answer is not working. */
  public CompletableFuture<List<Standing>> standings() {
    return askAll(new CoordinatorCalls.Inquire());
  }

  /**
   * Tells every coordinator to stop waiting for that one, whose disk is gone for good. It needs no
   * leader. It reaches only those that are running now, so the operator reads their standings.
   */
  public CompletableFuture<List<Standing>> declareLost(int coordinator) {
    return askAll(new CoordinatorCalls.Excuse(coordinator));
  }

  private CompletableFuture<List<Standing>> askAll(Request<Standing> request) {
    List<CompletableFuture<Standing>> answers =
        IntStream.range(0, coordinators.size())
            .mapToObj(
                i ->
                    calls
                        .call(coordinators.get(i), request, CALL_TIMEOUT)
                        .exceptionally(
                            _ -> new Standing("coordinator-" + i, false, "does not answer")))
            .toList();
    return Futures.all(answers);
  }

  private void flush(List<Waiting> queue) {
    List<Waiting> batch = List.copyOf(queue);
    queue.clear();
    send(batch, 0);
  }

  private void send(List<Waiting> batch, int attempt) {
    if (loop.nowNanos() - batch.getFirst().sinceNanos() > PATIENCE_NANOS) {
      batch.forEach(waiting -> waiting.outcome().complete(new Outcome.Unknown()));
      return;
    }
    int asked = leader;
    // A leader that is only slow is asked again, and given longer.
    Duration timeout = CALL_TIMEOUT.multipliedBy(attempt < 2 ? 1 : 2);
    var request = new CoordinatorCalls.Submit(batch.stream().map(Waiting::command).toList());
    var _ =
        calls
            .call(coordinators.get(asked), request, timeout)
            .whenCompleteAsync((reply, _) -> answered(batch, attempt, asked, reply), loop);
  }

  private void answered(
      List<Waiting> batch, int attempt, int asked, CoordinatorCalls.@Nullable Reply reply) {
    if (reply instanceof CoordinatorCalls.Done(List<Outcome> outcomes)) {
      leader = asked;
      for (int i = 0; i < batch.size(); i++) {
        finish(batch.get(i), outcomes.get(i), coordinators.get(asked));
      }
      return;
    }
    if (reply instanceof CoordinatorCalls.NotLeader(int hint) && hint >= 0) {
      leader = hint;
    } else if (leader == asked) {
      leader = (asked + 1) % coordinators.size();
    }
    int pauses = Math.min(attempt / coordinators.size(), 5);
    loop.schedule(RETRY_PAUSE.multipliedBy(pauses), () -> send(batch, attempt + 1));
  }

  private void finish(Waiting waiting, Outcome outcome, Address from) {
    switch (outcome) {
      case Outcome.Applied _ when waiting.command() instanceof Command.PublishGeneration -> {}
      case Outcome.Applied applied -> maps.heard(from, applied.version());
      case Outcome.Rejected rejected -> maps.heard(from, rejected.version());
      case Outcome.Unknown _ -> {}
    }
    waiting.outcome().complete(outcome);
  }
}
