package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the replies to one listing's writes against each other. */
final class WriteCheck {
  private WriteCheck() {}

  static void check(Life life, Findings findings) {
    List<Write> writes = life.writes();
    for (Write write : writes) {
      if (write.conflicted() || hasReceipt(write)) {
        checkCondition(life, write, findings);
      }
      if (hasReceipt(write)) {
        findings.check(
            Promise.DURABLE, write.receipt().copies() >= 2, write.call().end(), write::toString);
      }
    }
    checkOneWinner(writes, findings);
    checkVersions(writes, BlockKind.of(life.block) == BlockKind.SOLE, findings);
  }

  private static boolean hasReceipt(Write write) {
    return write.acknowledged() && write.change().verb() != WriteIntent.Verb.SWEEP;
  }

  /** Some state that the write may have met must explain its reply. */
  private static void checkCondition(Life life, Write write, Findings findings) {
    List<Write> states = life.storedDuring(write.call()).filter(w -> !w.equals(write)).toList();
    boolean explained =
        states.stream()
            .anyMatch(state -> write.change().mayFollow(state.change()) == write.acknowledged());
    // An update reads and then writes, and conflicts if the state changes in between.
    boolean overtaken =
        write.change().updates() && write.call().status() == 409 && states.size() > 1;
    findings.check(
        Promise.VERSIONS,
        explained || overtaken,
        write.call().end(),
        () -> write + " met " + states);
  }

  /** Of writes that race on one sequence number or one external version, at most one wins. */
  private static void checkOneWinner(List<Write> writes, Findings findings) {
    Map<Long, Write> winners = new HashMap<>();
    for (Write write : writes) {
      WriteIntent change = write.change();
      boolean external = change.condition() == Condition.EXTERNAL;
      if (write.acknowledged() && (external || change.condition() == Condition.IF_SEQ_NO)) {
        Write rival = winners.put(external ? change.revision() : change.basis(), write);
        findings.check(
            Promise.VERSIONS, rival == null, write.call().end(), () -> write + " and " + rival);
      }
    }
  }

  /**
   * Each applied write adds one.
   *
   * @param dropped whether its sweeps are deletions of the index, after which the count starts
   *     again
   */
  private static void checkVersions(List<Write> writes, boolean dropped, Findings findings) {
    long lowest = 1;
    long highest = 1;
    for (Write write : writes) {
      if (write.change().condition() == Condition.EXTERNAL) {
        lowest = write.change().revision();
        highest = lowest;
      }
      if (hasReceipt(write)) {
        long from = lowest;
        long to = highest;
        findings.check(
            Promise.VERSIONS,
            from <= write.version() && write.version() <= to,
            write.call().end(),
            () -> "%s should have a version from %d to %d".formatted(write, from, to));
        lowest = write.version() + 1;
        highest = write.version();
      }
      if (write.mayHaveApplied()) {
        highest++;
        lowest = dropped && write.change().verb() == WriteIntent.Verb.SWEEP ? 1 : lowest;
      }
    }
  }
}
