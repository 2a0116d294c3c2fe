package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import java.util.List;

/**
 * Has one owner's shares covered by few neighbours. Most of a cover's cost is for its pass over a
 * shelf, however many shares that finds, and a search waits for the slowest of its covers.
 */
final class CoverChoice {
  private final ClusterMap map;
  private final List<Share> shares;
  private final IntArrayList chosen = new IntArrayList();

  /** For those of one owner's shares that others are to answer. */
  CoverChoice(ClusterMap map, List<Share> shares) {
    this.map = map;
    this.shares = shares;
  }

  /** Whether the server covers some of them already, and so takes more for little. */
  boolean has(int server) {
    return chosen.contains(server);
  }

  boolean isEmpty() {
    return chosen.isEmpty();
  }

  void add(int server) {
    if (!has(server)) {
      chosen.add(server);
    }
  }

  /** How many shares the server could take that no chosen one can, and at least 1. */
  int reach(int server) {
    int count = 0;
    for (Share share : shares) {
      List<Integer> members = map.group(share.group()).members();
      count += members.contains(server) && members.stream().noneMatch(this::has) ? 1 : 0;
    }
    return Math.max(1, count);
  }
}
