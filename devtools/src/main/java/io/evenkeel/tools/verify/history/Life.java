package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One listing's writes, and the states that they allow it to have been in. */
final class Life {
  private static final long SEARCH_LAG_MICROS = 2_000_000;

  /** Revision 0 is the listing's absence before its first write. A resent one has several. */
  private final TreeMap<Long, List<Write>> byRevision = new TreeMap<>();

  private final Staircase sent = new Staircase();
  private final Staircase acknowledged = new Staircase();
  private final Staircase deleted = new Staircase();
  private final Staircase refreshed = new Staircase();
  private final Staircase known = new Staircase();

  final String block;

  Life(String id) {
    block = WriteIntent.blockOf(id);
    add(new Write(new Call(0, 0, 0, 200), WriteIntent.delete(id, 0, Condition.NONE), Receipt.NONE));
  }

  void add(Write write) {
    long revision = write.change().revision();
    byRevision.computeIfAbsent(revision, _ -> new ArrayList<>()).add(write);
    sent.raise(write.call().start(), revision);
    if (write.acknowledged()) {
      acknowledged.raise(write.call().end(), revision);
      known.raise(write.call().end(), revision);
      if (write.change().deletes()) {
        deleted.raise(write.call().end(), revision);
      }
    }
    if (write.receipt().refreshed()) {
      refreshed.raise(write.call().end(), revision);
    }
  }

  /** Notes that a reply proved the listing to have reached a revision. */
  void shown(Call call, long revision) {
    known.raise(call.end(), revision);
  }

  /** The newest revision that was acknowledged or shown before a call began. */
  long floor(Call call) {
    return known.before(call.start());
  }

  /** The revision of the newest delete that was acknowledged before a call began, or 0. */
  long lastDelete(Call call) {
    return deleted.before(call.start());
  }

  List<Write> writesOf(long revision) {
    return byRevision.getOrDefault(revision, List.of());
  }

  /** In order of revision. */
  List<Write> writes() {
    return byRevision.tailMap(0L, false).values().stream().flatMap(List::stream).toList();
  }

  /** The writes whose result a call may have met in the record store, oldest first. */
  Stream<Write> storedDuring(Call call) {
    return between(floor(call), call);
  }

  /** The same for the indexes, which may trail. */
  Stream<Write> indexedDuring(Call call) {
    return between(acknowledged.before(call.start() - SEARCH_LAG_MICROS), call);
  }

  /** The same, given that a refresh made all that was acknowledged by some time searchable. */
  Stream<Write> indexedDuring(Call call, long refreshedUpTo) {
    long due = acknowledged.before(Math.max(refreshedUpTo, call.start() - SEARCH_LAG_MICROS));
    return between(Math.max(due, refreshed.before(call.start())), call);
  }

  private Stream<Write> between(long oldest, Call call) {
    long newest = Math.max(oldest, sent.before(call.end() + 1));
    return byRevision.subMap(oldest, true, newest, true).values().stream()
        .flatMap(List::stream)
        .filter(write -> write.mayHaveApplied() && write.call().start() <= call.end());
  }
}
