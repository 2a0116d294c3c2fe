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
 * The logged edits and deletes that some member's searches may not show yet. It is changed on the
 * log's loop, and any thread may ask.
 */
public final class Overwrites {
  /** One id's. */
  static final class Overwrite {
    private static final Comparator<Overwrite> ORDER =
        Comparator.<Overwrite>comparingLong(each -> each.hash)
            .thenComparingLong(each -> each.indexId)
            .thenComparing(each -> each.id)
            .thenComparingLong(each -> each.position);

    private final long indexId;
    private final long hash;
    private final String id;
    final long position;

    /** Set before the store loses that version. */
    volatile @Nullable Version replaced;

    private Overwrite(long indexId, long hash, String id, long position) {
      this.indexId = indexId;
      this.hash = hash;
      this.id = id;
      this.position = position;
    }

    private @Nullable Overwrite ifSameId(@Nullable Overwrite other) {
      return other != null && other.indexId == indexId && other.id.equals(id) ? other : null;
    }
  }

  record Version(long term, long seqNo) {}

  /** The index and the owner of a listing that is overwritten. */
  public record Target(long indexId, Owner owner) {}

  /** An entry with an edit or a delete, and when this member logged it. */
  public record Logged(LogPoint point, long nanos, List<Target> targets) {}

  /** By position. One stays until it is cleared and this member's own indexes show it. */
  private final ConcurrentSkipListMap<Long, Logged> entries = new ConcurrentSkipListMap<>();

  private final ConcurrentSkipListSet<Overwrite> byId =
      new ConcurrentSkipListSet<>(Overwrite.ORDER);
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
    copy.byId.addAll(byId);
    copy.inOrder.addAll(inOrder);
    copy.cleared = cleared;
    return copy;
  }

  void add(Entry entry, long nowNanos) {
    entries.tailMap(entry.position()).clear();
    while (!inOrder.isEmpty() && inOrder.getLast().position >= entry.position()) {
      byId.remove(inOrder.removeLast());
    }
    Set<Target> targets = new LinkedHashSet<>();
    for (Edit edit : entry.edits()) {
      if (edit instanceof Edit.Write write && !write.first()) {
        var overwrite = new Overwrite(edit.indexId(), edit.hash(), edit.id(), entry.position());
        byId.add(overwrite);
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
      byId.remove(inOrder.removeFirst());
      passed = true;
    }
    return passed;
  }

  /** The id's first after that position, if it has one. */
  @Nullable Overwrite firstAfter(long position, long indexId, long hash, String id) {
    var wanted = new Overwrite(indexId, hash, id, position);
    return wanted.ifSameId(byId.higher(wanted));
  }

  /** Notes the version that the entry at a position is about to replace in the store. */
  void replacing(long position, Listing before) {
    Overwrite overwrite = firstAfter(position - 1, before.indexId(), before.hash(), before.id());
    if (overwrite != null && overwrite.position == position && overwrite.replaced == null) {
      overwrite.replaced = new Version(before.term(), before.seqNo());
    }
  }

  /** What must be cleared before the id is shown as of a position. It is 0 if nothing must. */
  public long awaited(long indexId, long hash, String id, long asOf) {
    var wanted = new Overwrite(indexId, hash, id, asOf);
    Overwrite last = wanted.ifSameId(byId.floor(wanted));
    long position = Math.max(last == null ? 0 : last.position, unknownUpTo);
    return position > cleared ? position : 0;
  }

  /** The same for all that such entries overwrite, after one position and up to another. */
  public long awaited(long after, long upTo, Predicate<Logged> test) {
    long from = Math.max(after, cleared);
    long position = Math.max(last(from, upTo, test), Math.min(unknownUpTo, upTo));
    return position > from ? position : 0;
  }
}
