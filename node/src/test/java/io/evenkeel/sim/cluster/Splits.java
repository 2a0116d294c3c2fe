package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import java.util.function.Consumer;

/**
 * Has groups split, one at a time. Half of the splits are forced on members that may not be ready,
 * or even running, as a merge of maps can do. So they also land in the middle of every other fault.
 */
final class Splits {
  static final String SPLIT = "groups split";

  private static final int MOST_SPLITS = 24;

  private final SimCluster cluster;
  private final Operator operator;
  private final Consumer<String> trace;

  Splits(SimCluster cluster, Operator operator, Consumer<String> trace) {
    this.cluster = cluster;
    this.operator = operator;
    this.trace = trace;
  }

  void splitOne() {
    ClusterMap map = cluster.map();
    if (map.groups().size() >= cluster.shape.groups() + MOST_SPLITS) {
      return;
    }
    Group next = map.group(map.ranges().nextToSplit());
    boolean forced = cluster.random().nextBoolean();
    trace.accept("GROUP_SPLITS " + next.id() + (forced ? " at once" : ""));
    operator.order(
        new Command.WantGroups(map.groups().size() + 1),
        _ -> {
          if (forced) {
            operator.order(new Command.Split(next.id(), next.epoch()), _ -> {});
          }
        });
  }
}
