package io.evenkeel.rest;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.Intent;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.placement.UncheckedWords;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.tree.MapBarrier;
import io.evenkeel.tree.RollCall;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import io.evenkeel.vitals.Cold;
import io.evenkeel.vitals.DiskReport;
import io.evenkeel.vitals.DroppedHistory;
import io.evenkeel.vitals.Stuck;
import io.evenkeel.vitals.Troubles;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  private static final String OVERTAKEN =
      "the request goes against a later request, or the coordinators have restarted and cannot rule that out";

  private static final int CHECKS_TO_DOUBT = 3;
  private static final long RETEST_MILLIS = 200;
  private static final Duration MAP_WAIT = Duration.ofSeconds(10);

  /**
   * The cluster's health as the router has just found it, and the map that it goes with.
   *
   * @param butForDisks the status if the room on working servers' disks is left out
   * @param hasFullDisk whether some server's disk is full
   * @param notices what an operator should mend, though it has no bearing on the status
   */
  public record Checkup(
      ClusterMap map,
      Health health,
      Health.Status butForDisks,
      boolean hasFullDisk,
      List<String> notices) {
    Checkup(ClusterMap map, Health health, DiskProblems disks, List<String> notices) {
      this(map, disks.addTo(health, map), health.status(), disks.anyFull(), notices);
    }
  }

  private record Poll(long begunNanos, List<Standing> standings, RivalLeaders rivals) {}

  private final ClusterConfig cluster;
  private final MapSource maps;
  private final Tree tree;
  private final CoordinatorClient coordinators;
  private final Supplier<CompletableFuture<List<Standing>>> standings;
  private final SharedWork shared;
  private final RollCalls rollCalls;
  private final SharedCall<List<DiskReport>> waitingServers;
  private final ShapeCache<Health> ofMap =
      new ShapeCache<>(map -> healthOfServers(map, List.of(), Set.of()));
  private final CatchUp catchUp;
  private final UncheckedWords unchecked;
  private volatile boolean warmingUp;
  private final List<Supplier<List<String>>> otherProblems = new CopyOnWriteArrayList<>();
  private final AtomicInteger failedChecks = new AtomicInteger();
  private final AtomicReference<Poll> lastPoll =
      new AtomicReference<>(new Poll(Platform.nanoTime(), List.of(), RivalLeaders.NONE));

  /** {@code standings} asks each coordinator how it is. */
  public Coordination(
      ClusterConfig cluster,
      MapSource maps,
      CoordinatorClient coordinators,
      Supplier<CompletableFuture<List<Standing>>> standings,
      Tree tree,
      SharedWork shared,
      Calls calls) {
    waitingServers =
        new SharedCall<>(() -> DiskReport.ofWaiting(calls, maps.current(), each -> !each.live()));
    this.shared = shared;
    this.tree = tree;
    this.cluster = cluster;
    this.maps = maps;
    this.coordinators = coordinators;
    this.standings = standings;
    Troubles.expect();
    Codec.accept(Lapse.class);
    rollCalls = new RollCalls(tree, shared, maps);
    unchecked = UncheckedWords.askingTheRoot(shared, maps);
    catchUp = new CatchUp(maps, coordinators, this::isCoordinated, rollCalls::take);
  }

  public ClusterConfig cluster() {
    return cluster;
  }

  /**
   * Blocks while it asks the servers, and the coordinators too if all seems well. The map trails a
   * failure, and whoever sees green may be about to stop the next node.
   */
  public Checkup checkup() {
    CompletableFuture<RollCall> asked = rollCalls.take();
    CompletableFuture<List<DiskReport>> waiting = waitingServers.get();
    if (health(maps.current(), List.of(), Set.of()).status() == Health.Status.GREEN) {
      askCoordinators().join();
    }
    RollCall roll = asked.join();
    boolean current = catchUp.reaches(roll.mapVersion()).join();
    ClusterMap map = maps.current();
    // Word from a server counts only for the run that the servers' own map names.
    List<ServerInfo> silent = (current ? roll : new RollCall(Set.of(), 0)).absent(map);
    Troubles troubles = Troubles.in(roll);
    List<String> partial =
        troubles.unsearchable().partialIndexes(map, silent.stream().map(ServerInfo::id).toList());
    var disks =
        new DiskProblems(
            Stream.concat(waiting.join().stream(), troubles.disks().stream()).toList());
    Health health = health(map, silent, mayBeRunning(waiting.join())).withPartialIndexes(partial);
    health = health.withStuck(map, roll.troubles(Stuck.class).stream().map(Stuck::server).toList());
    health = health.withCold(map, roll.troubles(Cold.class).stream().map(Cold::server).toList());
    health = troubles.addMemoryTo(troubles.addUnsearchableTo(health, map), map);
    health = DroppedHistory.addTo(health, roll);
    for (Lapse lapse : roll.troubles(Lapse.class)) {
      health = health.with(Health.Status.YELLOW, lapse.problem(map));
    }
    for (String problem : otherProblems.stream().flatMap(each -> each.get().stream()).toList()) {
      health = health.with(Health.Status.YELLOW, problem);
    }
    return new Checkup(
        map,
        withUnlevelWords(health, map),
        disks,
        TwoAnalyses.notices(map, roll, TextLibraries.JAVA));
  }

  /** The servers that are marked down, and that nobody should be advised to declare lost. */
  private Set<String> mayBeRunning(List<DiskReport> answers) {
    return Stream.concat(
            answers.stream().map(DiskReport::server),
            DiskReport.unasked(maps.current(), each -> !each.live()))
        .collect(Collectors.toSet());
  }

  /** Only a green cluster is asked, since a count would wait for a server that does not answer. */
  private Health withUnlevelWords(Health health, ClusterMap map) {
    boolean due =
        health.status() == Health.Status.GREEN
            && cluster.placement() == ClusterConfig.Placement.TWO_CHOICE;
    Optional<String> problem = due ? unchecked.problem(map).join() : Optional.empty();
    return problem.map(found -> health.with(Health.Status.YELLOW, found)).orElse(health);
  }

  /** Blocks until a checkup meets the condition or the time is up, and returns the last one. */
  public Checkup awaitHealth(Predicate<Checkup> condition, Duration timeout) {
    long startNanos = Platform.nanoTime();
    while (true) {
      await(
          map ->
              condition.test(
                  new Checkup(map, health(map, List.of(), Set.of()), DiskProblems.NONE, List.of())),
          timeout.minusNanos(Platform.nanoTime() - startNanos));
      Checkup checkup = checkup();
      if (condition.test(checkup)
          || !timeout.minusNanos(Platform.nanoTime() - startNanos).isPositive()) {
        return checkup;
      }
      Platform.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETEST_MILLIS));
    }
  }

  /**
   * The map's health, less the servers that are silent. It is green only while every coordinator
   * votes: otherwise one more failure can stop evictions, and searches with them.
   */
  private Health health(ClusterMap map, List<ServerInfo> silent, Set<String> running) {
    Health known =
        RestoredIndexes.addTo(
            silent.isEmpty() && running.isEmpty()
                ? ofMap.in(map)
                : healthOfServers(map, silent, running),
            map);
    known = Objects.requireNonNull(lastPoll.get()).rivals().addTo(known);
    boolean coordinated = isCoordinated();
    var problems = new ArrayList<String>(coordinated ? List.of() : List.of(UNCOORDINATED));
    boolean stuck = !coordinated && !silent.isEmpty();
    if (stuck) {
      problems.addFirst(STUCK);
    }
    rollback(map).ifPresent(problems::add);
    String behindLog = Rollbacks.problem(map);
    if (behindLog != null) {
      problems.add(behindLog);
      stuck = true;
    }
    problems.addAll(known.problems());
    List<Standing> idle =
        Objects.requireNonNull(lastPoll.get()).standings().stream()
            .filter(each -> !each.working())
            .toList();
    idle.forEach(each -> problems.add(describe(each)));
    Optional<String> held = heldChanges(running);
    held.ifPresent(problems::add);
    boolean cold = warmingUp && known.status() == Health.Status.GREEN;
    if (cold) {
      problems.add(WARMING_UP);
    }
    boolean frail =
        (cold || !coordinated || !idle.isEmpty() || held.isPresent())
            && known.status() == Health.Status.GREEN;
    return new Health(
        stuck ? Health.Status.RED : frail ? Health.Status.YELLOW : known.status(),
        problems,
        known.groups(),
        known.wholeGroups(),
        known.unwritableGroups(),
        known.unreadableGroups());
  }

  private Health healthOfServers(ClusterMap map, List<ServerInfo> silent, Set<String> running) {
    return Health.of(map, cluster.initialServers(), running)
        .withDownServers(map)
        .withFilling(map)
        .withLostShares(map)
        .withSplits(map)
        .withZones(map)
        .withSilent(map, silent)
        .withShrunkGroups(map, cluster.groupSize());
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

  /** Says where health learns of more that makes it yellow. It must not block. */
  public void findProblemsWith(Supplier<List<String>> problems) {
    otherProblems.add(problems);
  }

  /** Says whether this router is still getting ready for a full load, and so is not green. */
  public void warmingUp(boolean now) {
    warmingUp = now;
  }

  /** Why the leading coordinator changes no index, if it waits for servers. */
  private Optional<String> heldChanges(Set<String> running) {
    return Objects.requireNonNull(lastPoll.get()).standings().stream()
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

  /** Throws a 503 while a shipped log has writes that the disks lack. */
  public void requireNoRollback() {
    String problem = Rollbacks.problem(map());
    if (problem != null) {
      throw ApiException.blocked(problem);
    }
  }

  /** Which groups the coordinators keep down, because their disks have gone back in time. */
  private Optional<String> rollback(ClusterMap map) {
    List<Group> groups =
        Objects.requireNonNull(lastPoll.get()).standings().stream()
            .flatMap(standing -> standing.rolledBack().stream())
            .filter(end -> map.laidOut() && map.group(end.group()).epoch() == end.groupEpoch())
            .map(end -> map.group(end.group()))
            .distinct()
            .toList();
    List<String> holders =
        groups.stream()
            .flatMap(group -> map.holdersLeft(group).stream())
            .map(id -> map.server(id).name())
            .distinct()
            .sorted()
            .toList();
    return groups.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Every copy of %d of the groups has gone back in time, and lacks committed writes. Start %s on their newest disks, or use accept-rollback to go on without those writes."
                .formatted(groups.size(), Health.names(holders)));
  }

  private static String describe(Standing idle) {
    return "%s is not voting (%s). Do not stop another coordinator."
        .formatted(idle.name(), idle.detail());
  }

  private CompletableFuture<List<Standing>> askCoordinators() {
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
  public void checkCoordinators() {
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
              heldChanges(mayBeRunning(waitingServers.get().join()))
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
