package io.evenkeel.coordinator;

import static io.microraft.MembershipChangeMode.ADD_LEARNER;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.Survey.Admit;
import io.evenkeel.coordinator.Survey.Lead;
import io.evenkeel.coordinator.Survey.Report;
import io.evenkeel.map.CatalogHistory;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.MapState;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.microraft.MembershipChangeMode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rejoin rule: decides when this coordinator runs Raft, and as which member.
 *
 * <p>It surveys the others whenever it is not a voter in touch with a leader. If a leader is
 * working without it, a voter of three resumes on its own store. Any other has its old member
 * removed, only then replaces its store, catches up as a learner, and is promoted. Each step
 * follows from the leader's roster, so a crash at any point just starts the sequence again. If no
 * leader is working, the {@link RejoinDecision} decides.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration DISK_PAUSE = Duration.ofSeconds(1);
  private static final Duration ADMIT_TIMEOUT = Duration.ofSeconds(2);

  /** Puts a refounded log above any that the old group's lost members could bring back. */
  private static final int REFOUNDING_TERM_GAP = 100_000;

  private static final String FOREIGN =
      "keeps its store and waits, because that of %s is of another cluster, which --new-cluster"
          + " made from the same settings; stop those on the wrong folders";

  private final ClusterConfig cluster;
  private final int index;
  private final Loop loop;
  private final Calls calls;
  private final Excuses excuses;
  private final Seat seat;

  /**
   * The roster that this run made its store to join. Under any other the store may have been listed
   * and removed again, and a node that replays its own removal ends.
   */
  private @Nullable Roster joining;

  private String activity = "is asking the other coordinators what they hold";

  Membership(RaftRunner.Parts parts, int index, DurableFile disk, Calls calls, Excuses excuses) {
    this.index = index;

    this.calls = calls;
    this.excuses = excuses;
    cluster = parts.cluster();
    loop = parts.loop();
    seat = new Seat(parts, index, disk);
  }

  void start() {
    calls.serve(Survey.class, loop, _ -> report());
    calls.serve(
        CoordinatorCalls.AskStore.class, loop, _ -> completedFuture(seat.holding() != null));
    calls.serve(Admit.class, loop, this::admit);
    loop.execute(this::step);
  }

  @Nullable RaftRunner runner() {
    return seat.runner();
  }

  /** Whether it votes and is in touch with a leader. */
  boolean isWorking() {
    RaftRunner runner = runner();
    return runner != null && runner.inTouch() && seat.isAmong(runner.committedRoster().voters());
  }

  /** The numbers of the coordinators that vote, or none unless this one is working. */
  List<Integer> voters() {
    RaftRunner runner = runner();
    return runner == null || !isWorking()
        ? List.of()
        : runner.committedRoster().voters().stream().map(RaftMember::index).toList();
  }

  /** What it is doing or waiting for while it is not working. */
  String activity() {
    return activity;
  }

  private CompletableFuture<Report> report() {
    RaftRunner leader = runner();
    if (leader == null || leader.leader() != index) {
      return completedFuture(new Report(seat.holding(), null));
    }
    Roster founders = seat.store().founders();
    return leader
        .confirmLead()
        .handleAsync(
            (_, failure) ->
                new Report(
                    seat.holding(),
                    failure == null
                        ? new Lead(
                            index,
                            leader.committedRoster(),
                            founders,
                            CatalogHistory.of(leader.map()))
                        : null),
            loop);
  }

  private CompletableFuture<Admit.Reply> admit(Admit request) {
    RaftRunner runner = runner();
    if (runner == null || runner.committedRoster().logIndex() != request.rosterIndex()) {
      return completedFuture(new Admit.Reply(false));
    }
    return runner
        .changeRoster(request.member(), request.mode(), request.rosterIndex())
        .handle((_, failure) -> new Admit.Reply(failure == null));
  }

  private void step() {
    whileDiskWorks(this::survey);
  }

  /** A full or failing disk takes this coordinator out only until it can be written again. */
  private void whileDiskWorks(Runnable task) {
    try {
      seat.mend();
      task.run();
    } catch (UncheckedIOException failure) {
      seat.interrupt();
      announce("cannot write its store, and keeps trying: " + failure.getMessage());
      loop.schedule(DISK_PAUSE, this::step);
    }
  }

  private void survey() {
    RaftRunner runner = runner();
    if (runner != null && runner.hasEnded()) {
      stopRaft();
    } else if (runner != null && runner.mustStepDown()) {
      seat.restart();
    }
    if (isWorking() || takesItselfForLeader()) {
      loop.schedule(PAUSE, this::step);
      return;
    }
    Replies.onLoop(
        Surveyor.survey(cluster.coordinators(), index, loop, calls),
        loop,
        findings -> whileDiskWorks(() -> act(requireNonNull(findings))));
  }

  private boolean takesItselfForLeader() {
    RaftRunner runner = runner();
    return runner != null && runner.leader() == index;
  }

  private void act(Surveyor.Findings findings) {
    Lead lead = findings.lead();
    Report leaders = lead == null ? null : findings.reports().get(lead.leader());
    if (lead == null || leaders == null) {
      judge(findings);
    } else if (isForeign(leaders, Survey.Holding::differsFrom)) {
      stopRaft();
      announce(FOREIGN.formatted(RaftMember.name(lead.leader())));
    } else if (hasForkedFrom(lead)) {
      announce(
          "keeps its store and waits, because its map has forked from that of %s; restart it to give up its side"
              .formatted(RaftMember.name(lead.leader())));
    } else {
      join(lead, leaders);
      return;
    }
    loop.schedule(PAUSE, this::step);
  }

  /** Only a restart says that its side is given up. Until then, that may yet elect a leader. */
  private boolean hasForkedFrom(Lead lead) {
    RaftRunner runner = runner();
    return runner != null
        && lead.history() != null
        && !seat.store().founders().equals(lead.founders())
        && CatalogHistory.haveForked(runner.map(), lead.history());
  }

  private boolean isForeign(Report report, BiPredicate<Survey.Holding, Survey.Holding> test) {
    Survey.Holding own = seat.holding();
    return own != null && report.holding() != null && test.test(own, report.holding());
  }

  private void join(Lead lead, Report leaders) {
    RaftRunner runner = runner();
    RaftMember listed = lead.roster().at(index);
    if (runner != null && listed != null && listed.equals(seat.store().self())) {
      joining = null;
      announce("is catching up with " + RaftMember.name(lead.leader()));
      // The promotion must find the learner's own admission applied, and so on its disk.
      if (!lead.roster().voters().contains(listed)
          && runner.committedRoster().equals(lead.roster())) {
        ask(lead, listed, ADD_OR_PROMOTE_TO_FOLLOWER);
      } else {
        loop.schedule(PAUSE.dividedBy(4), this::step);
      }
    } else if (mayResumeUnder(lead)) {
      resumeUnder(requireNonNull(leaders.holding()));
      loop.execute(this::step);
    } else if (listed != null) {
      stopRaft();
      announce("is rejoining with a fresh store, since the others went on without it");
      ask(lead, listed, REMOVE_MEMBER);
    } else {
      if (runner == null
          || !lead.roster().equals(joining)
          || !seat.store().founders().equals(lead.founders())) {
        seat.saveCatalogUnlessOf(lead.founders());
        seat.startFresh(newMember(), lead.founders(), List.of());
        joining = lead.roster();
        excuses.forget();
      }
      ask(lead, seat.store().self(), ADD_LEARNER);
    }
  }

  /**
   * Of three coordinators, the quorum that confirmed a lead without this one is all the others. So
   * nobody is in a later term, and the leader's log has whatever this disk may have lost.
   */
  private boolean mayResumeUnder(Lead lead) {
    return cluster.coordinators().size() == 3 && seat.isAmong(lead.roster().voters());
  }

  private void resumeUnder(Survey.Holding leaders) {
    seat.store().abstainIn(leaders.term());
    seat.start(leaders.last());
  }

  private void ask(Lead lead, RaftMember member, MembershipChangeMode mode) {
    var request = new Admit(member, mode, lead.roster().logIndex());
    Replies.onLoop(
        calls.call(cluster.coordinators().get(lead.leader()), request, ADMIT_TIMEOUT),
        loop,
        reply -> loop.schedule(reply != null && reply.done() ? Duration.ZERO : PAUSE, this::step));
  }

  private void judge(Surveyor.Findings findings) {
    RaftRunner runner = runner();
    if (runner != null && runner.inTouch()) {
      return;
    }
    var reports = new TreeMap<>(findings.reports());
    for (var other : findings.reports().entrySet()) {
      if (isForeign(other.getValue(), Survey.Holding::refuses)) {
        reports.remove(other.getKey());
        if (!excuses.has(other.getKey())) {
          announce(FOREIGN.formatted(RaftMember.name(other.getKey())));
          return;
        }
      }
    }
    reports.put(index, new Report(seat.holding(), null));
    catchUpWithTerm(RejoinDecision.highestTerm(reports));
    switch (RejoinDecision.of(index, cluster.coordinators().size(), reports, excuses.use())) {
      case RejoinDecision.Wait(String reason) ->
          announce(runner == null || reports.size() > 1 ? reason : "cannot reach the others");
      case RejoinDecision.Resume(int highestTerm, Position floor) -> resume(highestTerm, floor);
      case RejoinDecision.Refound(int highestTerm) -> refound(highestTerm + REFOUNDING_TERM_GAP);
    }
  }

  /**
   * Members that resume one after another are in different terms, and MicroRaft learns no term from
   * a refused pre-vote. If the best log were in the lowest term, nobody could ever be elected.
   */
  private void catchUpWithTerm(int term) {
    RaftRunner runner = runner();
    if (runner != null && runner.leader() < 0 && seat.store().term() < term) {
      seat.store().enterTerm(term);
      seat.restart();
    }
  }

  private void resume(int highestTerm, Position floor) {
    announce("is electing a leader");
    RaftRunner runner = runner();
    if (runner != null) {
      runner.lowerFloor(floor);
      return;
    }
    seat.store().enterTerm(highestTerm + 1);
    seat.start(floor);
  }

  private void refound(int term) {
    announce("is starting a new Raft group from what it holds");
    var inherit =
        new Operation.Inherit(
            seat.holding() == null
                ? MapState.Snapshot.of(ClusterMap.LOST)
                : seat.store().replayAll(cluster.groupSize()));
    RaftMember self = newMember();
    joining = null;
    seat.startFresh(
        self,
        Roster.founding(List.of(self)),
        List.of(new Stored.Vote(term, null), new Stored.Entry(1, term, inherit)));
  }

  private RaftMember newMember() {
    return new RaftMember(index, loop.random().nextLong() | 1);
  }

  private void stopRaft() {
    seat.stop();
    joining = null;
  }

  private void announce(String next) {
    if (!next.equals(activity)) {
      activity = next;
      LOG.info("{} {}.", RaftMember.name(index), next);
    }
  }
}
