package io.evenkeel.replication;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Health;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An in-sync member's watch on its peers. Any member may propose; the first proposal wins. */
final class Evictions {
  private final Member member;
  private final Host host;

  Evictions(Member member) {
    this.member = member;
    host = member.host;
  }

  /** Proposes a set without the peers that have failed, and says whether any have. */
  boolean tick() {
    List<Replica> peers = member.peers();
    if (peers.stream().noneMatch(peer -> failed(peer, Timing.SILENCE))) {
      return false;
    }
    // Peers that fell silent together pass the limit a heartbeat apart, and leave together.
    Group group = member.group();
    List<Replica> kept = without(peer -> failed(peer, Timing.SILENCE - 2 * Timing.HEARTBEAT));
    if (kept.size() * 2 <= group.inSync().size()) {
      long limit = Timing.MINORITY_SILENCE + (host.neighbours.mostlySilent() ? Timing.SECOND : 0);
      if (peers.stream().noneMatch(peer -> failed(peer, limit))) {
        return true;
      }
    }
    List<String> names =
        peers.stream().filter(p -> !kept.contains(p)).map(p -> host.name(p.server())).toList();
    member.proposer.change(group, leaderOf(group, kept), kept, false, "evicting " + names);
    return true;
  }

  private List<Replica> without(Predicate<Replica> removed) {
    return member.group().inSync().stream()
        .filter(replica -> replica.equals(host.self) || !removed.test(replica))
        .toList();
  }

  private boolean failed(Replica peer, long silenceNanos) {
    return host.ended(peer)
        || host.neighbours.health(peer) == Health.STOPPED
        || host.neighbours.silenceNanos(peer) > silenceNanos
        || holdsUpWrites(peer);
  }

  /** A stuck peer is evicted by a server that is well, if writes can go on without it. */
  private boolean holdsUpWrites(Replica peer) {
    Leader leader = member.leader();
    boolean stuck =
        host.neighbours.health(peer) == Health.AILING || (leader != null && leader.waitsFor(peer));
    return stuck
        && host.neighbours.health(host.self) == Health.WELL
        && without(each -> each.equals(peer) || host.neighbours.health(each) != Health.WELL).size()
            >= 2;
  }

  /** The leader stays if it can. Every survivor would choose the same new one. */
  static int leaderOf(Group group, List<Replica> inSync) {
    List<Integer> servers = inSync.stream().map(Replica::server).toList();
    return Stream.concat(Stream.of(group.leader()), group.members().stream())
        .filter(servers::contains)
        .findFirst()
        .orElse(servers.getFirst());
  }
}
