package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.PeerMessage.Heartbeat;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats and leases with each server that shares a group with this one. One lease covers all
 * the groups that two servers share: it is a promise to help commit nothing without the holder, in
 * any group, until the lease has ended or the holder knows that it was removed.
 */
final class Neighbours {
  private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

  /** Time for a peer that has never answered to finish starting. */
  private static final long FIRST_CONTACT = 3 * Timing.SECOND;

  /** A longer gap between ticks means that this server stalled, so silence proves nothing. */
  private static final long OWN_STALL = 500 * Timing.MILLI;

  private record Grant(long mapVersion, long askedNanos) {}

  private static final class Peer {
    final Address address;
    final ArrayDeque<Grant> awaitingMap = new ArrayDeque<>();
    long answeredNanos;
    long leaseEndsNanos;
    long promiseEndsNanos;
    long receivedNanos;
    @Nullable Long theirRequest;
    long mapVersion;
    boolean answeredEarly;
    Health health = Health.WELL;

    Peer(Address address, long now) {
      this.address = address;
      answeredNanos = now + FIRST_CONTACT;
      leaseEndsNanos = longAgo(now);
      promiseEndsNanos = longAgo(now);
    }
  }

  private final Replica self;
  private final Clock clock;
  private final Patience patience;
  private final Network network;
  private final Map<Replica, Peer> peers = new LinkedHashMap<>();
  private Set<Replica> wanted = Set.of();
  private long mapVersion;
  private Health health = Health.WELL;
  private long tickedNanos;
  private long beatNanos;
  private long resumedNanos;

  Neighbours(Replica self, Clock clock, Network network) {
    this.self = self;
    this.clock = clock;
    patience = new Patience(clock, self);
    this.network = network;
    tickedNanos = clock.nowNanos();
    beatNanos = tickedNanos;
    resumedNanos = tickedNanos;
  }

  /** Moves to a newer map. Every group must already act on it, since heartbeats will say so. */
  void adopt(ClusterMap map, Set<Replica> neighbours) {
    mapVersion = map.version();
    wanted = neighbours;
    for (Replica replica : neighbours) {
      if (!peers.containsKey(replica)) {
        var peer = new Peer(map.server(replica.server()).address(), clock.nowNanos());
        peers.put(replica, peer);
        beat(replica, peer);
      }
    }
    peers.values().forEach(this::useGrants);
  }

  void ailing(boolean ailing) {
    health = ailing ? Health.AILING : Health.WELL;
  }

  /** Sends the heartbeats that are due. Call it at least once a tick. */
  void pulse() {
    long now = clock.nowNanos();
    if (now - tickedNanos > OWN_STALL) {
      LOG.warn(
          "This server's heartbeats were held up for {} ms", (now - tickedNanos) / Timing.MILLI);
      resumedNanos = now;
    }
    patience.late(self, now - tickedNanos);
    tickedNanos = now;
    if (now - beatNanos >= Timing.HEARTBEAT - Timing.TICK.toNanos() / 2) {
      beatNanos = now;
      peers.entrySet().removeIf(each -> forgettable(each.getKey(), each.getValue(), now));
      peers.values().forEach(peer -> peer.answeredEarly = false);
      beatAll();
    }
  }

  private boolean forgettable(Replica replica, Peer peer, long now) {
    return !wanted.contains(replica) && longAgo(now) - peer.promiseEndsNanos > 0;
  }

  /** A lease that ended at this time is over, extension and all. */
  private static long longAgo(long now) {
    return now - Timing.promise(Timing.EXTENSION);
  }

  void beatAll() {
    peers.forEach(this::beat);
  }

  /** Tells everyone that this server answers nothing any more, which must already be so. */
  void stop() {
    health = Health.STOPPED;
    beatAll();
  }

  private void beat(Replica replica, Peer peer) {
    Long grant = wanted.contains(replica) ? peer.theirRequest : null;
    if (grant != null) {
      peer.promiseEndsNanos = peer.receivedNanos + Timing.promise(Timing.LEASE);
    }
    boolean lacks = wanted.contains(replica) && !leased(replica);
    network.send(
        peer.address,
        new Heartbeat(self, replica.bootId(), mapVersion, clock.nowNanos(), grant, lacks, health));
  }

