package io.evenkeel.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The logged edits and deletes that some member's index may not show yet. An entry that is replaced
 * stays noted until its position is cleared, which errs on the safe side. It is changed on the
 * log's loop, and any thread may ask.
 */
public final class Overwrites {
  private record Overwrite(long hash, long position) {}

  /** The index and the owner of a listing that is overwritten. */
  public record Target(long indexId, Owner owner) {}

  /** An entry with an edit or a delete, and when this member logged it. */
  public record Logged(LogPoint point, long nanos, List<Target> targets) {}

  /** By position. One stays until it is cleared and this member's own indexes show it. */
  private final ConcurrentSkipListMap<Long, Logged> entries = new ConcurrentSkipListMap<>();

  private final ConcurrentSkipListSet<Overwrite> byHash =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Overwrite::hash).thenComparingLong(Overwrite::position));
  private final ArrayDeque<Overwrite> inOrder = new ArrayDeque<>();

  /** The entries up to here were applied before the log was opened, so any may overwrite any id. */
  private final long unknownUpTo;

  private volatile long cleared;

  Overwrites(long unknownUpTo) {
    this.unknownUpTo = unknownUpTo;
  }

  Overwrites copy() {
    var copy = new Overwrites(unknownUpTo);
    copy.entries.putAll(entries);
    copy.byHash.addAll(byHash);
    copy.inOrder.addAll(inOrder);
    copy.cleared = cleared;
    return copy;
  }

  void add(Entry entry, long nowNanos) {
    entries.tailMap(entry.position()).clear();
    Set<Target> targets = new LinkedHashSet<>();
    for (Edit edit : entry.edits()) {
      if (edit instanceof Edit.Write write && !write.first()) {
        var overwrite = new Overwrite(edit.hash(), entry.position());
        byHash.add(overwrite);
        inOrder.add(overwrite);
        targets.add(new Target(edit.indexId(), write.listing().owner()));
      }
    }
    if (!targets.isEmpty()) {
      entries.put(entry.position(), new Logged(entry.point(), nowNanos, List.copyOf(targets)));
    }
  }

  /** The position of the last such entry after one position, up to another; or 0. */
  public long last(long after, long upTo, Predicate<Logged> test) {
    if (upTo <= after) {
      return 0; // Every frame asks twice for each share, and this is nearly always so.
    }
    for (var entry = entries.floorEntry(upTo);
        entry != null && entry.getKey() > after;
        entry = entries.lowerEntry(entry.getKey())) {
      if (test.test(entry.getValue())) {
        return entry.getKey();
      }
    }
    return 0;
  }

  /** The first entry after that position, if there is one. */
  public @Nullable Logged firstAfter(long position) {
    var entry = entries.higherEntry(position);
    return entry == null ? null : entry.getValue();
  }

  /** Notes that no index of this member answers searches from before that position. */
  public void indexed(long position) {
    entries.headMap(Math.min(position, cleared), true).clear();
  }

  /** The position up to which no member answers a search from an overwritten version. */
  public long cleared() {
    return cleared;
  }

  /** Moves {@link #cleared} to a committed position, and says whether it passed an overwrite. */
  public boolean clear(long position) {
    boolean passed = cleared < unknownUpTo && position >= unknownUpTo;
    cleared = Math.max(cleared, position);
    while (!inOrder.isEmpty() && inOrder.getFirst().position <= cleared) {
      byHash.remove(inOrder.removeFirst());
      passed = true;
    }
    return passed;
  }

  /** What must be cleared before the id is shown as of a position. It is 0 if nothing must. */
  public long awaited(long hash, long asOf) {
    Overwrite last = byHash.floor(new Overwrite(hash, asOf));
    long position = Math.max(last != null && last.hash == hash ? last.position : 0, unknownUpTo);
    return position > cleared ? position : 0;
  }

  /** The same for all that such entries overwrite, after one position and up to another. */
  public long awaited(long after, long upTo, Predicate<Logged> test) {
    long from = Math.max(after, cleared);
    long position = Math.max(last(from, upTo, test), Math.min(unknownUpTo, upTo));
    return position > from ? position : 0;
  }
}
