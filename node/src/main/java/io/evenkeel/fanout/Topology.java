package io.evenkeel.fanout;

import io.evenkeel.map.RouterRoster;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Tunable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which routers are roots and relays. Every router works that out alike from the roster, so nobody
 * hands duties out. Any router does what it is asked, and disagreement only makes more frames.
 * Thread-safe. See journal/routers-as-relays.md.
 */
public final class Topology {
  /** With more owners than this, even a few routers divide them. */
  public static final int DIRECT_OWNERS = Integer.getInteger("evenkeel.directOwners", 64);

  /** That of a router that knows of no other, and asks every server itself. */
  public static final Topology DIRECT =
      new Topology(() -> new RouterRoster.Routers(Set.of(), Set.of()), () -> 0, Integer.MAX_VALUE);

  /** Up to this many routers each make their own frames, which saves a hop. */
  private static final int DIRECT_ROUTERS = 4;

  /** A relay judges a server by its range's median, so a range should span several machines. */
  private static final int LEAST_RANGE = Math.max(1, (int) Tunable.number("rangeServers", 12));

  private static final int ROUTERS_PER_ROOT = 8;

  /**
   * Roots cost a hop, so there are none until routers would send the relays this many frames a
   * tick.
   */
  private static final int FRAMES_FOR_ROOTS = 32;

  /** One router in this many is left without a range, to be a root or a spare. */
  private static final int ROUTERS_PER_FREE = 5;

  private record Assignment(
      RouterRoster.Routers routers,
      int owners,
      List<Duty> roots,
      List<Duty> ranges,
      Map<Address, Duty> rootOf) {}

  private final Supplier<RouterRoster.Routers> roster;
  private final Clock shared;
  private final int directOwners;
  private final Rendezvous rendezvous = new Rendezvous();
  private @Nullable Assignment last;

  /** {@code shared} is the clock by which all routers tick. */
  public Topology(Supplier<RouterRoster.Routers> roster, Clock shared, int directOwners) {
    this.roster = roster;
    this.shared = shared;
    this.directOwners = directOwners;
  }

  public Set<Address> allRouters() {
    return roster.get().all();
  }

  int routers() {
    return allRouters().size();
  }

  long sharedNanos() {
    return shared.nowNanos();
  }

  /** Whom that router asks for its clients' searches. None means the servers themselves. */
  List<Duty> belowRouter(Address router, int owners) {
    Assignment all = assignment(owners);
    return all.roots.isEmpty()
        ? all.ranges
        : List.of(all.rootOf.getOrDefault(router, all.roots.getFirst()));
  }

  /** Whom a root asks, in the order of their ranges. */
  List<Duty> belowRoot(int owners) {
    return assignment(owners).ranges;
  }

  private synchronized Assignment assignment(int owners) {
    RouterRoster.Routers routers = roster.get();
    Assignment known = last;
    if (known == null || known.owners != owners || !known.routers.equals(routers)) {
      known = assign(routers, owners);
      last = known;
    }
    return known;
  }

  private Assignment assign(RouterRoster.Routers routers, int owners) {
    int count = routers.all().size();
    if (count <= DIRECT_ROUTERS && owners <= directOwners) {
      return new Assignment(routers, owners, List.of(), List.of(), Map.of());
    }
    int wanted = owners / Math.clamp(directOwners, 1, LEAST_RANGE);
    int ranges = Math.clamp(wanted, 1, count - count / ROUTERS_PER_FREE);
    int roots =
        count * ranges < FRAMES_FOR_ROOTS || count <= 2 * DIRECT_ROUTERS
            ? 0
            : Math.ceilDiv(count, ROUTERS_PER_ROOT);

    List<Duty> duties = rendezvous.duties(routers, roots, ranges);
    return new Assignment(
        routers,
        owners,
        duties.subList(0, roots),
        duties.subList(roots, duties.size()),
        rootsOf(routers, duties.subList(0, roots)));
  }

  /** Each root gets as many routers, and is among its own. */
  private static Map<Address, Duty> rootsOf(RouterRoster.Routers routers, List<Duty> roots) {
    Map<Address, Duty> rootOf = new HashMap<>();
    roots.forEach(root -> rootOf.put(root.routers().getFirst(), root));
    for (Address router : roots.isEmpty() ? List.<Address>of() : Rendezvous.inOrder(routers)) {
      rootOf.putIfAbsent(router, roots.get(rootOf.size() % roots.size()));
    }
    return rootOf;
  }
}
