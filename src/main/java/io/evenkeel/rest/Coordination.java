package io.evenkeel.rest;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.tree.MapBarrier;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** The router's map, and changes to it that this router has seen by the time they return. */
public final class Coordination {
  /** How long OpenSearch waits for its coordinator. Here that time is fixed. */
  public static final List<String> TIMEOUT_PARAMETERS =
      List.of("cluster_manager_timeout", "master_timeout");

  /** The type of the error for a change to the map that may or may not have been made. */
  public static final String CHANGE_UNKNOWN = "change_outcome_unknown_exception";

  private static final String UNCOORDINATED =
      "No majority of the coordinators answers this router. Searches and writes go on, but a failed server is neither reported here nor replaced, and no index can be changed.";

  private static final String STUCK =
      "A server does not answer, and only the coordinators can take it out of its groups, so writes to them are refused. Start the coordinators, or the server.";

  private static final String WARMING_UP =
      "This router has just started. It answers already, and is rehearsing searches for up to 20 s so as to be ready for a full load.";

  private static final int CHECKS_TO_DOUBT = 3;
  private static final long RETEST_MILLIS = 200;
  private static final Duration MAP_WAIT = Duration.ofSeconds(10);
  private static final Duration CATCH_UP_WAIT = Duration.ofSeconds(1);

  private record Poll(long begunNanos, List<Standing> standings) {}

  private final ClusterConfig cluster;
  private final MapSource maps;
  private final Tree tree;
  private final RemoteCoordinators coordinators;
  private final SharedCall<Boolean> catchingUp = new SharedCall<>(this::askForLatest);
  private volatile boolean serverIsSilent;
  private volatile boolean warmingUp;
  private final AtomicInteger failedChecks = new AtomicInteger();
  private final AtomicReference<Poll> lastPoll =
      new AtomicReference<>(new Poll(System.nanoTime(), List.of()));

  public Coordination(
      ClusterConfig cluster, MapSource maps, RemoteCoordinators coordinators, Tree tree) {
    this.tree = tree;
    this.cluster = cluster;
    this.maps = maps;
    this.coordinators = coordinators;
  }

  public ClusterConfig cluster() {
    return cluster;
  }

  /**
   * The map's health. It is green only while every coordinator votes: otherwise one more failure
   * can stop evictions, and searches with them.
   */
  public Health health(ClusterMap map) {
    Health known = Health.of(map, cluster.initialServers()).withFilling(map);
    boolean coordinated = isCoordinated();
    var problems = new ArrayList<String>(coordinated ? List.of() : List.of(UNCOORDINATED));
    boolean stuck = !coordinated && serverIsSilent;
    if (stuck) {
      problems.addFirst(STUCK);
    }
    problems.addAll(known.problems());
    List<Standing> idle =
        Objects.requireNonNull(lastPoll.get()).standings().stream()
            .filter(each -> !each.working())
            .toList();
    idle.forEach(each -> problems.add(describe(each)));
    boolean cold = warmingUp && known.status() == Health.Status.GREEN;
    if (cold) {
      problems.add(WARMING_UP);
    }
    boolean frail =
        (cold || !coordinated || !idle.isEmpty()) && known.status() == Health.Status.GREEN;
    return new Health(
        stuck ? Health.Status.RED : frail ? Health.Status.YELLOW : known.status(),
        problems,
        known.groups(),
        known.wholeGroups(),
        known.unwritableGroups(),
        known.unreadableGroups());
  }

  /** Says whether this router is still getting ready for a full load, and so is not green. */
  public void warmingUp(boolean now) {
    warmingUp = now;
  }

  private static String describe(Standing idle) {
    return "%s is not voting (%s). Do not stop another coordinator."
        .formatted(idle.name(), idle.detail());
  }

  /**
   * Blocks while it asks the coordinators afresh, since one may have stopped since the last check.
   */
  public void recheckCoordinators() {
    askCoordinators().join();
  }

  private CompletableFuture<List<Standing>> askCoordinators() {
    long begunNanos = System.nanoTime();
    return coordinators
        .standings()
        .thenApply(
            answers -> {
              lastPoll.updateAndGet(
                  last ->
                      last.begunNanos() - begunNanos > 0 ? last : new Poll(begunNanos, answers));
              return answers;
            });
  }

