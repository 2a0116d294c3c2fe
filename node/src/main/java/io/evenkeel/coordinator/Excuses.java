package io.evenkeel.coordinator;

import io.evenkeel.runtime.Clock;
import io.microraft.MembershipChangeMode;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators that an operator has declared lost. A survey does not wait for them, and the
 * leader removes them from the roster, which is what lasts. An excuse ends there, so that it cannot
 * cover a later failure of the same coordinator.
 */
final class Excuses {
  private static final long NOTICE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Set<Integer> excused = new TreeSet<>();

  /** The members that the excused were when a leader was first known. */
  private final Map<Integer, RaftMember> members = new TreeMap<>();

  private final Clock clock;
  private long declaredNanos;
  private boolean mayHaveLostWrites;

  Excuses(Clock clock) {
    this.clock = clock;
  }

  void add(int index, @Nullable RaftRunner runner) {
    declaredNanos = clock.nowNanos();
    excused.add(index);
    if (runner != null && runner.inTouch()) {
      settle(runner);
    } else {
      mayHaveLostWrites = true;
    }
  }

  boolean has(int index) {
    return excused.contains(index);
  }

  /** The others have gone on, and whichever of them needed an excuse has had it too. */
  void forget() {
    excused.clear();
    members.clear();
  }

  /** Those that a survey with no leader need not wait for. */
  Set<Integer> use() {
    mayHaveLostWrites |= !excused.isEmpty();
    return excused;
  }

  /** Whether the coordinators went on without a disk that may have held the newest map. */
  boolean mayHaveLostWrites() {
    return mayHaveLostWrites;
  }

  /** The servers' newest map has been adopted. */
  void mended() {
    mayHaveLostWrites = false;
  }

  /** Turns excuses into removals while there is a leader, and ends those that are done. */
  void settle(RaftRunner runner) {
    if (!runner.inTouch()) {
      return;
    }
    Roster roster = runner.committedRoster();
    excused.removeIf(index -> (index == runner.leader() && isOld()) || isRemoved(index, roster));
    members.keySet().retainAll(excused);
    for (RaftMember lost : members.values()) {
      if (runner.leads() && lost.index() != runner.leader()) {
        var _ = runner.changeRoster(lost, MembershipChangeMode.REMOVE_MEMBER, roster.logIndex());
        return;
      }
    }
  }

  /** A leader that has just died is still taken for the leader. One that outlasts this is alive. */
  private boolean isOld() {
    return clock.nowNanos() - declaredNanos > NOTICE_NANOS;
  }

  private boolean isRemoved(int index, Roster roster) {
    RaftMember listed = roster.at(index);
    return listed == null || !listed.equals(members.computeIfAbsent(index, _ -> listed));
  }
}
