package io.evenkeel.replication;

import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapHistory;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One node's link to a {@link LocalCoordinator}, which a test can cut. */
final class SimMaps extends MapHistory implements CoordinatorClient {
  private static final Duration DELAY = Duration.ofMillis(5);

  private final SimNode node;
  private final LocalCoordinator coordinator;
  private final BooleanSupplier connected;
  private boolean frozen;

  SimMaps(SimNode node, LocalCoordinator coordinator, BooleanSupplier connected) {
    super(node);
    this.node = node;
    this.coordinator = coordinator;
    this.connected = connected;
    advance(coordinator.current());
    coordinator.subscribe(node, _ -> node.schedule(DELAY, this::poll));
    node.every(Duration.ofMillis(500), this::poll);
  }

  private void poll() {
    if (connected.getAsBoolean()) {
      fetch();
    }
  }

  /** Keeps this node on the map that it has, whoever is ahead. */
  void freeze() {
    frozen = true;
  }

  private void fetch() {
    if (!frozen && coordinator.current().version() > current().version()) {
      advance(coordinator.current());
    }
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command, Permit permit) {
    var outcome = new CompletableFuture<Outcome>();
    node.schedule(
        DELAY,
        () ->
            outcome.complete(
                connected.getAsBoolean() ? coordinator.apply(command) : new Outcome.Unknown()));
    return outcome;
  }

  @Override
  public void heard(Address from, long version) {
    if (version > current().version()) {
      node.schedule(DELAY, this::fetch);
    }
  }
}
