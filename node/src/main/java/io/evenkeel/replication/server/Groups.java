package io.evenkeel.replication.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.AskReadyToSplit;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.catchup.CopyBudget;
import io.evenkeel.replication.catchup.Recovery;
import io.evenkeel.replication.catchup.Unpooled;
import io.evenkeel.replication.log.Leader;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Resignation;
import io.evenkeel.replication.member.StallWatch;
import io.evenkeel.store.KeptMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, updates and drops this server's members as the map changes. */
final class Groups {
  private static final Logger LOG = LoggerFactory.getLogger(Groups.class);

  /** While all is well, a group with nothing under way is looked at this seldom. */
  private static final long QUIET_ROUND = Timing.SECOND;

  private final Host host;
  private final CopyBudget copies;
  private final Unpooled unpooled;
  private final KeptMap kept;

  // These two have the same keys, and any thread may read them.
  private final Map<Integer, Roles> roles = new ConcurrentHashMap<>();
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();

  /** Groups that an earlier run left on the disk, and that this one has not opened. */
  private final Set<Integer> unopened = new TreeSet<>();

  private final StallWatch indexWatch;
  private ClusterMap keptMap = ClusterMap.EMPTY;

  /** Keeps a disk counted as stuck after the groups that noticed it have gone. */
  private CompletableFuture<Void> diskRecovered = CompletableFuture.completedFuture(null);

  private long roundNanos;
  private long renewedNanos;
  private boolean mapChanged;

  Groups(Host host) {
    this.host = host;
    copies = new CopyBudget(host.loop, host.parts.limits().copyBytesPerSecond());
    unpooled = new Unpooled(host);
    kept = new KeptMap(host.store);
    indexWatch = new StallWatch(host.loop, Timing.INDEX_STALL);
    roundNanos = host.now();
    renewedNanos = roundNanos;
    Resignation.serve(host, members);
    host.parts.calls().serve(Probe.Remind.class, host.loop, ask -> completedFuture(remind(ask)));
  }

  /** A view, by group, that follows every change. */
  Map<Integer, Member> members() {
    return Collections.unmodifiableMap(members);
  }

  long copiedPieces() {
    return roles.values().stream().mapToLong(Roles::copiedPieces).sum();
  }

  /** Null unless this server leads the group. Any thread may ask. */
  @Nullable Leader leader(int group) {
    Roles held = roles.get(group);
    return held == null ? null : held.leader();
  }

  /** Of the groups that this server leads, by group. */
  Map<Integer, Leader> leaders() {
    Map<Integer, Leader> leaders = new HashMap<>();
    roles.forEach((group, held) -> leaders.compute(group, (_, _) -> held.leader()));
    return leaders;
  }

  void receive(GroupMessage message) {
    host.loop.requireInLoop();
    Roles held = roles.get(message.group());
    if (held != null) {
      held.receive(message);
    } else if (message instanceof LogReport report
        && report.group() < host.map.groups().size()
        && !awaitsSplit(report.group())) {
      Recovery.reportNothing(host, unpooled, report);
    }
  }

  void adopt(ClusterMap map) {
    host.loop.requireInLoop();
    ClusterMap earlier = host.map;
    if (map.version() <= earlier.version()) {
      return;
    }
    if (earlier.version() == 0) {
      unopened.addAll(host.store.groups());
    }
    host.map = map;
    host.store.followFeatureLevel(map.featureLevel());
    mapChanged = true;
    List<Group> changed = map.groupsChangedSince(earlier);
    if (map.laidOut() && !isGone() && concernsThisServer(earlier, map, changed)) {
      keptMap = map;
      kept.write(host.name(host.self.server()), map);
    }
    if (!map.indexes().equals(earlier.indexes())) {
      leaders().values().forEach(Leader::definitionsChanged);
    }
    for (Group group : changed) {
      if (!members.containsKey(group.id())
          && (unopened.contains(group.id()) || group.involves(host.self.server()))
          && !awaitsSplit(group.id())) {
        open(onAdvance -> new Member(host, group, unopened.contains(group.id()), onAdvance));
      }
    }
    follow(map);
  }

  private void open(Function<Runnable, Member> opening) {
    var opened = new Roles(host, copies, unpooled, opening, this::openHalves);
    unopened.remove(opened.member.id);
    roles.put(opened.member.id, opened);
    members.put(opened.member.id, opened.member);
  }

  /** Whether a copy here has the group's listings, and has yet to split them off. */
  private boolean awaitsSplit(int group) {
    return members.values().stream().anyMatch(each -> each.ranges().ancestorOf(group) == each.id);
  }

