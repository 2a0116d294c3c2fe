package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.StoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An in-sync member's watch on its peers. Any member may propose; the first proposal wins. */
public final class Evictions {
  private final Member member;
  private final Host host;
  private final Predicate<Replica> takesNoEntries;

  /** The test says whether this member leads, and has long waited for a peer to take entries. */
  public Evictions(Member member, Predicate<Replica> takesNoEntries) {
    this.takesNoEntries = takesNoEntries;
    this.member = member;
    host = member.host;
  }

  /** Proposes a set without the peers that have failed, and says whether any have. */
  public boolean tick() {
    List<Replica> peers = member.peers();
    if (faults(peers, Timing.SILENCE).isEmpty()) {
      return false;
    }
    // Peers that fell silent together pass the limit a heartbeat apart, and leave together.
    Map<Replica, String> faults = faults(peers, Timing.SILENCE - 2 * Timing.HEARTBEAT);
    Group group = member.group();
    List<Replica> kept = without(faults::containsKey);

    if (kept.size() * 2 > group.inSync().size()
        || !faults(peers, minoritySilenceNanos(peers)).isEmpty()) {
      String why = "evicting " + String.join(" and ", faults.values());
      member.proposer.change(group, leaderOf(group, kept), kept, why);
    }
    return true;
  }

  /** Proposes a set without this member, whose copy is wrong. */
  public void leave() {
    Group group = member.group();
    if (others().isEmpty()) {
      // A set cannot be empty. Ending the run makes the group recover from its other holders.
      String why = "its copy of group " + group.id() + " is wrong";
      throw member.log().flaw() == Flaw.NONE
          ? host.store.condemn(why)
          : new StoreException(why, null);
    }
    stepOut("leaving, to be copied");
  }

  /** Whether writes could go on without this member. */
  public boolean mayStepOut() {
    List<Replica> others = others();
    return others.size() >= 2 && others.stream().allMatch(host.neighbours::inTouch);
  }

  /** Proposes a set without this member. */
  public void stepOut(String why) {
    Group group = member.group();
    member.proposer.change(group, leaderOf(group, others()), others(), why);
  }

  private List<Replica> others() {
    return member.group().inSync().stream()
        .filter(each -> !each.equals(host.self) && !host.ended(each))
        .toList();
  }

  /**
   * The others may be a majority that is alive, or the better connected of a pair. They must get
   * there first however patient they are.
   */
  private long minoritySilenceNanos(List<Replica> peers) {
    if (peers.size() == 1) {
      return Timing.MINORITY_SILENCE
          + (host.rivals.isOutdoneBy(peers.getFirst()) ? Timing.DEFERENCE : 0);
    }
    long headStart =
        peers.stream().mapToLong(host.neighbours::greaterPatienceNanos).min().orElse(0);
    return Timing.MINORITY_SILENCE + headStart;
  }

  private List<Replica> without(Predicate<Replica> removed) {
    return member.group().inSync().stream()
        .filter(replica -> replica.equals(host.self) || !removed.test(replica))
        .toList();
  }

  private Map<Replica, String> faults(List<Replica> peers, long silenceNanos) {
    var faults = new LinkedHashMap<Replica, String>();
    for (Replica peer : peers) {
      String fault = fault(peer, silenceNanos);
      if (fault != null) {
        faults.put(peer, host.name(peer.server()) + " (" + fault + ")");
      }
    }
    return faults;
  }

  private @Nullable String fault(Replica peer, long silenceNanos) {
    Health health = host.neighbours.health(peer);

    if (host.ended(peer) || health == Health.STOPPED) {
      return "it has stopped";
    } else if (host.neighbours.silenceNanos(peer, member.group().inSync().size() == 2)
        > silenceNanos) {
      return "it does not answer";
    } else if (health == Health.AILING && (canSpare(peer) || failsWrites(peer))) {
      return "its disk or index is stuck";
    } else if (takesNoEntries.test(peer) && canSpare(peer)) {
      return "it takes no entries";
    } else if (FullDisks.leavesOut(member, peer) && !host.store.space().isFull()) {
      return "its disk is full";
    }
    return null;
  }

  /** Once writes time out behind a peer, keeping it saves none, and bars its replacement. */
  private boolean failsWrites(Replica peer) {
    return isWell() && host.neighbours.stuckNanos(peer) > Timing.WRITE_DEADLINE - Timing.STALL;
  }

  private boolean isWell() {
    return host.neighbours.health(host.self) == Health.WELL;
  }

  /** Whether this server is well, and writes can go on without that peer. */
  private boolean canSpare(Replica peer) {
    return isWell()
        && without(each -> each.equals(peer) || host.neighbours.health(each) != Health.WELL).size()
            >= 2;
  }

  /** The leader stays if it can. Every survivor would choose the same new one. */
  public static int leaderOf(Group group, List<Replica> inSync) {
    List<Integer> servers = inSync.stream().map(Replica::server).toList();
    return Stream.concat(Stream.of(group.leader()), group.members().stream())
        .filter(servers::contains)
        .findFirst()
        .orElse(servers.getFirst());
  }
}