  void receive(Heartbeat beat) {
    Peer peer = peers.get(beat.from());
    if (peer == null || beat.toBoot() != self.bootId() || peer.health == Health.STOPPED) {
      return;
    }
    boolean newest = peer.theirRequest == null || beat.askedNanos() - peer.theirRequest >= 0;
    if (newest) {
      peer.theirRequest = beat.askedNanos();
      peer.receivedNanos = clock.nowNanos();
      peer.health = beat.health();
      peer.mapVersion = Math.max(peer.mapVersion, beat.mapVersion());
    }
    Long asked = beat.grantedNanos();
    if (asked != null) {
      granted(beat.from(), peer, new Grant(beat.mapVersion(), asked));
    }
    // A new pair of neighbours need not wait two rounds for their first leases.
    if (beat.wantsAnswer() && !peer.answeredEarly) {
      peer.answeredEarly = true;
      beat(beat.from(), peer);
    }
  }

  private void granted(Replica replica, Peer peer, Grant grant) {
    boolean first = peer.answeredNanos - clock.nowNanos() > 0;
    if (first || grant.askedNanos - peer.answeredNanos > 0) {
      patience.late(replica, clock.nowNanos() - peer.answeredNanos - 2 * Timing.HEARTBEAT);
      peer.answeredNanos = grant.askedNanos;
      peer.awaitingMap.add(grant);
      peer.awaitingMap.removeIf(old -> grant.askedNanos - old.askedNanos > Timing.LEASE);
      useGrants(peer);
    }
  }

  private void useGrants(Peer peer) {
    while (!peer.awaitingMap.isEmpty() && peer.awaitingMap.getFirst().mapVersion <= mapVersion) {
      peer.leaseEndsNanos = peer.awaitingMap.removeFirst().askedNanos + Timing.LEASE;
    }
  }

  /**
   * Until when this server may answer for a group: while it has fresh leases from a majority of the
   * in-sync set, counting itself, and at least extended ones from all its peers.
   */
  long answerUntilNanos(List<Replica> inSync, List<Replica> peers) {
    long now = clock.nowNanos();
    long[] left = new long[inSync.size()];
    Arrays.setAll(
        left, i -> inSync.get(i).equals(self) ? Timing.LEASE : leaseEndsNanos(inSync.get(i)) - now);
    Arrays.sort(left);
    long shortest = left[(left.length - 1) / 2];
    for (Replica peer : peers) {
      shortest = Math.min(shortest, leaseEndsNanos(peer) - now + Timing.EXTENSION);
    }
    return now + shortest;
  }

  private long leaseEndsNanos(Replica replica) {
    Peer peer = peers.get(replica);
    return peer == null ? longAgo(clock.nowNanos()) : peer.leaseEndsNanos;
  }

  private boolean leased(Replica replica) {
    return leaseEndsNanos(replica) - clock.nowNanos() > 0;
  }

  /** Whether messages get through both ways, with a fresh lease to show for it. */
  boolean inTouch(Replica replica) {
    long spent = Timing.LEASE - (leaseEndsNanos(replica) - clock.nowNanos());
    return spent < Timing.SILENCE / 2 && health(replica) == Health.WELL;
  }

  /** When the peer's lease from this server ends, as things stand. */
  long promiseEndsNanos(Replica replica) {
    Peer peer = peers.get(replica);
    return peer == null ? longAgo(clock.nowNanos()) : peer.promiseEndsNanos;
  }

  /** Whether the peer has said that it acts on that map version, or on none any more. */
  boolean knows(Replica replica, long version) {
    Peer peer = peers.get(replica);
    return peer != null && (peer.mapVersion >= version || peer.health == Health.STOPPED);
  }

  /**
   * How long the peer has left this server unanswered while this server was running, less patience.
   */
  long silenceNanos(Replica replica) {
    Peer peer = peers.get(replica);
    long now = clock.nowNanos();
    if (peer == null || now - tickedNanos > OWN_STALL) {
      return 0;
    }
    long silence = Math.min(now - peer.answeredNanos, now - resumedNanos + Timing.SILENCE / 2);
    return silence > Timing.HEARTBEAT * 2 ? silence - patience.extraNanos() : silence;
  }

  Health health(Replica replica) {
    Peer peer = peers.get(replica);
    return replica.equals(self) ? health : peer == null ? Health.WELL : peer.health;
  }

  /** Whether every neighbour is answering as usual. */
  boolean allWell() {
    for (Replica replica : wanted) {
      if (!inTouch(replica)) {
        return false;
      }
    }
    return true;
  }

  /** Whether most of many neighbours are silent, which suggests that the fault is here. */
  boolean mostlySilent() {
    long silent = wanted.stream().filter(each -> silenceNanos(each) > Timing.SILENCE).count();
    return wanted.size() > 4 && silent * 4 > wanted.size() * 3L;
  }
}
