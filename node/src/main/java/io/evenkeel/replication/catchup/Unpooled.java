package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.member.Host;
import io.evenkeel.store.Flaw;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The holders that have reported a flawed copy of a group that is down. An operator declares such a
 * server lost to let that group go on, though it still has its disk. So any of its groups, sound
 * ones too, waits for it to start again unless this server has pooled its copy. If it never will,
 * the operator says so by restarting this server.
 *
 * <p>The operator's steps restart this server too. So a flawed copy on its own disk, of a group
 * that is still down, stands in for the reports that it had heard.
 */
public final class Unpooled {
  private static final Logger LOG = LoggerFactory.getLogger(Unpooled.class);

  private record Copy(int group, int server) {}

  private final Host host;
  private final Set<Copy> flawed = new HashSet<>();
  private final Set<Copy> presumed = new HashSet<>();
  private final Set<Copy> pooled = new HashSet<>();
  private final Map<Integer, Long> gaveUpInEpoch = new HashMap<>();
  private final Map<Integer, List<String>> warnedOf = new HashMap<>();

  public Unpooled(Host host) {
    this.host = host;
  }

  void heard(Group group, LogReport report) {
    host.loop.requireInLoop();
    int server = report.from().server();
    if (report.flaw() != Flaw.NONE && group.holders().contains(server)) {
      flawed.add(new Copy(group.id(), server));
    }
  }

  /** This run has opened a flawed copy of a group that is down. */
  void opened(Group group) {
    host.loop.requireInLoop();
    group.holders().forEach(server -> presumed.add(new Copy(group.id(), server)));
  }

  void pooled(Collection<LogReport> sources) {
    host.loop.requireInLoop();
    sources.forEach(each -> pooled.add(new Copy(each.group(), each.from().server())));
  }

  void givingUp(Group group) {
    host.loop.requireInLoop();
    gaveUpInEpoch.put(group.id(), group.epoch());
  }

  /** Whether this run has made its copy from the pool, since the group went down. */
  boolean gaveUpHere(Group group) {
    return gaveUpInEpoch.getOrDefault(group.id(), -1L) == group.epoch();
  }

  /** The group is running. A holder that is away may still have the last copy of another. */
  void clear(Group group) {
    host.loop.requireInLoop();
    for (Set<Copy> copies : List.of(flawed, presumed)) {
      copies.removeIf(each -> each.group == group.id() && !isAway(each.server));
    }
    pooled.removeIf(each -> each.group == group.id());
  }

  /** Whether all the group's holders are lost, and it must wait for one even so. */
  boolean holdsUp(Group group) {
    host.loop.requireInLoop();
    List<String> away =
        Stream.concat(group.holders().stream(), group.inSyncServers().stream())
            .distinct()
            .filter(server -> host.map.holdersLeft(group).isEmpty() && isAway(server))
            .filter(server -> isExpected(server, group))
            .filter(server -> !pooled.contains(new Copy(group.id(), server)))
            .map(host::name)
            .toList();
    if (away.isEmpty()) {
      warnedOf.remove(group.id());
    } else if (!away.equals(warnedOf.put(group.id(), away))) {
      LOG.error(
          "Group {} waits for {}, declared lost before its copy was read. Start it again on the"
              + " same disk, or restart this server to go on without that copy",
          group.id(),
          away);
    }
    return !away.isEmpty();
  }

  /**
   * A presumption may name a holder that is dead, and a restart does not end it while its own group
   * is down. So it holds up only other groups, which ran on that server alone.
   */
  private boolean isExpected(int server, Group group) {
    return flawed.stream().anyMatch(each -> each.server == server)
        || (group.inSyncServers().equals(List.of(server))
            && presumed.stream().noneMatch(each -> each.group == group.id())
            && presumed.stream().anyMatch(each -> each.server == server));
  }

  /** Whether it was declared lost, and no server of its name has joined since. */
  private boolean isAway(int server) {
    return requireNonNull(host.map.serverNamed(host.name(server))).state() == ServerInfo.State.GONE;
  }
}
