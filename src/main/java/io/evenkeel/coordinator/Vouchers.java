package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a new leader when it may create or redefine an index. Its map could be from a backup, and
 * definitions that were changed on both sides cannot be merged. Every running server stores each
 * definition, so it waits until most members of some group know nothing that its map lacks. That
 * also finds a running server that has followed an older map's steps, once those passed its
 * version.
 */
final class Vouchers {
  private final Supplier<ClusterMap> map;
  private final Loop loop;
  private final Calls calls;
  private final Consumer<Address> knowsMore;
  private final BitSet asked = new BitSet();
  private final BitSet vouching = new BitSet();
  private int nextGroup;
  private boolean enough;

  Vouchers(Supplier<ClusterMap> map, Loop loop, Calls calls, Consumer<Address> knowsMore) {
    this.map = map;
    this.loop = loop;
    this.calls = calls;
    this.knowsMore = knowsMore;
  }

  /** A map with no groups has no listings to lose. */
  boolean areEnough() {
    enough |= !map.get().laidOut();
    return enough;
  }

  /** Asks the members of one more group, if that is needed. */
  void ask() {
    if (areEnough()) {
      return;
    }
    ClusterMap now = map.get();
    nextGroup = (nextGroup + 1) % now.groups().size();
    for (int server : membersLeft(now, now.group(nextGroup))) {
      if (!asked.get(server) && !vouching.get(server)) {
        asked.set(server);
        Address address = now.server(server).address();
        Replies.onLoop(
            Salvage.from(address, calls), loop, known -> answered(server, address, known));
      }
    }
  }

  private void answered(int server, Address address, @Nullable ClusterMap known) {
    asked.clear(server);
    if (known == null || !known.laidOut()) {
      return;
    }
    if (MapMerger.covers(map.get(), known)) {
      vouched(server);
    } else {
      knowsMore.accept(address);
    }
  }

  private void vouched(int server) {
    vouching.set(server);
    ClusterMap now = map.get();
    for (Group group : now.groupsOf(server)) {
      List<Integer> members = membersLeft(now, group);
      enough |= 2 * members.stream().filter(vouching::get).count() > members.size();
    }
  }

  private static List<Integer> membersLeft(ClusterMap map, Group group) {
    return group.members().stream()
        .filter(server -> map.server(server).state() != ServerInfo.State.GONE)
        .toList();
  }
}
