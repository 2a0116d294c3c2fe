package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, updates and drops this server's members as the map changes. */
final class Groups {
  private static final Logger LOG = LoggerFactory.getLogger(Groups.class);

  /** A map can be old just after a start, so data that it disowns is kept this long. */
  private static final long DISCARD_DELAY = 30 * Timing.SECOND;

  /** While all is well, a group with nothing under way is looked at this seldom. */
  private static final long QUIET_ROUND = Timing.SECOND;

  private final Host host;
  private final Map<Integer, Member> members;

  /** Groups that an earlier run left on the disk, and that this one has not opened. */
  private final Set<Integer> unopened = new TreeSet<>();

  private final Map<Integer, Long> unwantedSince = new HashMap<>();
  private final StallWatch indexWatch;
  private long roundNanos;
  private long renewedNanos;
  private boolean mapChanged;

  Groups(Host host, Map<Integer, Member> members) {
    this.host = host;
    this.members = members;
    indexWatch = new StallWatch(host.loop, Timing.INDEX_STALL);
    roundNanos = host.now();
    renewedNanos = roundNanos;
  }

  void adopt(ClusterMap map) {
    ClusterMap earlier = host.map;
    if (map.version() <= earlier.version()) {
      return;
    }
    if (earlier.version() == 0) {
      unopened.addAll(host.store.groups());
    }
    host.map = map;
    mapChanged = true;
    for (Group group : map.groupsChangedSince(earlier)) {
      boolean stored = unopened.remove(group.id());
      if (!members.containsKey(group.id()) && (stored || group.involves(host.self.server()))) {
        members.put(group.id(), new Member(host, group, stored));
      }
    }
    boolean removed = false;
    for (Member member : members.values()) {
      boolean wasInSync = member.standing() != null;
      member.adopt(map.group(member.id));
      removed |= wasInSync && member.standing() == null;
    }
    host.neighbours.adopt(map, neighbours(map));
    if (removed) {
      host.neighbours.beatAll();
    }
    members.values().forEach(Member::advanced);
  }

  private Set<Replica> neighbours(ClusterMap map) {
    var found = new LinkedHashSet<Replica>();
    int self = host.self.server();
    for (Member member : members.values()) {
      Group group = member.group();
      if (group.members().contains(self) || member.inSync() || member.pledge() != null) {
        found.addAll(member.peers());
        group.members().forEach(server -> found.add(map.server(server).replica()));
      }
    }
    found.removeIf(replica -> replica.server() == self);
    return found;
  }

  /** Says whether all is well, with nothing under way. */
  boolean tick() {
    boolean diskStuck = false;
    boolean holding = false;
    for (Member member : members.values()) {
      diskStuck |= member.diskStuck();
      holding |= member.releases().released() < member.log().applied();
    }
    // A slow index only slows writes. One that has stopped altogether takes the server out.
    boolean indexStuck = indexWatch.stalled(holding, host.indexWaits.steps());
    host.neighbours.ailing(diskStuck || indexStuck);
    long now = host.now();
    boolean troubled = mapChanged || !host.neighbours.allWell();
    boolean round = troubled || now - roundNanos >= QUIET_ROUND;
    boolean renew = now - renewedNanos >= Timing.HEARTBEAT;
    roundNanos = round ? now : roundNanos;
    renewedNanos = renew ? now : renewedNanos;
    mapChanged = false;
    boolean quiet = !troubled;
    for (Member member : members.values()) {
      if (member.busy()) {
        quiet = false;
      } else if (!round) {
        if (renew) {
          member.renew();
        }
        continue;
      }
      member.tick();
      if (!unwanted(member)) {
        unwantedSince.remove(member.id);
      } else if (host.now() - unwantedSince.computeIfAbsent(member.id, _ -> host.now())
          > DISCARD_DELAY) {
        discard(member);
      }
    }
    return quiet;
  }

  /** Even an old copy is kept until the group has all of its members again. */
  private boolean unwanted(Member member) {
    Group group = member.group();
    return !group.involves(host.self.server())
        && group.epoch() >= member.log().last().epoch()
        && group.inSyncServers().containsAll(group.members());
  }

  private void discard(Member member) {
    LOG.info("Deleting group {}, which other servers hold now", member.id);
    members.remove(member.id);
    unwantedSince.remove(member.id);
    member.close();
    host.store.drop(member.id, () -> host.loop.execute(member::opened));
  }

  void close() {
    members.values().forEach(Member::close);
    members.clear();
  }
}
