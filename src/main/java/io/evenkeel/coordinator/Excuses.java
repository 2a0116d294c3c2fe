package io.evenkeel.coordinator;

import io.microraft.MembershipChangeMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators that an operator has declared lost. A survey does not wait for them, and the
 * leader removes them from the roster, which is what lasts. An excuse ends there, so that it cannot
 * cover a later failure of the same coordinator.
 */
final class Excuses {
  private final Set<Integer> excused = new TreeSet<>();
  private final List<Member> toRemove = new ArrayList<>();
  private boolean mayHaveLostWrites;

  void add(int index, @Nullable RaftRunner runner) {
    if (runner != null && runner.inTouch()) {
      listForRemoval(index, runner);
    } else {
      excused.add(index);
      mayHaveLostWrites = true;
    }
  }

  Set<Integer> current() {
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

  /** Turns excuses into removals, once there is a leader. */
  void settle(RaftRunner runner) {
    if (!runner.inTouch()) {
      return;
    }
    excused.forEach(index -> listForRemoval(index, runner));
    excused.clear();
    Roster roster = runner.committedRoster();
    toRemove.removeIf(lost -> !roster.members().contains(lost) || lost.index() == runner.leader());
    if (runner.leads() && !toRemove.isEmpty()) {
      var _ =
          runner.changeRoster(
              toRemove.getFirst(), MembershipChangeMode.REMOVE_MEMBER, roster.logIndex());
    }
  }

  private void listForRemoval(int index, RaftRunner runner) {
    Member lost = runner.committedRoster().at(index);
    if (lost != null) {
      toRemove.add(lost);
    }
  }
}
