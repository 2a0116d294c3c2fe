package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts the server ids into about as many ranges as each range has ids. The cuts depend only on how
 * many ids there have been, and seldom move, so a lost server disturbs no other range.
 */
public record Ranges(int width) {
  /** How many servers of a range share the duty of relay, each for some of the askers. */
  public static final int RELAYS = 4;

  /** Relays in this many zones outlive the loss of any two. */
  private static final int ZONES = 3;

  /** With more ranges than this, those a quarter apart share no server. */
  private static final int FEW_RANGES = 2 * RELAYS;

  public static Ranges of(ClusterMap map) {
    int ids = Math.max(1, map.servers().size());
    return new Ranges(RELAYS * (int) Math.ceil(Math.sqrt(ids) / RELAYS));
  }

  public int containing(int server) {
    return server / width;
  }

  /**
   * The servers that can stand between the asker and a range, best first. The first few are far
   * apart, since close ids tend to share a machine, and slow machines join last. So with many
   * ranges, each of the few is from a different quarter of the ids, and otherwise from a different
   * quarter of the range. The rest of the range follows. If the whole cluster is down, it gives
   * some that are down.
   */
  public List<Integer> relays(ClusterMap map, int range, Address asker) {
    int ids = map.servers().size();
    int count = Math.ceilDiv(ids, width);
    int span = Math.min(width, ids);
    int parts = Math.min(RELAYS, span);
    int turn = Math.floorMod(asker.host().hashCode() + asker.port(), RELAYS);
    var live = new ArrayList<Integer>(span);
    var down = new ArrayList<Integer>();
    for (int i = 0; i < span; i++) {
      int part = (turn + i) % parts;
      int home = count > FEW_RANGES && i < RELAYS ? (range + part * count / parts) % count : range;
      // Each part is taken from its end, because the lowest id of all is the tree's root.
      int id = startOf(home, ids) + (part + 1) * (span / parts) - 1 - i / parts;
      (map.server(id).live() ? live : down).add(id);
    }
    borrow(map, startOf(range, ids) + span, live);
    return live.isEmpty() ? down : live;
  }

  /** A short last range takes in servers from the one before. */
  private int startOf(int range, int ids) {
    return Math.min(range * width, Math.max(0, ids - width));
  }

  /**
   * Adds servers from that id on, until the relays are on several machines and in several zones. A
   * range can be one rack, or one server among ids that are gone. Its shares can still be covered
   * when it is lost, but only if somebody is left to ask for them.
   */
  private static void borrow(ClusterMap map, int from, List<Integer> relays) {
    Set<String> machines = new HashSet<>();
    Set<String> zones = new HashSet<>();
    for (int relay : relays) {
      machines.add(map.server(relay).machine());
      zones.add(map.server(relay).zone());
    }
    int count = map.servers().size();
    for (int i = 0; i < count && (machines.size() < RELAYS || zones.size() < ZONES); i++) {
      ServerInfo server = map.server((from + i) % count);
      boolean widens =
          (machines.size() < RELAYS && !machines.contains(server.machine()))
              || (zones.size() < ZONES && !zones.contains(server.zone()));
      if (widens && server.live()) {
        relays.add(server.id());
        machines.add(server.machine());
        zones.add(server.zone());
      }
    }
  }
}
