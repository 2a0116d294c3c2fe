package io.evenkeel.tools.simulate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets leaders work in parallel, and yet reach each server in an order that the seed decides. Those
 * that take a turn together have no server in common.
 */
final class Turns {
  private record Turn(List<Leader> leaders, BitSet servers) {}

  private final List<Turn> turns = new ArrayList<>();

  Turns(List<Leader> leaders) {
    for (Leader leader : leaders) {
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
  void take(int round, Consumer<Leader> task) {
    for (int i = 0; i < turns.size(); i++) {
      turns.get((round + i) % turns.size()).leaders.parallelStream().forEach(task);
    }
  }
}
