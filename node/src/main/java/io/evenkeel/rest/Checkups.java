package io.evenkeel.rest;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.UncheckedWords;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.tree.RollCall;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.vitals.Cold;
import io.evenkeel.vitals.DiskReport;
import io.evenkeel.vitals.DroppedHistory;
import io.evenkeel.vitals.Stuck;
import io.evenkeel.vitals.Troubles;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the cluster's health, from the map and from what the nodes say when they are asked. */
public final class Checkups {
  private static final String UNCOORDINATED =
      "No majority of the coordinators answers this router. Searches and writes go on, but a failed server is neither reported here nor replaced, and no index can be changed.";

  private static final String STUCK =
      "A server does not answer, and only the coordinators can take it out of its groups, so writes to them are refused. Start the coordinators, or the server.";

  private static final String WARMING_UP =
      "This router has just started. It answers already, and is rehearsing searches for up to 20 s so as to be ready for a full load.";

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

  private final ClusterConfig cluster;
  private final MapSource maps;
  private final CoordinatorWatch watch;
  private final RollCalls rollCalls;
  private final CatchUp catchUp;
  private final UncheckedWords unchecked;
  private final ShapeCache<Health> ofMap =
      new ShapeCache<>(map -> healthOfServers(map, List.of(), Set.of()));
  private final List<Supplier<List<String>>> otherProblems = new CopyOnWriteArrayList<>();
  private volatile boolean warmingUp;

  Checkups(
      ClusterConfig cluster,
      MapSource maps,
      CoordinatorWatch watch,
      RollCalls rollCalls,
      CatchUp catchUp,
      SharedWork shared) {
    this.cluster = cluster;
    this.maps = maps;
    this.watch = watch;
    this.rollCalls = rollCalls;
    this.catchUp = catchUp;
    Troubles.expect();
    Codec.accept(Lapse.class);
    unchecked = UncheckedWords.askingTheRoot(shared, maps);
  }

  /**
   * Blocks while it asks the servers, and the coordinators too if all seems well. The map trails a
   * failure, and whoever sees green may be about to stop the next node.
   */
  public Checkup take() {
    CompletableFuture<RollCall> asked = rollCalls.take();
    CompletableFuture<List<DiskReport>> waiting = watch.askWaitingServers();
    if (health(maps.current(), List.of(), Set.of()).status() == Health.Status.GREEN) {
      watch.ask().join();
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
    Health health =
        health(map, silent, watch.mayBeRunning(waiting.join())).withPartialIndexes(partial);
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

  /** Only a green cluster is asked, since a count would wait for a server that does not answer. */
  private Health withUnlevelWords(Health health, ClusterMap map) {
    boolean due =
        health.status() == Health.Status.GREEN
            && cluster.placement() == ClusterConfig.Placement.TWO_CHOICE;
    Optional<String> problem = due ? unchecked.problem(map).join() : Optional.empty();
    return problem.map(found -> health.with(Health.Status.YELLOW, found)).orElse(health);
  }

  /** Blocks until a checkup meets the condition or the time is up, and returns the last one. */
  public Checkup await(Predicate<Checkup> condition, Duration timeout) {
    long startNanos = Platform.nanoTime();
    while (true) {
      Coordination.await(
          maps,
          map ->
              condition.test(
                  new Checkup(map, health(map, List.of(), Set.of()), DiskProblems.NONE, List.of())),
          timeout.minusNanos(Platform.nanoTime() - startNanos));
      Checkup checkup = take();
      if (condition.test(checkup)
          || !timeout.minusNanos(Platform.nanoTime() - startNanos).isPositive()) {
        return checkup;
      }
      Platform.parkNanos(TimeUnit.MILLISECONDS.toNanos(Coordination.RETEST_MILLIS));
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
    known = watch.rivals().addTo(known);
    boolean coordinated = watch.isCoordinated();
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
    List<Standing> idle = watch.lastStandings().stream().filter(each -> !each.working()).toList();
    idle.forEach(each -> problems.add(describe(each)));
    Optional<String> held = watch.heldChanges(running);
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

  /** Says where health learns of more that makes it yellow. It must not block. */
  public void findProblemsWith(Supplier<List<String>> problems) {
    otherProblems.add(problems);
  }

  /** Says whether this router is still getting ready for a full load, and so is not green. */
  public void warmingUp(boolean now) {
    warmingUp = now;
  }

  /** Which groups the coordinators keep down, because their disks have gone back in time. */
  private Optional<String> rollback(ClusterMap map) {
    List<Group> groups =
        watch.lastStandings().stream()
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
}
