package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks one listing of a {@linkplain BlockKind#RACED raced} block. Its revisions only name its
 * writes, and their order is that of their versions. Add all writes first.
 */
final class RaceCheck {
  private final Findings findings;
  private final Map<Long, Write> byRevision = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Write> deletes = new ArrayList<>();

  /** The highest version that had been acknowledged by each moment. */
  private final Staircase acknowledged = new Staircase();

  RaceCheck(Findings findings) {
    this.findings = findings;
  }

  void add(Write write) {
    writes.add(write);
    byRevision.put(write.change().revision(), write);
    if (write.change().deletes() && write.mayHaveApplied()) {
      deletes.add(write);
    }
    if (write.acknowledged() || write.superseded()) {
      acknowledged.raise(write.call().end(), write.version());
    }
  }

  void checkWrites() {
    checkSuperseded(writes, findings);
    Map<Long, Write> byVersion = new HashMap<>();
    for (Write write : writes) {
      if (write.acknowledged()) {
        Write twin = byVersion.put(write.version(), write);
        boolean held = twin == null && write.version() > floor(write.call());
        findings.check(Promise.ORDERED, held, write.call().end(), () -> write + " and " + twin);
      }
    }
  }

  /** Takes all the writes to one listing, of any kind of block. */
  static void checkSuperseded(List<Write> writes, Findings findings) {
    for (Write write : writes) {
      if (write.superseded()) {
        findings.check(
            Promise.ORDERED,
            isPlain(write) && writes.stream().anyMatch(other -> mayReplace(other, write)),
            write.call().end(),
            () -> "no concurrent write replaced " + write);
      }
    }
  }

  /** All updates set the same fields. The reply has the version that was stored by then. */
  private static boolean mayReplace(Write later, Write superseded) {
    return later.mayHaveApplied()
        && later.call().start() <= superseded.call().end()
        && (later.call().end() >= superseded.call().start()
            || later.call().status() == Event.NO_REPLY)
        && later.version() <= superseded.version()
        && isPlain(later)
        && (!later.change().updates() || superseded.change().updates());
  }

  private static boolean isPlain(Write write) {
    return write.change().condition() == Condition.NONE
        && write.change().verb() != WriteIntent.Verb.SWEEP;
  }

  void checkShown(Call get, Shown shown) {
    Write source = byRevision.get(shown.revision());
    boolean held =
        source != null
            && source.mayHaveApplied()
            && source.call().start() <= get.end()
            && (!source.acknowledged() || source.version() == shown.version())
            && shown.version() >= floor(get);
    findings.check(
        Promise.ORDERED,
        held,
        get.end(),
        () ->
            "get %s showed %s, from %s, after version %d"
                .formatted(get, shown, source, floor(get)));
  }

  void checkAbsent(Call get, String id) {
    long floor = floor(get);
    boolean held =
        floor == 0
            || deletes.reversed().stream()
                .anyMatch(
                    delete ->
                        delete.call().start() <= get.end()
                            && (!delete.acknowledged() || delete.version() >= floor));
    findings.check(
        Promise.ORDERED,
        held,
        get.end(),
        () -> "get %s did not find %s after version %d".formatted(get, id, floor));
  }

  private long floor(Call call) {
    return acknowledged.before(call.start());
  }
}
