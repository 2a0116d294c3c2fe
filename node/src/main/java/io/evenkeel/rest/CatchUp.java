package io.evenkeel.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.tree.RollCall;
import io.evenkeel.vitals.Joiner;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Confirms that a router's map has every change that was acknowledged so far. The coordinators can
 * say so. So can the running servers, which have a change before it is acknowledged, but only all
 * of them together: some may be cut off with the router. Those that the map takes to be down must
 * also have been unable to acknowledge one by themselves. Thread-safe.
 */
final class CatchUp {
  /** How long the coordinators have before the servers are asked too. */
  private static final Duration HEAD_START = Duration.ofMillis(500);

  /** Longer than the coordinators take to elect a leader. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration FETCH = Duration.ofSeconds(1);

  private final MapSource maps;
  private final CoordinatorClient coordinators;
  private final BooleanSupplier coordinated;
  private final Supplier<CompletableFuture<RollCall>> rollCalls;
  private final SharedCall<Boolean> confirmations = new SharedCall<>(this::confirm);

  /** While {@code coordinated} is false, only the servers are asked. */
  CatchUp(
      MapSource maps,
      CoordinatorClient coordinators,
      BooleanSupplier coordinated,
      Supplier<CompletableFuture<RollCall>> rollCalls) {
    this.maps = maps;
    this.coordinators = coordinators;
    this.coordinated = coordinated;
    this.rollCalls = rollCalls;
  }

  /** A map with every change that was acknowledged before this call, or else a 503. */
  CompletableFuture<ClusterMap> latest() {
    return confirmations
        .get()
        .thenApply(
            confirmed -> {
              if (maps.current().version() == 0) {
                throw ApiException.blocked("this router has not heard from the cluster yet");
              } else if (!confirmed) {
                throw ApiException.blocked(
                    "this router may lack a change to the indexes: neither the coordinators nor all the servers answer it");
              }
              return maps.current();
            });
  }

  /** Whether the map of that version, which some node is known to have, arrives here in time. */
  CompletableFuture<Boolean> reaches(long version) {
    return version <= maps.current().version()
        ? completedFuture(true)
        : within(FETCH, maps.atLeast(version).thenApply(_ -> true));
  }

  private CompletableFuture<Boolean> confirm() {
    CompletableFuture<Boolean> byCoordinators =
        coordinated.getAsBoolean() ? within(PATIENCE, askCoordinators()) : completedFuture(false);
    CompletableFuture<Boolean> byServers =
        within(HEAD_START, byCoordinators)
            .thenCompose(confirmed -> confirmed ? completedFuture(true) : askServers());
    return byCoordinators
        .applyToEither(byServers, first -> first)
        .thenCompose(
            first ->
                first
                    ? completedFuture(true)
                    : byCoordinators.thenCombine(byServers, Boolean::logicalOr));
  }

  private CompletableFuture<Boolean> askCoordinators() {
    return coordinators
        .submit(Command.NOTHING)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Applied(long version)
                    ? maps.atLeast(version).thenApply(_ -> true)
                    : completedFuture(false));
  }

  private CompletableFuture<Boolean> askServers() {
    return rollCalls
        .get()
        .thenCompose(
            roll ->
                reaches(roll.mapVersion())
                    .thenApply(reached -> reached && confirms(roll, maps.current())));
  }

  /**
   * A change is acknowledged only once an in-sync member of every group has it. So it is enough
   * that one group can have no such member but those that answered. Spanning the others guards
   * against an operator who has declared just that group's servers lost.
   */
  private static boolean confirms(RollCall roll, ClusterMap map) {
    return roll.absent(map).isEmpty()
        && roll.troubles(Joiner.class).stream()
            .map(Joiner::server)
            .allMatch(roll.present()::contains)
        && map.groups().stream().anyMatch(group -> isWhollyHeard(group, roll, map))
        && map.isSpannedBy(roll.present()::contains);
  }

  /** A member must still serve it, since one that has restarted has forgotten its joiner. */
  private static boolean isWhollyHeard(Group group, RollCall roll, ClusterMap map) {
    return !map.serving(group).isEmpty() && roll.present().containsAll(map.awaitedBy(group));
  }

  private static CompletableFuture<Boolean> within(Duration time, CompletableFuture<Boolean> yes) {
    return Platform.orElse(yes.copy(), false, time);
  }
}
