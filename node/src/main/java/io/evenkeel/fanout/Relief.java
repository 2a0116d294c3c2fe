package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.HedgePolicy.Kind;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.PeerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides which owners sit one frame out, and how much time their neighbours have to cover them.
 * See journal/uneven-machines.md.
 *
 * <p>The cluster's capacity is that of the server which only a few others are slower than. Each of
 * those few sits out as many frames as leave it no busier than that server. Covers count as work
 * done and lower no capacity, so relief never calls for more relief.
 */
final class Relief {
  /** A cover costs several times its owner's work, so few servers can be relieved. */
  private static final int SERVERS_PER_SLOW = 8;

  /** A server still gets some frames, which show when it has recovered. */
  static final double MOST_REST = 0.9;

  /** A smaller difference between two capacities may be noise. */
  private static final double LEAST_REST = 0.1;

  /** A server that is less busy than this has no queue to speak of. */
  private static final double BUSY = 0.7;

  /** One that is busier than this has a queue to work off. */
  private static final double QUEUING = 0.9;

  /** A server that is busier by this part of its time gets 1/e as many covers. */
  private static final double BUSIER = 0.07;

  // A server rests for being overdue while the median one is less busy than the first of these, and
  // from the second on only to work off a queue.
  private static final double EASY = 0.6;
  private static final double FULL = 0.8;

  private final Peers peers;
  private final boolean asRelay;
  private final Gather gather;
  private final long nowNanos;
  private final double capacity;
  private final double rate;
  private final List<Integer> absent = new ArrayList<>();

  Relief(Gather gather, boolean asRelay) {
    this.asRelay = asRelay;
    this.gather = gather;
    peers = gather.peers;
    Frame frame = gather.frame;
    nowNanos = peers.loop.nowNanos();

    capacity = frame.capacity();
    rate =
        Math.min(capacity, (double) frame.demand().plus(peers.credit.load().others()).perSecond());
  }

  /** How many of that many servers may be relieved. A range may have more than its part of them. */
  static int few(int servers) {
    return Math.max(1, servers / SERVERS_PER_SLOW);
  }

  /**
   * Whose work this node gives to others: those that the policy avoids, and the slow whose turn it
   * is. A relay leaves the slow to the {@link Rota}, as its own covers are mostly outside its
   * range, where each takes a request. Only a few are avoided that answer pings, or their work
   * would make more servers slow, until all were.
   */
  Set<Address> toRelieve(ScopeCutter.Cut cut, double weight) {
    peers.loop.requireInLoop();
    if (cut.tiers() > 0) {
      return Set.of();
    }
    int few = few(cut.owners().size());
    Set<Address> relieved = new HashSet<>();
    for (int owner : cut.owners()) {
      Address address = peers.address(owner);
      if ((relieved.size() <= few || peers.detector.stateOf(address).isAtLeast(PeerState.SUSPECT))
          && peers.avoids(Kind.SEARCH, address)) {
        relieved.add(address);
        if (peers.hasStopped(address)) {
          absent.add(owner);
        } else {
          peers.budget.spend(costOfCovers(weight, cut.shares().size() / cut.owners().size()));
        }
      }
    }
    for (int owner : asRelay ? List.<Integer>of() : cut.owners()) {
      if (relieved.size() < few && peers.get(owner).sitsOut(restOf(owner))) {
        relieved.add(peers.address(owner));
      }
    }
    return relieved;
  }

  /**
   * Call it after {@link #toRelieve}. An evicted owner sits out every frame too. It is not asked,
   * so it is never found late.
   */
  List<Rota.Shift> shifts() {
    peers.loop.requireInLoop();
    ClusterMap map = peers.map();
    Set<Integer> serving = new HashSet<>();
    Stream.concat(gather.cut.shares().stream(), gather.cut.standIns().keySet().stream())
        .filter(share -> !serving.contains(share.owner()))
        .filter(share -> map.serves(share.owner(), map.group(share.group())))
        .forEach(share -> serving.add(share.owner()));
    absent.forEach(serving::remove);
    return Lists.map(gather.cut.owners(), owner -> shiftOf(owner, serving.contains(owner)));
  }

  private Rota.Shift shiftOf(int owner, boolean serves) {
    double rest = serves ? restOf(owner) : 1;
    return new Rota.Shift(owner, (float) rest, (float) peers.get(owner).load(nowNanos).busy());
  }

  private double restOf(int owner) {
    Peer peer = peers.get(owner);
    Load load = peer.load(nowNanos);
    double affordable =
        load.busy() > QUEUING ? 1 : Math.clamp((FULL - peers.medianBusy) / (FULL - EASY), 0, 1);
    return load.capacity() < capacity
        ? Math.max(affordable * peer.restForLateness(nowNanos), restForLoad(peer))
        : 0;
  }

  /**
   * What so many requests in the place of one take of the budget. About half of a request's cost is
   * fixed, and half follows its shares.
   */
  static double costOfCovers(double weight, int requests) {
    return weight * (1 + requests) / 2;
  }

  /** A capacity takes seconds to recover, so the server must still be busy and behind as well. */
  private double restForLoad(Peer peer) {
    Load load = peer.load(nowNanos);
    double rest = 1 - load.capacity() / Math.min(capacity, rate / BUSY);
    return rest >= LEAST_REST && load.busy() > BUSY / 2 && peer.isMostlyBehind()
        ? Math.min(rest, MOST_REST)
        : 0;
  }

  /**
   * A random number. Of several servers, one with more time to spare is likelier to have the least.
   */
  double draw(int server) {
    Load load = peers.get(server).load(nowNanos);
    double busy = load.isKnown() ? load.busy() : BUSY * rate / capacity;
    return draw(peers.loop.random(), busy + restOf(server));
  }

  static double draw(RandomGenerator random, double busy) {
    return random.nextExponential() * StrictMath.exp(busy / BUSIER);
  }
}
