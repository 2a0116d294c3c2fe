package io.evenkeel.replication.leases;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ExitWatch;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.PeerMessage.Heartbeat;
import io.evenkeel.replication.PeerMessage.LeaseRequest;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.leases.Neighbour.LeaseEnd;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.ExitNotice;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Network;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats and leases with each server that shares a group with this one. One lease covers all
 * the groups that two servers share: it is a promise to help commit nothing without the holder, in
 * any group, until the lease has ended or the holder knows that it was removed.
 */
public final class Neighbours {
  private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

  private final Replica self;
  private final Clock clock;
  private final Patience patience;
  private final Network network;
  private final Headroom headroom;
  private final IdleAverage idle;
  private final Supplier<DiskSpace.Level> space;
  private final Map<Replica, Neighbour> peers = new LinkedHashMap<>();
  private Set<Replica> wanted = Set.of();
  private @Nullable ExitWatch exitWatch;
  private List<Address> toldOnExit = List.of();
  private List<ServerInfo> servers = List.of();
  private List<Integer> late = List.of();
  private long mapVersion;
  private Health health = Health.WELL;
  private volatile boolean stuck;
  private DiskSpace.Level memory = DiskSpace.Level.AMPLE;
  private long tickedNanos;
  private long beatNanos;

  public Neighbours(
      Replica self,
      Clock clock,
      Network network,
      Headroom headroom,
      DoubleSupplier idlePart,
      Supplier<DiskSpace.Level> space) {
    this.space = space;
    this.headroom = headroom;
    idle = new IdleAverage(idlePart, clock.nowNanos());
    this.self = self;
    this.clock = clock;
    patience = new Patience(clock);
    this.network = network;
    tickedNanos = clock.nowNanos();
    beatNanos = tickedNanos;
  }

  /** Moves to a newer map. Every group must already act on it, since heartbeats will say so. */
  public void adopt(ClusterMap map, Set<Replica> neighbours) {
    mapVersion = map.version();
    servers = map.servers();
    wanted = neighbours;
    for (Replica replica : neighbours) {
      if (!peers.containsKey(replica)) {
        var peer = new Neighbour(map.server(replica.server()), clock.nowNanos());
        peers.put(replica, peer);
        beat(replica, peer);
      }
    }
    peers.values().forEach(peer -> peer.useGrants(mapVersion));
    List<Address> addresses =
        neighbours.stream().map(each -> map.server(each.server()).address()).distinct().toList();
    if (exitWatch != null && !addresses.equals(toldOnExit)) {
      toldOnExit = addresses;
      exitWatch.notifyOnExit(addresses);
    }
  }

  /** Call it before the first map. */
  public void watchExitWith(ExitWatch watch) {
    exitWatch = watch;
  }

  /** Says whether that is news: a run whose process has exited has stopped for good. */
  public boolean exited(ExitNotice notice) {
    for (Neighbour peer : peers.values()) {
      if (peer.health != Health.STOPPED && Objects.equals(peer.exitSecret, notice.secret())) {
        LOG.warn("The process of {} has exited", peer.server.name());
        peer.health = Health.STOPPED;
        return true;
      }
    }
    return false;
  }

  public void ailing(boolean isStuck) {
    stuck = isStuck;
    health = isStuck ? Health.AILING : Health.WELL;
  }

  /** Whether this server's disk or index lets no write past. Any thread may ask. */
  public boolean isStuck() {
    return stuck;
  }

  /** For how long a peer has reported the same. */
  public long stuckNanos(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer != null && peer.stuck ? clock.nowNanos() - peer.stuckSinceNanos : 0;
  }

  /** Sends the heartbeats that are due. Call it at least once a tick. */
  public void pulse() {
    long now = clock.nowNanos();
    long gap = now - tickedNanos;
    tickedNanos = now;
    patience.stalled(gap);
    if (gap > Timing.OWN_STALL) {
      LOG.warn("This server's heartbeats were held up for {} ms", gap / Timing.MILLI);
      peers.values().forEach(peer -> peer.excuse(gap, now));
    }
    if (now - beatNanos >= Timing.HEARTBEAT - Timing.TICK.toNanos() / 2) {
      List<Neighbour> current = wanted.stream().map(peers::get).toList();
      late = patience.review(current, lateFurtherOff(current));
      if (gap <= Timing.OWN_STALL && patience.seemsDeaf(current)) {
        excuseDeafness(current, now);
      }
      beatNanos = now;
      peers.entrySet().removeIf(each -> forgettable(each.getKey(), each.getValue(), now));
      peers.values().forEach(peer -> peer.answeredEarly = false);

      beatAll();
    }
  }

