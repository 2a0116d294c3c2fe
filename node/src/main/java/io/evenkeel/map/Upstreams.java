package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The two nodes that this one watches for new versions of the map.
 *
 * <p>The first {@value #ROOTS} live servers watch coordinators. The server of rank r watches two at
 * random between ranks r/8 and r/4, which makes a tree with no cycle, about 11 watchers per inner
 * server, and at most five levels at 2,000 servers. A router watches any two servers. A silent
 * upstream is replaced, and now and then a talking one is, since it may be cut off from above.
 */
final class Upstreams {
  private static final int ROOTS = 16;
  private static final int WATCHED = 2;

  /** One lost answer to a watch is forgiven. */
  static final long SILENCE_NANOS = MapFeed.WATCH_PERIOD.toNanos() * 5 / 2;

  private static final int MEAN_PERIODS_BEFORE_ROTATION = 60;

  private static final class Slot {
    @Nullable Address address;
    long heardNanos;
    int failures;
  }

  /** Whom a node watches from its place in the tree, and whom it tries when those are silent. */
  private record Choices(List<Address> usual, List<Address> fallback) {}

  private final List<Address> coordinators;
  private final Loop loop;
  private final Address self;
  private final Supplier<ClusterMap> map;
  private final List<Address> seeds;
  private final List<Slot> slots = new ArrayList<>();

  // The live servers and this node's place among them, worked out when the servers change.
  private ClusterMap ranked = ClusterMap.EMPTY;
  private List<Address> live = List.of();
  private int rank = -1;

  /** The seeds are servers to try while there is no map and the coordinators are silent. */
  Upstreams(
      List<Address> coordinators,
      List<Address> seeds,
      Loop loop,
      Address self,
      Supplier<ClusterMap> map) {
    this.coordinators = coordinators;
    this.seeds = seeds;
    this.loop = loop;
    this.self = self;
    this.map = map;
    while (slots.size() < WATCHED) {
      slots.add(new Slot());
    }
  }

  /** Replaces those that have been silent, and hands each upstream to the action. */
  void renew(Consumer<Address> watch) {
    loop.requireInLoop();
    for (Slot slot : slots) {
      if (slot.address != null && loop.nowNanos() - slot.heardNanos > SILENCE_NANOS) {
        slot.failures++;
        slot.address = null;
      }
      if (slot.address == null
          || shouldGoBack(slot)
          || loop.random().nextInt(MEAN_PERIODS_BEFORE_ROTATION) == 0) {
        slot.address = choose(slot.failures);
        slot.heardNanos = loop.nowNanos();
      }
      watch.accept(slot.address);
    }
  }

  /**
   * Roots that watch only each other all look alive, though none hears of new versions. So a root's
   * first slot settles only on a coordinator. The second may keep a server, and bridges an outage.
   */
  private boolean shouldGoBack(Slot slot) {
    return slot.equals(slots.getFirst())
        && slot.failures == 0
        && !coordinators.contains(slot.address)
        && choices(slot.failures).usual().equals(coordinators);
  }

  /** Chooses afresh at the next renewal, because this node's place in the tree has changed. */
  void forget() {
    loop.requireInLoop();
    slots.forEach(slot -> slot.address = null);
  }

  void heard(Address from) {
    loop.requireInLoop();
    for (Slot slot : slots) {
      if (from.equals(slot.address)) {
        slot.heardNanos = loop.nowNanos();
        slot.failures = 0;
      }
    }
  }

  /** It is alive, but has no room for this node. */
  void busy(Address from) {
    heard(from);
    slots.stream().filter(slot -> from.equals(slot.address)).forEach(slot -> slot.address = null);
  }

  void unreachable(Address address) {
    loop.requireInLoop();
    for (Slot slot : slots) {
      if (address.equals(slot.address)) {
        slot.address = null;
        slot.failures++;
      }
    }
  }

  private Address choose(int failures) {
    Choices choices = choices(failures);
    return pick(
        failures % 2 == 0 || choices.fallback().isEmpty() ? choices.usual() : choices.fallback());
  }

  private Choices choices(int failures) {
    ClusterMap now = map.get();
    if (!now.serversChangedSince(ranked).isEmpty()) {
      live = now.servers().stream().filter(ServerInfo::live).map(ServerInfo::address).toList();
      rank = live.indexOf(self);
    }
    ranked = now;
    if (live.isEmpty()) {
      return new Choices(coordinators, seeds);
    }
    if (rank < 0 && now.laidOut()) {
      return new Choices(live, coordinators);
    }
    if (rank < ROOTS) {
      // Also those yet to register, who would otherwise all turn to the first few that have.
      return new Choices(coordinators, live);
    }
    return new Choices(
        live.subList(rank / 8, rank / 4 + 1), failures < 3 ? live.subList(0, rank) : coordinators);
  }

  /** A random one, other than this node and those already watched where there is a choice. */
  private Address pick(List<Address> choices) {
    List<Address> fresh =
        choices.stream()
            .filter(each -> !each.equals(self))
            .filter(each -> slots.stream().noneMatch(slot -> each.equals(slot.address)))
            .toList();
    List<Address> from = fresh.isEmpty() ? coordinators : fresh;
    return from.get(loop.random().nextInt(from.size()));
  }
}
