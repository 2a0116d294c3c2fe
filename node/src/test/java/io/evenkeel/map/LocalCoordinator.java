package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The real map rules with no network, Raft or planner: a command takes effect at once. */
public final class LocalCoordinator extends MapHistory implements CoordinatorClient {
  private final MapState state;

  /** Starts from a map such as {@link FirstAssignment#example}'s. */
  public LocalCoordinator(ClusterMap map, Clock clock) {
    super(clock);
    state = new MapState(3, MapState.Snapshot.of(map));
    advance(map);
  }

  public synchronized Outcome apply(Command command) {
    Outcome outcome = state.apply(List.of(command)).outcomes().getFirst();
    if (state.map().version() > current().version()) {
      advance(state.map());
    }
    return outcome;
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command, Permit permit) {
    return CompletableFuture.completedFuture(apply(command));
  }

  @Override
  public void heard(Address from, long version) {}
}
