package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.LogPoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a group in which no in-sync replica is still running. Any one disk may be old or empty,
 * so it waits to hear from every holder. The best log then forms a set of one, which the others
 * join as usual.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long REPORT_LIFE = 2 * Timing.SECOND;

  /** How long a log that is as good as the best waits for each member that comes before it. */
  private static final long TURN = 700 * Timing.MILLI;

  private record Heard(LogReport report, long nanos) {}

  private final Member member;
  private final Host host;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final long startedNanos;
  private long reportedNanos;
  private long ineligibleNanos;
  private long warnedEpoch;

  // The last epoch whose in-sync runs were all seen to have ended, and when.
  private long endedEpoch;
  private long endedNanos;

  public Recovery(Member member) {
    this.member = member;
    host = member.host;
    startedNanos = host.now();
    ineligibleNanos = host.now();
    reportedNanos = host.now() - Timing.HEARTBEAT;
  }

  public void receive(LogReport report) {
    if (report.from().server() < host.map.servers().size() && !host.ended(report.from())) {
      heard.put(report.from().server(), new Heard(report, host.now()));
    }
  }

  public void tick() {
    Group group = member.group();
    if (host.ended(host.self)
        || !group.involves(host.self.server())
        || !group.inSync().stream().allMatch(host::ended)) {
      heard.clear();
      ineligibleNanos = host.now();
      return;
    }
    if (endedEpoch != group.epoch()) {
      endedEpoch = group.epoch();
      endedNanos = host.now();
    }
    report(group);
    heard.values().removeIf(each -> outdated(each, group));
    if (!mayLead(group)) {
      ineligibleNanos = host.now();
    } else if (host.now() - ineligibleNanos >= TURN * turn(group)) {

      if (!removalsTookEffect(group)) {
        // Whoever still answers needs a lease from every holder, so from this one's earlier run.
        boolean holder = group.holders().contains(host.self.server());
        member.fence.outwaitLeasesFrom(holder ? startedNanos : endedNanos);
      }
      String why = "recovering from the log here, which ends at " + member.log().last().position();
      member.proposer.change(group, host.self.server(), List.of(host.self), true, why);
    }
  }

  private void report(Group group) {
    GroupLog log = member.log();
    var report =
        new LogReport(
            group.id(), group.epoch(), host.self, log.last(), log.state().applied().epoch());
    receive(report);
    if (host.now() - reportedNanos >= Timing.HEARTBEAT) {
      reportedNanos = host.now();
      Stream.concat(awaited(group).stream(), group.members().stream())
          .distinct()
          .filter(server -> server != host.self.server())
          .forEach(server -> host.send(server, report));
    }
  }

  /**
   * Whether the holders' set is known to have committed. If not, it may have been waiting out the
   * lease of a removed member, and that promise was forgotten with the runs that made it.
   */
  private boolean removalsTookEffect(Group group) {
    if (present(group.holders().stream()).size() < group.holders().size()) {
      return false; // A holder that was declared lost is not asked, and may be running.
    }
    return group.holdersEpoch() == 1
        || heard.values().stream()
            .anyMatch(each -> each.report.appliedEpoch() >= group.holdersEpoch());
  }

  private boolean outdated(Heard each, Group group) {
    return each.report.epoch() != group.epoch()
        || host.ended(each.report.from())
        || host.now() - each.nanos > REPORT_LIFE;
  }

  /**
   * Whether the map would let the server into the set. One that it would not is no holder, so its
   * log has nothing acknowledged that the holders lack.
   */
  private static boolean mayEnter(Group group, int server) {
    return group.members().contains(server) || group.holders().contains(server);
  }

  /** The servers of the last set that could acknowledge writes, and of any later one. */
  private List<Integer> awaited(Group group) {
    return present(Stream.concat(group.holders().stream(), group.inSyncServers().stream()));
  }

  private List<Integer> present(Stream<Integer> servers) {
    return servers
        .distinct()
        .filter(server -> host.map.server(server).state() != ServerInfo.State.GONE)
        .toList();
  }

  private boolean mayLead(Group group) {
    List<Integer> awaited = awaited(group);
    List<Integer> needed = awaited.isEmpty() ? present(group.members().stream()) : awaited;
    LogPoint own = member.log().last();
    return heard.keySet().containsAll(needed)
        && mayEnter(group, host.self.server())
        && heard.values().stream()
            .map(Heard::report)
            .filter(report -> mayEnter(group, report.from().server()))
            .allMatch(report -> report.last().compareTo(own) <= 0)
        && own.epoch() <= group.epoch()
        && !allLost(group, awaited)
        && member.searchable() >= member.log().applied();
  }

  /** Empty disks do not pass for an empty group. Only an operator may give its listings up. */
  private boolean allLost(Group group, List<Integer> awaited) {
    boolean lost =
        !host.map.indexes().isEmpty()
            && !awaited.isEmpty()
            && awaited.stream().allMatch(this::reportsNothing);
    if (lost && warnedEpoch != group.epoch()) {
      warnedEpoch = group.epoch();
      LOG.error(
          "Group {} is down: {} came back without its data. Restore a disk, or declare them lost",
          group.id(),
          awaited.stream().map(host::name).toList());
    }
    return lost;
  }

  private boolean reportsNothing(int server) {
    return requireNonNull(heard.get(server)).report.last().position() == 0;
  }

  /** How many members with an equal log come before this one. */
  private long turn(Group group) {
    return group.members().stream()
        .takeWhile(server -> server != host.self.server())
        .map(heard::get)
        .filter(each -> each != null && each.report.last().equals(member.log().last()))
        .count();
  }
}