  /**
   * Asks the coordinators how they are, for {@link #isCoordinated}. Without them the map no longer
   * says which servers run, so then it asks those too. To be called regularly.
   */
  public void checkCoordinators() {
    if (failedChecks.get() == 0) {
      serverIsSilent = false;
    } else {
      MapBarrier.await(tree, maps.current()).thenAccept(all -> serverIsSilent = !all);
    }
    askCoordinators()
        .thenAccept(
            answers ->
                failedChecks.updateAndGet(
                    failed -> answers.stream().anyMatch(Standing::working) ? 0 : failed + 1));
  }

  /** Whether some coordinator was in touch with a leader at one of the last few checks. */
  public boolean isCoordinated() {
    return failedChecks.get() < CHECKS_TO_DOUBT;
  }

  /** The servers that are part of the cluster, running or not. */
  public static List<ServerInfo> members(ClusterMap map) {
    return map.servers().stream()
        .filter(server -> server.state() != ServerInfo.State.GONE)
        .toList();
  }

  /** The newest map here, which may trail the coordinators'. */
  public ClusterMap map() {
    return maps.current();
  }

  /**
   * The coordinators' newest map, or the one here if they are slow to answer. Another router may
   * just have changed the map, so this is asked before saying that something does not exist.
   */
  public CompletableFuture<ClusterMap> latest() {
    return catchUp().thenApply(_ -> maps.current());
  }

  /**
   * Completes once this router's map is as new as that of any server which has replied to it. Fails
   * with a 503 if that takes long.
   */
  public CompletableFuture<?> catchUpWithServers() {
    long heard = maps.newestHeard();
    return heard <= maps.current().version()
        ? CompletableFuture.completedFuture(null)
        : maps.atLeast(heard)
            .orTimeout(CATCH_UP_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                _ -> {
                  throw ApiException.blocked(
                      "the servers have a newer map than this router, and it has yet to arrive");
                });
  }

  /** Completes with whether this router has been shown to know of every change made so far. */
  public CompletableFuture<Boolean> catchUp() {
    return catchingUp.get();
  }

  private CompletableFuture<Boolean> askForLatest() {
    if (!isCoordinated()) {
      return CompletableFuture.completedFuture(false);
    }
    return coordinators
        .submit(new Command.PinWords(List.of(), List.of()))
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Applied(long version)
                    ? maps.atLeast(version).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false))
        .completeOnTimeout(false, CATCH_UP_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> false);
  }

  /** Blocks until the command is applied or rejected. Throws a 500 if neither is known. */
  public Optional<Outcome.Rejected> submit(Command command) {
    return switch (coordinators.submit(command).join()) {
      case Outcome.Applied(long version) -> {
        awaitVersion(version);
        yield Optional.empty();
      }
      case Outcome.Rejected rejected -> {
        awaitVersion(rejected.version());
        yield Optional.of(rejected);
      }
      case Outcome.Unknown _ ->
          throw unknown("no majority of the coordinators answered; the change may yet be applied");
    };
  }

  /** As {@link #submit}, but a rejection is a 400 in the coordinators' words. */
  public void apply(Command command) {
    submit(command)
        .ifPresent(
            rejected -> {
              throw ApiException.badRequest(rejected.detail());
            });
  }

  /** Blocks until the running servers have this router's map, and says whether all confirmed. */
  public boolean spread() {
    return MapBarrier.await(tree, maps.current()).join();
  }

  /** Blocks until the map meets the condition or the time is up, and returns the map then. */
  public ClusterMap await(Predicate<ClusterMap> condition, Duration timeout) {
    long startNanos = System.nanoTime();
    ClusterMap map = maps.current();
    CompletableFuture<ClusterMap> next = CompletableFuture.completedFuture(map);
    while (!condition.test(map)) {
      Duration left = timeout.minusNanos(System.nanoTime() - startNanos);
      if (!left.isPositive()) {
        break;
      }
      if (next.isDone()) {
        next = maps.atLeast(map.version() + 1);
      }
      next.copy()
          .completeOnTimeout(
              map, Math.min(RETEST_MILLIS, left.toMillis() + 1), TimeUnit.MILLISECONDS)
          .join();
      map = maps.current();
    }
    return map;
  }

  private void awaitVersion(long version) {
    var arrived = maps.atLeast(version).thenApply(_ -> true);
    if (!arrived.completeOnTimeout(false, MAP_WAIT.toMillis(), TimeUnit.MILLISECONDS).join()) {
      throw unknown("the coordinators decided on the change, but their map has not arrived");
    }
  }

  /** Not a 504, which clients would answer by making the change again. */
  private static ApiException unknown(String reason) {
    return new ApiException(500, CHANGE_UNKNOWN, reason);
  }
}
