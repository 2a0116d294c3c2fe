package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The real map rules with no network, Raft or planner: a command takes effect at once. */
public final class LocalCoordinator implements MapSource, CoordinatorClient {
  private final MapState state;
  private final MapHistory history;

  /** Starts from a map such as {@link Layout#example}'s. */
  public LocalCoordinator(ClusterMap map, Clock clock) {
    state = new MapState(3, MapState.Snapshot.of(map));
    history = new MapHistory(clock);
    history.advance(map);
  }

  public synchronized Outcome apply(Command command) {
    Outcome outcome = state.apply(List.of(command)).outcomes().getFirst();
    if (state.map().version() > history.current().version()) {
      history.advance(state.map());
    }
    return outcome;
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return CompletableFuture.completedFuture(apply(command));
  }

  @Override
  public ClusterMap current() {
    return history.current();
  }

  @Override
  public ClusterMap at(long version) {
    return history.at(version);
  }

  @Override
  public CompletableFuture<ClusterMap> atLeast(long version) {
    return history.atLeast(version);
  }

  @Override
  public void subscribe(Executor executor, Consumer<ClusterMap> listener) {
    history.subscribe(executor, listener);
  }

  @Override
  public void heard(Address from, long version) {}
}
