package io.evenkeel.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The logged edits and deletes that some member's index may not show yet. An entry that is replaced
 * stays noted until its position is cleared, which errs on the safe side. It is changed on the
 * log's loop, and any thread may ask.
 */
public final class Overwrites {
  private record Overwrite(long hash, long position) {}

  /** An entry with an edit or a delete, and when this member logged it. */
  public record Logged(LogPoint point, long nanos) {}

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

  void add(Entry entry, long nowNanos) {
    entries.tailMap(entry.position()).clear();
    for (Edit edit : entry.edits()) {
      if (edit instanceof Edit.Write write && !write.first()) {
        var overwrite = new Overwrite(edit.hash(), entry.position());
        byHash.add(overwrite);
        inOrder.add(overwrite);
        entries.computeIfAbsent(entry.position(), _ -> new Logged(entry.point(), nowNanos));
      }
    }
  }

  /** The first entry that an index at that position lacks, if any. */
  public @Nullable Logged firstAfter(long position) {
    Map.Entry<Long, Logged> first = entries.higherEntry(position);
    return first == null ? null : first.getValue();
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
    long position = last != null && last.hash == hash ? last.position : unknownUpTo;
    return position > cleared ? position : 0;
  }
}
