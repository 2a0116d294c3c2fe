package io.evenkeel.fanout;

import io.evenkeel.runtime.Address;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The relays that are processes of their own. With none, relaying is a duty of servers. They are
 * not in the map, so they go by numbers that no server has. Off by default while the two designs
 * are compared: see journal/relays.md.
 */
final class RelayProcesses {
  private static final int FIRST_ID = -2;

  private static final List<Address> ALL =
      Arrays.stream(System.getProperty("evenkeel.relays", "").split(",", -1))
          .filter(each -> !each.isEmpty())
          .map(Address::parse)
          .toList();

  private RelayProcesses() {}

  static boolean includes(int id) {
    return id <= FIRST_ID;
  }

  static Address address(int id) {
    return ALL.get(FIRST_ID - id);
  }

  /** Best first. All routers agree, so that a relay batches across them. */
  static List<Integer> forRange(int range) {
    return IntStream.range(0, ALL.size())
        .mapToObj(i -> FIRST_ID - (range + i) % ALL.size())
        .toList();
  }
}
