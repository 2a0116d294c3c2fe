package io.evenkeel.rest;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Intent;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.tree.MapBarrier;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The router's map, and changes to it that this router has seen by the time they return. */
public final class Coordination {
  /** How long OpenSearch waits for its coordinator. Here that time is fixed. */
  public static final List<String> TIMEOUT_PARAMETERS =
      List.of("cluster_manager_timeout", "master_timeout");

  /** The type of the error for a change to the map that may or may not have been made. */
  public static final String CHANGE_UNKNOWN = "change_outcome_unknown_exception";

  private static final String OVERTAKEN =
      "the request goes against a later request, or the coordinators have restarted and cannot rule that out";

  static final long RETEST_MILLIS = 200;
  private static final Duration MAP_WAIT = Duration.ofSeconds(10);

  private final ClusterConfig cluster;
  private final MapSource maps;
  private final Tree tree;
  private final CoordinatorClient coordinators;
  private final SharedWork shared;
  private final CoordinatorWatch watch;
  private final CatchUp catchUp;
  private final Checkups checkups;

  /** {@code standings} asks each coordinator how it is. */
  public Coordination(
      ClusterConfig cluster,
      MapSource maps,
      CoordinatorClient coordinators,
      Supplier<CompletableFuture<List<Standing>>> standings,
      Tree tree,
      SharedWork shared,
      Calls calls) {
    this.shared = shared;
    this.tree = tree;
    this.cluster = cluster;
    this.maps = maps;
    this.coordinators = coordinators;
    watch = new CoordinatorWatch(maps, standings, calls);
    var rollCalls = new RollCalls(tree, shared, maps);
    catchUp = new CatchUp(maps, coordinators, watch::isCoordinated, rollCalls::take);
    checkups = new Checkups(cluster, maps, watch, rollCalls, catchUp, shared);
  }

  public Checkups checkups() {
    return checkups;
  }

  public ClusterConfig cluster() {
    return cluster;
  }

  /** The words that no move can level, or none if the root takes longer than that to say. */
  public CompletableFuture<List<String>> unlevelable(Duration patience) {
    return shared.spaced(
        List.of("unlevelable", patience),
        () -> new TreeBalanceClient(tree, maps).unlevelable(patience));
  }

  /** Blocks until the words are ready for that server's drain, or throws a 429. */
  public void levelWithout(int server, Permit permit) {
    new TreeBalanceClient(tree, maps).levelWithout(server, permit).join();
  }

  /** Throws a 503 while a shipped log has writes that the disks lack. */
  public void requireNoRollback() {
    String problem = Rollbacks.problem(map());
    if (problem != null) {
      throw ApiException.blocked(problem);
    }
  }

  /** Asks the coordinators how they are, for {@link #isCoordinated}. To be called regularly. */
  public void checkCoordinators() {
    watch.check();
  }

