package io.evenkeel.tools.simulate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets leaders work in parallel, and yet reach each server in an order that the seed decides. Those
 * that take a turn together have no server in common.
 */
final class SeededOrder {
  private record Turn(List<ModelLeader> leaders, BitSet servers) {}

  private final List<Turn> turns = new ArrayList<>();

  SeededOrder(List<ModelLeader> leaders) {
    for (ModelLeader leader : leaders) {
      BitSet servers = leader.servers();
      Turn turn =
          turns.stream().filter(t -> !t.servers.intersects(servers)).findFirst().orElse(null);
      if (turn == null) {
        turn = new Turn(new ArrayList<>(), new BitSet());
        turns.add(turn);
      }
      turn.leaders.add(leader);
      turn.servers.or(servers);
    }
  }

  /** Gives every leader the task. Which turn is the first goes by the round. */
  void take(int round, Consumer<ModelLeader> task) {
    for (int i = 0; i < turns.size(); i++) {
      turns.get((round + i) % turns.size()).leaders.parallelStream().forEach(task);
    }
  }
}
