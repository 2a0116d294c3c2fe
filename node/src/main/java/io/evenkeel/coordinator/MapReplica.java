package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Commits;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The map's state machine as MicroRaft drives it. */
final class MapReplica implements StateMachine {
  /** Told of each committed entry, in order, once it is applied. */
  @FunctionalInterface
  interface Listener {
    void applied(Operation operation, ClusterMap map, MapState.Result result);
  }

  private static final MapState.Result NO_STEP = new MapState.Result(List.<Outcome>of(), null);

  private final int groupSize;
  private final Executor loop;
  private final Listener listener;
  private final LongConsumer onApplied;
  private MapState state;

  /** {@code onApplied} is given the log index of each operation that has been run. */
  MapReplica(int groupSize, Executor loop, Listener listener, LongConsumer onApplied) {
    this.onApplied = onApplied;
    this.groupSize = groupSize;
    this.loop = loop;
    this.listener = listener;
    state = new MapState(groupSize);
  }

  Commits commits() {
    return state.commits();
  }

  ClusterMap map() {
    return state.map();
  }

  @Override
  public MapState.Result runOperation(long commitIndex, Object operation) {
    try {
      MapState.Result result = apply((Operation) operation);
      onApplied.accept(commitIndex);
      return result;
    } catch (RuntimeException failure) {
      // MicroRaft would log this and go on, with a state that may differ from its peers'.
      loop.execute(
          () -> {
            throw failure;
          });
      throw failure;
    }
  }

  private MapState.Result apply(Operation operation) {
    MapState.Result result = NO_STEP;
    switch (operation) {
      case Operation.Batch batch -> result = state.apply(batch.commands());
      case Operation.Inherit inherit -> state = new MapState(groupSize, inherit.state());
      case Operation.Enrol _ -> throw new IllegalArgumentException("Raft applies roster changes");
    }
    listener.applied(operation, state.map(), result);
    return result;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {
    chunks.accept(state.snapshot());
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    runOperation(commitIndex, new Operation.Inherit((MapState.Snapshot) chunks.getFirst()));
  }

  @Override
  public Object getNewTermOperation() {
    return Operation.Batch.EMPTY;
  }
}
