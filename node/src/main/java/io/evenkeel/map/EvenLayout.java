package io.evenkeel.map;

import java.util.ArrayList;
import java.util.List;

/**
 * Swaps the members of a small cluster's first groups until its pairs of servers share about
 * equally many. A word of one server's listings can only spread over that server's partners, and
 * chance gives one of them several times as many groups as another.
 */
public final class EvenLayout {
  /** In a larger cluster few pairs share a second group anyway. */
  private static final int MOST_GROUPS = 96;

  private final ClusterMap map;
  private final List<List<Integer>> members;
  private final int[][] shared;

  private EvenLayout(ClusterMap map, List<List<Integer>> drawn) {
    this.map = map;
    members = new ArrayList<>(drawn);
    shared = new int[map.servers().size()][map.servers().size()];
    for (int group = 0; group < drawn.size(); group++) {
      count(group, 1);
    }
  }

  public static Command.LayOut of(ClusterMap map, Command.LayOut drawn) {
    if (drawn.members().size() > MOST_GROUPS) {
      return drawn;
    }
    var layout = new EvenLayout(map, drawn.members());
    for (boolean improved = true; improved; ) {
      improved = false;
      for (int group = 0; group < drawn.members().size(); group++) {
        for (int partner = 0; partner < group; partner++) {
          improved |= layout.improve(group, partner);
        }
      }
    }
    return layout.members.equals(drawn.members())
        ? drawn
        : FirstAssignment.led(map, layout.members);
  }

  private boolean improve(int group, int partner) {
    for (int leaver : members.get(group)) {
      for (int joiner : members.get(partner)) {
        var swap = new MemberSwap(group, leaver, partner, joiner);
        if (change(group, leaver, partner, joiner) + change(partner, joiner, group, leaver) < 0
            && swap.isSafe(map, members)) {
          count(group, -1);
          count(partner, -1);
          swap.applyTo(members);
          count(group, 1);
          count(partner, 1);
          return true;
        }
      }
    }
    return false;
  }

  /** Half of what one side of a swap adds to the sum of the squares of the pairs' counts. */
  private int change(int side, int out, int otherSide, int in) {
    int sum = 0;
    for (int staying : members.get(side)) {
      if (staying != out && !members.get(otherSide).contains(staying)) {
        sum += shared[staying][in] - shared[staying][out] + 1;
      }
    }
    return sum;
  }

  private void count(int group, int change) {
    for (int one : members.get(group)) {
      members.get(group).forEach(other -> shared[one][other] += change);
    }
  }
}
