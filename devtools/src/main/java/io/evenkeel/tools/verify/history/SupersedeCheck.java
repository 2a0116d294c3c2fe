package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Level;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;

/**
 * Checks that each superseded write was a whole index or delete with no condition, and that another
 * of those came later and may have been stored before its reply.
 */
final class SupersedeCheck {
  /** Until this level a leader may run 0.3.0, which supersedes updates too. */
  private static final int WHOLE_WRITES_LEVEL = 18;

  private final long wholeWritesFrom;

  SupersedeCheck(List<Event> history) {
    List<Level> levels =
        history.stream().filter(Level.class::isInstance).map(Level.class::cast).toList();
    boolean beganBelow = !levels.isEmpty() && levels.getFirst().level() < WHOLE_WRITES_LEVEL;
    var risen = levels.stream().filter(seen -> seen.level() >= WHOLE_WRITES_LEVEL);
    wholeWritesFrom = beganBelow ? risen.mapToLong(Level::time).min().orElse(Long.MAX_VALUE) : 0;
  }

  /** Takes all the writes to one listing, of any kind of block. */
  void check(List<Write> writes, Findings findings) {
    for (Write write : writes) {
      if (write.superseded()) {
        boolean wholeOnly = write.call().start() >= wholeWritesFrom;
        findings.check(
            Promise.ORDERED,
            isPlain(write)
                && !(wholeOnly && write.change().updates())
                && writes.stream().anyMatch(other -> mayReplace(other, write)),
            write.call().end(),
            () -> "no later write can have replaced " + write);
      }
    }
  }

  /** All updates set the same fields. The reply has the version that was stored by then. */
  private static boolean mayReplace(Write later, Write superseded) {
    return later.mayHaveApplied()
        && later.call().start() <= superseded.call().end()
        && later.call().end() >= superseded.call().start()
        && later.sent().by() + Window.MICROS >= superseded.sent().from()
        && later.version() <= superseded.version()
        && isPlain(later)
        && (!later.change().updates() || superseded.change().updates());
  }

  private static boolean isPlain(Write write) {
    return write.change().condition() == Condition.NONE && write.change().verb() != Verb.SWEEP;
  }
}