  /** Says whether that is settled, which takes a map with the commits' epochs. */
  private boolean remind(Probe.Remind reminder) {
    if (reminder.bootId() != host.self.bootId()) {
      return true;
    }
    boolean settled = true;
    for (LogPosition commit : reminder.commits()) {
      Roles held = roles.get(commit.group());
      if (held != null) {
        held.remind(commit);
        settled &= commit.entryEpoch() <= held.member.group().epoch();
      }
    }
    return settled;
  }

  boolean isReadyToSplit(AskReadyToSplit ask) {
    Roles held = ask.toBoot() == host.self.bootId() ? roles.get(ask.group()) : null;
    return held != null && held.isReadyToSplit();
  }

  /**
   * A copy that no commit or lease needs has promised nothing, so its halves open as at a start.
   */
  private void openHalves(Roles split) {
    Member whole = split.member;
    int child = whole.ranges().childOf(whole.id, whole.depth());
    LOG.info("Group {} has given the upper half of its listings to group {}", whole.id, child);
    boolean needed = whole.group().inSync().contains(host.self) || whole.pledge() != null;
    if (needed) {
      host.parts.listener().split(whole.id, whole.depth(), child);
    }
    for (int id : List.of(child, whole.id)) {
      open(
          onAdvance ->
              needed
                  ? new Member(whole, id, onAdvance)
                  : new Member(host, host.map.group(id), true, onAdvance));
    }
    split.close();
    mapChanged = true;
    follow(host.map);
  }

  private void follow(ClusterMap map) {
    host.reentry.adopt(members.keySet());
    boolean removed = false;
    for (Roles each : roles.values()) {
      Member member = each.member;
      boolean wasInSync = member.standing() != null;
      each.adopt(map.group(member.id));
      removed |= wasInSync && member.standing() == null;
    }
    host.neighbours.adopt(map, neighbours(map));
    if (removed) {
      host.neighbours.beatAll();
    }
    roles.values().forEach(Roles::advance);
  }

  /** Whether what is written from here on could be lost or misread under the earlier map. */
  private boolean concernsThisServer(ClusterMap earlier, ClusterMap map, List<Group> changed) {
    return !earlier.laidOut()
        || !map.withoutLayout().equals(earlier.withoutLayout())
        || changed.stream()
            .anyMatch(each -> members.containsKey(each.id()) || each.involves(host.self.server()));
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
    host.loop.requireInLoop();
    boolean diskStuck = false;
    boolean holding = false;
    for (Roles each : roles.values()) {
      diskStuck |= each.diskStuck();
      holding |= each.member.releases().awaitsIndex(each.member.log().applied());
    }
    if (diskStuck && diskRecovered.isDone()) {
      diskRecovered = host.store.sync();
    }
    diskStuck |= !diskRecovered.isDone();
    // A slow index only slows writes. One that has stopped takes the server out.
    boolean indexStuck = indexWatch.stalled(holding, host.indexWaits.steps());
    host.neighbours.ailing(diskStuck || indexStuck);
    host.neighbours.setMemory(host.index.memory());
    long now = host.now();
    boolean troubled = mapChanged || !host.neighbours.allWell();
    boolean round = troubled || now - roundNanos >= QUIET_ROUND;
    boolean renew = now - renewedNanos >= Timing.HEARTBEAT;
    roundNanos = round ? now : roundNanos;
    renewedNanos = renew ? now : renewedNanos;
    mapChanged = false;
    boolean quiet = !troubled;
    for (Roles each : roles.values()) {
      if (each.busy()) {
        quiet = false;
      } else if (!round) {
        if (renew) {
          each.renew();
        }
        continue;
      }
      each.tick();
      if (!wasLostWith(each.member) && each.mayDiscard()) {
        discard(each);
      }
    }
    return quiet;
  }

  /** Such a server's kept map stays as it is, and so goes on showing what it held. */
  private boolean isGone() {
    return host.map.server(host.self.server()).state() == ServerInfo.State.GONE;
  }

  /** The group's log may since have grown longer than this copy's without having its writes. */
  private boolean wasLostWith(Member member) {
    return isGone()
        && (!keptMap.laidOut()
            || keptMap
                .group(keptMap.ranges().ancestorOf(member.id))
                .holders()
                .contains(host.self.server()));
  }

  private void discard(Roles held) {
    Member member = held.member;
    LOG.info("Deleting group {}, which other servers hold now", member.id);
    members.remove(member.id);
    roles.remove(member.id);
    held.close();
    host.store.drop(member.id, () -> host.loop.execute(member::opened));
  }

  void close() {
    host.loop.requireInLoop();
    roles.values().forEach(Roles::close);
    roles.clear();
    members.clear();
  }
}