  /** Whether some coordinator was in touch with a leader at one of the last few checks. */
  public boolean isCoordinated() {
    return watch.isCoordinated();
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

  /** As {@link MapSource#asOf}. */
  public Optional<ClusterMap> mapAsOf(long nanos) {
    return Optional.ofNullable(maps.asOf(nanos));
  }

  /**
   * A map with every change that was acknowledged before this call, through any router. Fails with
   * a 503 if nobody can confirm that.
   */
  public CompletableFuture<ClusterMap> latest() {
    return catchUp.latest();
  }

  /**
   * Completes once this router's map is as new as that of any server which has replied to it. Fails
   * with a 503 if that takes long.
   */
  public CompletableFuture<?> catchUpWithServers() {
    return catchUp
        .reaches(maps.newestHeard())
        .thenAccept(
            reached -> {
              if (!reached) {
                throw ApiException.blocked(
                    "the servers have a newer map than this router, and it has yet to arrive");
              }
            });
  }

  /**
   * Blocks until the command is applied or rejected. Throws a 500 if neither is known, and a 503 if
   * the permit has ended before it is sent.
   */
  public Optional<Outcome.Rejected> submit(Command command, Permit permit) {
    return submit(command, Intent.none(), permit);
  }

  /**
   * The same for a request's command. If it may go against a later request, it is rejected as a
   * conflict, to be planned again, and in the end this throws a 429.
   */
  public Optional<Outcome.Rejected> submit(Command command, Intent intent, Permit permit) {
    permit.require();
    return switch (coordinators.submit(command, intent, permit).join()) {
      case Outcome.Late(long version) -> {
        if (intent.isTooLate()) {
          throw intent.isInDoubt()
              ? unknown(OVERTAKEN + "; it may have been applied before that, and will not be now")
              : tooLate();
        }
        awaitVersion(version);
        yield Optional.of(new Outcome.Rejected(version, Outcome.Reason.CONFLICT, OVERTAKEN));
      }
      case Outcome.Applied(long version) -> {
        awaitVersion(version);
        yield Optional.empty();
      }
      case Outcome.Rejected rejected -> {
        awaitVersion(rejected.version());
        yield Optional.of(rejected);
      }
      case Outcome.Unknown _ ->
          throw unknown(
              watch
                  .heldChanges(watch.mayBeRunning(watch.askWaitingServers().join()))
                  .map(why -> "the change may yet be applied. " + why)
                  .orElse(
                      "no majority of the coordinators answered; the change may yet be applied"));
    };
  }

  /** Sends a command that nobody waits for, and that may be lost. */
  public void submitUnwatched(Command command) {
    var _ = coordinators.submit(command);
  }

  /**
   * Has the coordinators note the intent of a request that has found nothing to change, or throws a
   * 503. If it returns true, the request must look again: an earlier one may just have been
   * applied.
   */
  public boolean note(Intent intent, Permit permit) {
    if (intent.isNoted() || !intent.countsIn(map())) {
      return false;
    }
    awaitVersion(((Outcome.Applied) tell(intent, permit)).version());
    return true;
  }

  /** Throws a 429 if a later request has contradicted what this one rests on, or else a 503. */
  public void requireInTime(Intent question, Permit permit) {
    while (question.countsIn(map()) && tell(question, permit) instanceof Outcome.Late) {
      if (question.isTooLate()) {
        throw tooLate();
      }
    }
  }

  private Outcome tell(Intent intent, Permit permit) {
    permit.require();
    Outcome outcome =
        isCoordinated()
            ? coordinators.submit(Command.NOTHING, intent, permit).join()
            : new Outcome.Unknown();
    if (outcome instanceof Outcome.Unknown) {
      throw ApiException.blocked(
          "no majority of the coordinators answered, so this request cannot be put in order with the changes under way");
    }
    return outcome;
  }

  private static ApiException tooLate() {
    return ApiException.overloaded(OVERTAKEN + "; it was not applied");
  }

  /** Makes a request's plan. To one that only removes, a 404 is as final as success would be. */
  public <T> T plan(Intent intent, Permit permit, Supplier<T> plan) {
    try {
      return plan.get();
    } catch (ApiException e) {
      if (e.status() == 404 && intent.onlyRemoves() && note(intent, permit)) {
        return plan.get();
      }
      throw e;
    }
  }

  /** As {@link #submit}, but a rejection is a 400 in the coordinators' words. */
  public void apply(Command command, Permit permit) {
    apply(command, Intent.none(), permit);
  }

  public void apply(Command command, Intent intent, Permit permit) {
    Optional<String> why;
    do {
      why = submit(command, intent, permit).map(Outcome.Rejected::detail);
    } while (why.equals(Optional.of(OVERTAKEN)));
    if (why.isPresent()) {
      throw ApiException.badRequest(why.get());
    }
  }

  /** Blocks until the running servers have this router's map, and says whether all confirmed. */
  public boolean spread() {
    return MapBarrier.await(tree, maps.current()).join();
  }

  /** Blocks until the map meets the condition or the time is up, and returns the map then. */
  public ClusterMap await(Predicate<ClusterMap> condition, Duration timeout) {
    return await(maps, condition, timeout);
  }

  static ClusterMap await(MapSource maps, Predicate<ClusterMap> condition, Duration timeout) {
    long startNanos = Platform.nanoTime();
    ClusterMap map = maps.current();
    CompletableFuture<ClusterMap> next = CompletableFuture.completedFuture(map);
    while (!condition.test(map)) {
      Duration left = timeout.minusNanos(Platform.nanoTime() - startNanos);
      if (!left.isPositive()) {
        break;
      }
      if (next.isDone()) {
        next = maps.atLeast(map.version() + 1);
      }
      Duration pause = Duration.ofMillis(Math.min(RETEST_MILLIS, left.toMillis() + 1));
      Platform.orElse(next.copy(), map, pause).join();
      map = maps.current();
    }
    return map;
  }

  private void awaitVersion(long version) {
    var arrived = maps.atLeast(version).thenApply(_ -> true);
    if (!Platform.orElse(arrived, false, MAP_WAIT).join()) {
      throw unknown("the coordinators decided on the change, but their map has not arrived");
    }
  }

  /** Not a 504, which clients would answer by making the change again. */
  private static ApiException unknown(String reason) {
    return new ApiException(500, CHANGE_UNKNOWN, reason);
  }
}
