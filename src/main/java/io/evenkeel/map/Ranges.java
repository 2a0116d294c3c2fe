package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the server ids into about as many ranges as each range has ids. The cuts depend only on how
 * many ids there have been, and seldom move, so a lost server disturbs no other range.
 */
public record Ranges(int width) {
  /** How many servers of a range share the duty of relay, each for some of the askers. */
  public static final int RELAYS = 4;

  public static Ranges of(ClusterMap map) {
    int ids = Math.max(1, map.servers().size());
    return new Ranges(RELAYS * (int) Math.ceil(Math.sqrt(ids) / RELAYS));
  }

  public int containing(int server) {
    return server / width;
  }

  /**
   * The servers that can stand between the asker and a range, best first: the live ones, or all if
   * none is. The first few are far apart, since close ids tend to share a machine. A short last
   * range borrows servers from the one before, so that it is not lost with its own few.
   */
  public List<Integer> relays(ClusterMap map, int range, Address asker) {
    int span = Math.min(width, map.servers().size());
    int start = Math.min(range * width, map.servers().size() - span);
    int parts = Math.min(RELAYS, span);
    int turn = Math.floorMod(asker.host().hashCode() + asker.port(), RELAYS);
    var live = new ArrayList<Integer>(span);
    var down = new ArrayList<Integer>();
    for (int i = 0; i < span; i++) {
      // Each part is taken from its end, because the lowest id of all is the tree's root.
      int id = start + ((turn + i) % parts + 1) * (span / parts) - 1 - i / parts;
      (map.server(id).live() ? live : down).add(id);
    }
    return live.isEmpty() ? down : live;
  }
}
