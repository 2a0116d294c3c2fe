package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks one listing of a {@linkplain BlockKind#RACED raced} block. Its revisions only name its
 * writes, and their order is that of their versions. Add all writes, then the gets as they ended.
 */
final class RaceCheck {
  private final Findings findings;
  private final Map<Long, Write> byRevision = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Write> deletes = new ArrayList<>();

  /** The writes whose versions are known, from their own replies or from gets. */
  private final TreeMap<Long, Write> byVersion = new TreeMap<>();

  /** The highest version that had been acknowledged or shown by each moment. */
  private final Staircase known = new Staircase();

  /**
   * By router, the highest version that a request which begins there at each moment must follow.
   */
  private final Map<Integer, Staircase> ahead = new HashMap<>();

  RaceCheck(Findings findings) {
    this.findings = findings;
  }

  List<Write> writes() {
    return writes;
  }

  void add(Write write) {
    writes.add(write);
    byRevision.put(write.change().revision(), write);
    if (write.change().deletes() && write.mayHaveApplied()) {
      deletes.add(write);
    }
    if (write.acknowledged() || write.superseded()) {
      known.raise(write.call().end(), write.version());
    }
    if (write.acknowledged()) {
      byVersion.putIfAbsent(write.version(), write);
    }
  }

  /** Comes after the gets. */
  void checkWrites() {
    byVersion.forEach(
        (version, write) -> {
          long floor = floorOfWrite(write.call());
          findings.check(
              Promise.ORDERED,
              version > floor,
              write.call().end(),
              () -> "%s has version %d, but had to follow %s".formatted(write, version, at(floor)));
        });
    for (Write write : writes) {
      if (write.acknowledged()) {
        Write owner = byVersion.get(write.version());
        findings.check(
            Promise.ORDERED,
            write.equals(owner),
            write.call().end(),
            () -> write + " and " + owner);
      } else if (write.conflicted() && write.call().status() == 404) {
        checkAbsent("an update", write.call(), write.change().id(), floorOfWrite(write.call()));
      }
    }
  }

  void checkShown(Call get, Shown shown) {
    Write source = byRevision.get(shown.revision());
    long floor = known.before(get.start());
    boolean held =
        source != null
            && source.mayHaveApplied()
            && source.call().start() <= get.end()
            && (!source.acknowledged() || source.version() == shown.version())
            && shown.version() >= floor
            && byVersion.computeIfAbsent(shown.version(), _ -> source).equals(source);
    findings.check(
        Promise.ORDERED,
        held,
        get.end(),
        () -> "get %s showed %s, from %s, after version %d".formatted(get, shown, source, floor));
    if (held) {
      known.raise(get.end(), shown.version());
    }
  }

  void checkAbsent(Call get, String id) {
    checkAbsent("get", get, id, known.before(get.start()));
  }

  private void checkAbsent(String how, Call call, String id, long floor) {
    boolean held =
        floor == 0
            || deletes.reversed().stream()
                .anyMatch(delete -> delete.call().start() <= call.end() && mayReach(delete, floor));
    findings.check(
        Promise.ORDERED,
        held,
        call.end(),
        () -> "%s %s did not find %s after %s".formatted(how, call, id, at(floor)));
  }

  /** Whether a write may have that version or a higher one. */
  private boolean mayReach(Write write, long version) {
    if (write.acknowledged()) {
      return write.version() >= version;
    }
    Map.Entry<Long, Write> passed = byVersion.floorEntry(version);
    return passed == null
        || !Window.separates(write.call(), write.sent(), passed.getValue().call());
  }

  /** A write also follows those that were sent well before it, though they had no reply yet. */
  private long floorOfWrite(Call call) {
    Staircase earlier = ahead.computeIfAbsent(call.router(), this::aheadAt);
    return Math.max(known.before(call.start()), earlier.before(call.start()));
  }

  private Staircase aheadAt(int router) {
    var steps = new Staircase();
    byVersion.forEach(
        (version, write) ->
            steps.raise(Window.lastFree(write.call(), write.sent(), router), version));
    return steps;
  }

  private String at(long version) {
    return "version %d, of %s".formatted(version, byVersion.get(version));
  }
}
