package io.evenkeel.rest;

import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.vitals.DiskReport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a router last heard of the coordinators, and of the servers that they wait for. */
final class CoordinatorWatch {
  private static final int CHECKS_TO_DOUBT = 3;

  private record Poll(long begunNanos, List<Standing> standings, RivalLeaders rivals) {}

  private final MapSource maps;
  private final Supplier<CompletableFuture<List<Standing>>> standings;
  private final SharedCall<List<DiskReport>> waitingServers;
  private final AtomicInteger failedChecks = new AtomicInteger();
  private final AtomicReference<Poll> lastPoll =
      new AtomicReference<>(new Poll(Platform.nanoTime(), List.of(), RivalLeaders.NONE));

  CoordinatorWatch(
      MapSource maps, Supplier<CompletableFuture<List<Standing>>> standings, Calls calls) {
    this.maps = maps;
    this.standings = standings;
    waitingServers =
        new SharedCall<>(() -> DiskReport.ofWaiting(calls, maps.current(), each -> !each.live()));
  }

  CompletableFuture<List<Standing>> ask() {
    long begunNanos = Platform.nanoTime();
    return standings
        .get()
        .thenApply(
            answers -> {
              lastPoll.updateAndGet(
                  last ->
                      last.begunNanos() - begunNanos > 0
                          ? last
                          : new Poll(
                              begunNanos, answers, last.rivals().after(answers, begunNanos)));
              return answers;
            });
  }

  /** Asks the coordinators how they are, for {@link #isCoordinated}. To be called regularly. */
  void check() {
    ask()
        .thenAccept(
            answers ->
                failedChecks.updateAndGet(
                    failed -> answers.stream().anyMatch(Standing::working) ? 0 : failed + 1));
  }

  /** Whether some coordinator was in touch with a leader at one of the last few checks. */
  boolean isCoordinated() {
    return failedChecks.get() < CHECKS_TO_DOUBT;
  }

  List<Standing> lastStandings() {
    return Objects.requireNonNull(lastPoll.get()).standings();
  }

  RivalLeaders rivals() {
    return Objects.requireNonNull(lastPoll.get()).rivals();
  }

  /** Asks the servers that are marked down, some of which may be running. */
  CompletableFuture<List<DiskReport>> askWaitingServers() {
    return waitingServers.get();
  }

  /** The servers that are marked down, and that nobody should be advised to declare lost. */
  Set<String> mayBeRunning(List<DiskReport> answers) {
    return Stream.concat(
            answers.stream().map(DiskReport::server),
            DiskReport.unasked(maps.current(), each -> !each.live()))
        .collect(Collectors.toSet());
  }

  /** Why the leading coordinator changes no index, if it waits for servers. */
  Optional<String> heldChanges(Set<String> running) {
    return lastStandings().stream()
        .map(Standing::awaited)
        .filter(awaited -> !awaited.isEmpty())
        .map(
            awaited ->
                "The coordinators have restarted, and change no index or pin and add no server until they have compared their map with that of %s."
                        .formatted(Health.names(awaited))
                    + (running.containsAll(awaited)
                        ? ""
                        : " Start any that is down, or use declare-lost if its disk is gone for good."))
        .findAny();
  }
}