  /**
   * The network thread can be held up while this loop runs on, which is a stall all the same. It
   * does not excuse a peer that fell silent well before the rest.
   */
  private void excuseDeafness(List<Neighbour> current, long now) {
    long shortest =
        current.stream()
            .filter(Neighbour::hasAnswered)
            .mapToLong(peer -> now - peer.answeredNanos)
            .min()
            .orElse(0);
    current.stream()
        .filter(peer -> now - peer.answeredNanos < shortest + Timing.SILENCE)
        .forEach(peer -> peer.excuse(now - beatNanos, now));
  }

  /** Six neighbours are too few to tell a slow cluster from a lost machine or two. */
  private List<ServerInfo> lateFurtherOff(List<Neighbour> current) {
    return current.stream()
        .filter(peer -> !patience.hasMissedABeat(peer))
        .flatMap(peer -> peer.findsLate.stream())
        .filter(id -> id != self.server() && id < servers.size())
        .filter(id -> current.stream().noneMatch(peer -> peer.server.id() == id))
        .map(servers::get)
        .toList();
  }

  private boolean forgettable(Replica replica, Neighbour peer, long now) {
    return !wanted.contains(replica)
        && LeaseEnd.longBefore(now).nanos() - peer.promised.nanos() > 0;
  }

  public void beatAll() {
    peers.forEach(this::beat);
  }

  /** Tells everyone that this server answers nothing any more, which must already be so. */
  public void stop() {
    health = Health.STOPPED;
    beatAll();
  }

  private void beat(Replica replica, Neighbour peer) {
    long now = clock.nowNanos();
    boolean shares = wanted.contains(replica);
    var request = new LeaseRequest(now, Timing.PAIR_LEASE + patience.extraNanos(peer));
    LeaseRequest grant = shares ? peer.grant() : null;
    boolean lacks = shares && peer.held.nanos() - now <= 0;
    network.send(
        peer.server.address(),
        new Heartbeat(
            self,
            replica.bootId(),
            mapVersion,
            request,
            grant,
            lacks,
            health,
            headroom.offer(),
            space.get(),
            stuck,
            exitWatch == null ? null : exitWatch.secret(),
            late,
            idle.percent(now),
            memory));
  }

  /** Takes a heartbeat, which may have waited here since that time. */
  public void receive(Heartbeat beat, long arrivedNanos) {
    Neighbour peer = peers.get(beat.from());
    if (peer == null || beat.toBoot() != self.bootId() || peer.health == Health.STOPPED) {
      return;
    }
    peer.heard(beat, arrivedNanos, clock.nowNanos());
    LeaseRequest granted = beat.granted();
    if (granted != null) {
      long shared = patience.sharedNanos();
      patience.late(peer, peer.granted(granted, beat.mapVersion(), shared, clock.nowNanos()));
      peer.useGrants(mapVersion);
    }
    // A new pair of neighbours need not wait two rounds for their first leases.
    if (beat.wantsAnswer() && !peer.answeredEarly) {
      peer.answeredEarly = true;
      beat(beat.from(), peer);
    }
  }

  /** A connection that breaks after a silence may only have timed out, and so says nothing. */
  public void unreachable(Address address) {
    for (Neighbour peer : peers.values()) {
      if (peer.server.address().equals(address) && peer.hasAnswered()) {
        peer.hungUp |= clock.nowNanos() - peer.answeredNanos < Timing.SILENCE;
      }
    }
  }

  /**
   * Until when this server may answer for a group: while it has fresh leases from a majority of the
   * in-sync set, counting itself, and at least extended ones from all its peers.
   */
  public long answerUntilNanos(List<Replica> inSync, List<Replica> peers) {
    long now = clock.nowNanos();
    long[] left = new long[inSync.size()];
    Arrays.setAll(left, i -> freshFor(inSync.get(i), inSync.size(), now));
    Arrays.sort(left);
    long shortest = left[(left.length - 1) / 2];
    for (Replica peer : peers) {
      shortest = Math.min(shortest, held(peer).nanos() - now + Timing.EXTENSION);
    }
    return now + shortest;
  }

  private long freshFor(Replica grantor, int setSize, long now) {
    if (grantor.equals(self)) {
      return Timing.LEASE + Timing.EXTENSION;
    }
    return (setSize == 2 ? held(grantor).pairNanos() : held(grantor).nanos()) - now;
  }

  private LeaseEnd held(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer == null ? LeaseEnd.longBefore(clock.nowNanos()) : peer.held;
  }

