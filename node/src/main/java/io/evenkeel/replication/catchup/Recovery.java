package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Group;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Positions;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.LogPoint;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a group in which no in-sync replica is still running. Any one disk may be old or empty,
 * so it waits to hear from {@linkplain io.evenkeel.map.ClusterMap#awaitedBy every holder}. The best
 * sound log then forms a set of one, which the others join as usual. If no log is sound, those with
 * holes mend each other. Only an operator's word that the holders are lost lets a group go on from
 * a copy that is known to lack something.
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
  private final Mending mending;
  private final Unpooled unpooled;
  private final long startedNanos;
  private long reportedNanos;
  private long ineligibleNanos;
  private long warnedEpoch;
  private long pooledEpoch;

  // The last epoch whose in-sync runs were all seen to have ended, and when.
  private long endedEpoch;
  private long endedNanos;

  public Recovery(Member member, Unpooled unpooled) {
    this.member = member;
    host = member.host;
    mending = new Mending(member);
    this.unpooled = unpooled;
    if (member.log().flaw() != Flaw.NONE && host.map.serving(member.group()).isEmpty()) {
      unpooled.opened(member.group());
    }
    startedNanos = host.now();
    ineligibleNanos = host.now();
    reportedNanos = host.now() - Timing.HEARTBEAT;
  }

  /** Answers for a server that has nothing of the group. */
  public static void reportNothing(Host host, Unpooled unpooled, LogReport asked) {
    if (asked.wantsAnswer() && !unpooled.holdsUp(host.map.group(asked.group()))) {
      LogPoint none = LogPoint.ORIGIN;
      host.send(
          asked.from().server(),
          new LogReport(asked.group(), asked.epoch(), host.self, none, none, Flaw.NONE, false));
    }
  }

  public void receive(LogReport report) {
    host.loop.requireInLoop();
    if (report.from().server() < host.map.servers().size() && !host.ended(report.from())) {
      heard.put(report.from().server(), new Heard(report, host.now()));
      unpooled.heard(member.group(), report);
    }
  }

  public void tick() {
    host.loop.requireInLoop();
    Group group = member.group();
    if (host.ended(host.self)
        || !group.inSync().stream().allMatch(host::ended)
        || !(group.involves(host.self.server()) || mayEnter(group, host.self.server()))) {
      if (!host.map.serving(group).isEmpty()) {
        unpooled.clear(group);
      } else if (member.log().flaw() != Flaw.NONE && !host.ended(host.self)) {
        report(group); // It could be declared lost before the holder that is still awaited.
      }
      heard.clear();
      ineligibleNanos = host.now();
      return;
    }
    if (unpooled.holdsUp(group)) {
      ineligibleNanos = host.now();
      return; // Every other server awaits this one's report, and so waits too.
    }
    if (endedEpoch != group.epoch()) {
      endedEpoch = group.epoch();
      endedNanos = host.now();
    }
    report(group);
    heard.values().removeIf(each -> outdated(each, group));
    boolean heardAll = heard.keySet().containsAll(host.map.awaitedBy(group));
    if (heardAll) {
      mend(group);
    }
    if (!heardAll || !mayLead(group)) {
      ineligibleNanos = host.now();
    } else if (host.now() - ineligibleNanos >= TURN * turn(group)) {

      if (!removalsTookEffect(group)) {
        // Whoever still answers needs a lease from every holder, so from this one's earlier run.
        boolean holder = group.holders().contains(host.self.server());
        member.fence.outwaitLeasesFrom(holder ? startedNanos : endedNanos);
      }
      String why = "recovering from the log here, which ends at " + member.log().last().position();
      member.proposer.recover(group, member.log().owners(), Positions.end(member), why);
    }
  }

  private boolean holdersAreLost(Group group) {
    return host.map.holdersLeft(group).isEmpty();
  }

  private void report(Group group) {
    GroupLog log = member.log();
    boolean toAll = holdersAreLost(group);
    var report =
        new LogReport(
            group.id(),
            group.epoch(),
            host.self,
            log.last(),
            log.state().applied(),
            log.flaw(),
            toAll);
    receive(report);
    if (host.now() - reportedNanos >= (toAll ? REPORT_LIFE / 3 : Timing.HEARTBEAT)) {
      reportedNanos = host.now();
      Stream.of(host.map.awaitedBy(group), group.members(), host.map.returnedHolders(group))
          .flatMap(List::stream)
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
    if (host.map.holdersLeft(group).size() < group.holders().size()) {
      return false; // A holder that was declared lost is not asked, and may be running.
    }
    return group.holdersEpoch() == 1
        || heard.values().stream()
            .anyMatch(each -> each.report.applied().epoch() >= group.holdersEpoch());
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
  private boolean mayEnter(Group group, int server) {
    return group.members().contains(server)
        || group.holders().contains(server)
        || holdersAreLost(group)
        || host.map.returnedHolders(group).contains(server);
  }

  private Stream<LogReport> candidates(Group group) {
    return heard.values().stream()
        .map(Heard::report)
        .filter(report -> mayEnter(group, report.from().server()));
  }

  /** The end of the best sound log. */
  private LogPoint best(Group group) {
    return candidates(group)
        .filter(report -> report.flaw() == Flaw.NONE)
        .map(LogReport::last)
        .max(Comparator.naturalOrder())
        .orElse(LogPoint.ORIGIN);
  }

  private boolean mayLead(Group group) {
    LogPoint own = member.log().last();
    return hasSoundCopy(group)
        && member.log().flaw() == Flaw.NONE
        && mayEnter(group, host.self.server())
        && own.equals(best(group))
        && !mustPool(group)
        && own.epoch() <= group.epoch();
  }

  /**
   * Whether the best sound log will do. Empty disks do not pass for an empty group, and a log is
   * known to be old if it lacks what a flawed one has applied.
   */
  private boolean hasSoundCopy(Group group) {
    LogPoint best = best(group);
    List<Integer> awaited = host.map.awaitedBy(group);
    boolean found =
        (mayGiveUp(group)
                || awaited.stream().anyMatch(this::vouches)
                || host.map.returnedHolders(group).stream().anyMatch(this::vouches))
            && candidates(group).anyMatch(report -> report.flaw() == Flaw.NONE)
            && candidates(group).allMatch(report -> report.applied().compareTo(best) <= 0);
    if (!found && !mayGiveUp(group) && warnedEpoch != group.epoch()) {
      warnedEpoch = group.epoch();
      LOG.error(
          "Group {} is down: {} came back without its data, or with damage. If this lasts, restore"
              + " a disk, or declare them lost",
          group.id(),
          awaited.stream().map(host::name).toList());
    }
    return found;
  }

  private boolean mayGiveUp(Group group) {
    return holdersAreLost(group) || host.map.indexes().isEmpty();
  }

  private boolean vouches(int server) {
    Heard last = heard.get(server);
    return last != null && last.report.flaw() == Flaw.NONE && last.report.last().position() > 0;
  }

  /**
   * Whether this sound copy would win only because the holders are lost, while a flawed one may
   * have writes beyond the point that it reports. A copy that was made from the pool has them.
   */
  private boolean mustPool(Group group) {
    LogReport own = ownReport();
    return holdersAreLost(group)
        && own.flaw() == Flaw.NONE
        && own.last().equals(best(group))
        && !unpooled.gaveUpHere(group)
        && heard.keySet().stream().noneMatch(server -> wasHolder(server, group) && vouches(server))
        && candidates(group)
            .anyMatch(
                each -> each.flaw() == Flaw.UNTRUSTED || each.last().compareTo(own.last()) > 0);
  }

  /** A lost server returns under its name, with a new number. */
  private boolean wasHolder(int server, Group group) {
    return group.holders().stream().map(host::name).anyMatch(host.name(server)::equals);
  }

  private void mend(Group group) {
    if (hasSoundCopy(group)) {
      if (mustPool(group)) {
        mending.fallShortOf(ownReport().last());
      }
      return;
    }
    List<LogReport> others =
        heard.values().stream()
            .map(Heard::report)
            .filter(each -> !each.from().equals(host.self) && each.last().position() > 0)
            .toList();
    LogPoint committed =
        others.stream()
            .filter(each -> each.flaw() != Flaw.NONE)
            .map(LogReport::applied)
            .max(Comparator.naturalOrder())
            .orElse(LogPoint.ORIGIN);
    // An untrusted copy may have writes beyond the point that it reports.
    boolean mayBeOld =
        member.log().flaw() == Flaw.NONE
            && others.stream().anyMatch(each -> each.flaw() == Flaw.UNTRUSTED);
    if ((mayBeOld || member.log().last().compareTo(committed) < 0)
        && !mayGiveUp(group)
        && others.stream().noneMatch(each -> fills(ownReport(), each))) {
      // The flawed copy may be away when the group goes on, so an old or empty one must pool too.
      mending.fallShortOf(Collections.max(List.of(committed, ownReport().applied())));
      return;
    }
    if (member.log().flaw() == Flaw.NONE
        || !mending.takeFrom(Stream.concat(fillers(others), pooled(others)).toList())) {
      return;
    }
    unpooled.pooled(others);
    if (mayGiveUp(group) && isBestFlawed(group)) {
      unpooled.givingUp(group);
      mending.giveUpTheRest();
    } else if (pooledEpoch != group.epoch() && !others.isEmpty()) {
      pooledEpoch = group.epoch();
      LOG.warn("Group {} has taken all that the other copies can give", group.id());
    }
  }

  private LogReport ownReport() {
    return requireNonNull(heard.get(host.self.server())).report;
  }

  private Stream<Mending.Source> fillers(List<LogReport> others) {
    return others.stream()
        .filter(each -> fills(each, ownReport()))
        .map(each -> new Mending.Source(each.from(), ownReport().applied(), false));
  }

  /** Whether one copy can show its listings just as another, which has holes, had them. */
  private static boolean fills(LogReport source, LogReport holed) {
    return holed.flaw() == Flaw.HOLES
        && source.flaw() != Flaw.UNTRUSTED
        && source.applied().compareTo(holed.applied()) <= 0
        && holed.applied().compareTo(source.last()) <= 0;
  }

  /** A log that ends in an earlier epoch than another may end in entries that never committed. */
  private Stream<Mending.Source> pooled(List<LogReport> others) {
    long newest =
        heard.values().stream().mapToLong(each -> each.report.last().epoch()).max().orElse(0);
    return others.stream()
        .map(
            each ->
                new Mending.Source(
                    each.from(),
                    each.last().epoch() < newest ? each.applied() : each.last(),
                    true));
  }

  /** Only one copy gives up, because two with the same log must have the same listings. */
  private boolean isBestFlawed(Group group) {
    return candidates(group)
        .filter(report -> report.flaw() != Flaw.NONE)
        .max(
            Comparator.comparing(LogReport::last)
                .thenComparing(LogReport::flaw, Comparator.reverseOrder())
                .thenComparing(LogReport::applied)
                .thenComparingInt(report -> report.from().server()))
        .filter(report -> report.from().equals(host.self))
        .isPresent();
  }

  /** How many members with an equal log come before this one. */
  private long turn(Group group) {
    return group.members().stream()
        .takeWhile(server -> server != host.self.server())
        .map(heard::get)
        .filter(
            each ->
                each != null
                    && each.report.flaw() == Flaw.NONE
                    && each.report.last().equals(member.log().last()))
        .count();
  }
}
