package io.evenkeel.coordinator;

import io.evenkeel.coordinator.Survey.Holding;
import io.evenkeel.coordinator.Survey.Report;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** What a coordinator may do, given a survey that found no working leader. */
sealed interface RejoinDecision {
  /** Nothing yet. */
  record Wait(String reason) implements RejoinDecision {}

  /** Run Raft on the store as it is, above the term, and hear no candidate below the floor. */
  record Resume(int highestTerm, Position floor) implements RejoinDecision {}

  /**
   * No quorum of the roster is left, and no store has a better log: start a group from this one.
   */
  record Refound(int highestTerm) implements RejoinDecision {}

  /**
   * Judges the reports, which are keyed by coordinator and include this one's own.
   *
   * <p>Any one disk may have lost a committed entry, but then another member of the newest roster
   * has it. So every one of them must report, and only the best log may lead.
   */
  static RejoinDecision of(
      int self, int coordinators, Map<Integer, Report> reports, Set<Integer> excused) {
    List<Holding> holdings = holdings(reports);
    Holding best = holdings.stream().max(rank()).orElse(null);
    if (best == null) {
      return withoutStores(self, reports.size() == coordinators, excused.size() == coordinators);
    }
    List<RaftMember> unheard =
        best.roster().members().stream()
            .filter(member -> !reports.containsKey(member.index()))
            .filter(member -> !excused.contains(member.index()))
            .toList();
    if (!unheard.isEmpty()) {
      return new Wait(
          "is waiting to hear from %s; use declare-lost only if that disk is gone for good"
              .formatted(names(unheard)));
    }
    int highestTerm = highestTerm(reports);
    List<RaftMember> present = holdings.stream().map(Holding::member).toList();
    List<RaftMember> voters = best.roster().voters();
    List<RaftMember> absent = voters.stream().filter(voter -> !present.contains(voter)).toList();
    if (absent.size() * 2 >= voters.size()) {
      return withoutQuorum(self, best, absent, excused, highestTerm);
    }
    RaftMember own = best.roster().at(self);
    return own != null && present.contains(own)
        ? new Resume(highestTerm, best.last())
        : new Wait("is not in the newest roster, and is waiting for a leader to join");
  }

  static int highestTerm(Map<Integer, Report> reports) {
    return holdings(reports).stream().mapToInt(Holding::term).max().orElse(0);
  }

  private static List<Holding> holdings(Map<Integer, Report> reports) {
    return reports.values().stream().map(Report::holding).filter(Objects::nonNull).toList();
  }

  /** Empty folders may be volumes that are not mounted, so only an operator gives the stores up. */
  private static RejoinDecision withoutStores(int self, boolean allReported, boolean allExcused) {
    if (allReported && allExcused && self == 0) {
      return new Refound(0);
    }
    return new Wait(
        allReported && !allExcused
            ? "has no store, and nor has any other; restore a disk, or use declare-lost for each"
                + " coordinator to take the map from the servers"
            : "has no store, and is waiting for a leader to join");
  }

  private static RejoinDecision withoutQuorum(
      int self, Holding best, List<RaftMember> absent, Set<Integer> excused, int highestTerm) {
    List<RaftMember> unexcused =
        absent.stream().filter(member -> !excused.contains(member.index())).toList();
    // Two voters commit only together, so the one that is left has everything.
    boolean nothingLost = best.roster().voters().size() == 2 && absent.size() == 1;
    if (!unexcused.isEmpty() && !nothingLost) {
      return new Wait(
          "has no quorum without the lost store of %s; restore the disk, or use declare-lost"
              .formatted(names(unexcused)));
    }
    return best.member().index() == self
        ? new Refound(highestTerm)
        : new Wait("is waiting for " + RaftMember.name(best.member().index()) + " to lead");
  }

  private static Comparator<Holding> rank() {
    return Comparator.comparing(Holding::last)
        .thenComparing(holding -> holding.roster().members().contains(holding.member()))
        .thenComparingInt(holding -> -holding.member().index());
  }

  private static String names(Collection<RaftMember> members) {
    return members.stream()
        .map(member -> RaftMember.name(member.index()))
        .collect(Collectors.joining(" and "));
  }
}