  /** Whether messages get through both ways, with a fresh lease to show for it. */
  public boolean inTouch(Replica replica) {
    long spent = Timing.LEASE - (held(replica).nanos() - clock.nowNanos());
    return spent < Timing.SILENCE / 2 && health(replica) == Health.WELL;
  }

  /** When the peer's lease from this server ends, as things stand. */
  LeaseEnd promised(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer == null ? LeaseEnd.longBefore(clock.nowNanos()) : peer.promised;
  }

  /** Whether the peer has said that it acts on that map version, or on none any more. */
  boolean knows(Replica replica, long version) {
    Neighbour peer = peers.get(replica);
    return peer != null && (peer.mapVersion >= version || peer.health == Health.STOPPED);
  }

  /**
   * How long the peer has left this server unanswered, less this server's own stalls or its
   * patience, whichever is more. They are not added up, so that a server which stalls again and
   * again still evicts a dead peer before the lease from it ends.
   *
   * @param paired whether the two are a set by themselves, where patience must fit in the lease
   */
  public long silenceNanos(Replica replica, boolean paired) {
    Neighbour peer = peers.get(replica);
    long now = clock.nowNanos();
    if (peer == null || now - tickedNanos > Timing.OWN_STALL) {
      return 0;
    }
    long patient = peer.hungUp ? 0 : patience.extraNanos(peer);
    if (paired) {
      patient = Math.min(patient, peer.held.pairNanos() - peer.answeredNanos - Timing.PAIR_LEASE);
    }
    return now - peer.answeredNanos - Math.max(peer.excusedNanos, patient);
  }

  /** A time that the peer's own clock has passed by now, if one is known. */
  public @Nullable Long clockHasPassed(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer == null ? null : peer.clockHasPassed(clock.nowNanos());
  }

  /** Notes the time on a message that has just come, and gives {@link #clockHasPassed}. */
  public long readClock(Replica replica, long nanos) {
    Neighbour peer = peers.get(replica);
    if (peer != null) {
      peer.readClock(nanos, clock.nowNanos());
    }
    return Objects.requireNonNullElse(clockHasPassed(replica), nanos);
  }

  /** How many neighbours have answered one of the last few heartbeats. */
  public int heard() {
    long now = clock.nowNanos();
    return (int)
        wanted.stream()
            .map(peers::get)
            .filter(peer -> peer.hasAnswered() && now - peer.answeredNanos <= 4 * Timing.HEARTBEAT)
            .count();
  }

  /** How much longer than usual that peer may take, because things have been slow. */
  public long patienceNanos(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer == null ? 0 : patience.extraNanos(peer);
  }

  /** By how much the peer is more patient than this server, if at all. */
  public long greaterPatienceNanos(Replica replica) {
    Neighbour peer = peers.get(replica);
    return peer == null
        ? 0
        : Math.max(0, peer.patienceNanos(clock.nowNanos()) - patience.extraNanos(peer));
  }

  public Health health(Replica replica) {
    Neighbour peer = peers.get(replica);
    return replica.equals(self) ? health : peer == null ? Health.WELL : peer.health;
  }

  /** The room on this server's disk, or on a peer's as it last reported it. */
  public DiskSpace.Level space(Replica replica) {
    Neighbour peer = peers.get(replica);
    return replica.equals(self) ? space.get() : peer == null ? DiskSpace.Level.AMPLE : peer.space;
  }

  /** Notes the room for this server's search indexes. */
  public void setMemory(DiskSpace.Level level) {
    memory = level;
  }

  /** The room for this server's search indexes, or for a peer's as it last reported it. */
  public DiskSpace.Level memory(Replica replica) {
    Neighbour peer = peers.get(replica);
    return replica.equals(self) ? memory : peer == null ? DiskSpace.Level.AMPLE : peer.memory;
  }

  /** How idle this server's machine has lately been, or a peer's as it last reported, if known. */
  public @Nullable Integer idlePercent(Replica replica) {
    if (replica.equals(self)) {
      return idle.percent(clock.nowNanos());
    }
    Neighbour peer = peers.get(replica);
    return peer == null ? null : peer.idlePercent;
  }

  /** The least headroom here and at those peers, as they last reported it. */
  public float leastHeadroom(List<Replica> replicas) {
    float least = headroom.offer();
    for (Replica replica : replicas) {
      Neighbour peer = peers.get(replica);
      least = peer == null ? least : Math.min(least, peer.headroom);
    }
    return least;
  }

  /** Whether every neighbour is answering as usual. */
  public boolean allWell() {
    for (Replica replica : wanted) {
      if (!inTouch(replica)) {
        return false;
      }
    }
    return true;
  }
}
