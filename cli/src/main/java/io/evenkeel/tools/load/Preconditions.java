package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import io.evenkeel.tools.load.BulkItem.Guard;
import io.evenkeel.tools.load.RowTally.Fate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets each item of a batch be applied once, however often it is sent. Before each try its id is
 * read, and it is written on condition that the id is still so. After a try whose outcome is
 * unknown, it goes again only if the id is unchanged: a second copy would undo any later write.
 */
final class Preconditions {
  private final TargetIndex target;
  private final RowTally tally;
  private final Map<BulkItem, Stored> expected = new HashMap<>();
  private final Set<BulkItem> inDoubt = new HashSet<>();

  /** The cluster's reason for each 409 of the last try. */
  private final Map<BulkItem, String> conflicts = new HashMap<>();

  Preconditions(TargetIndex target, RowTally tally) {
    this.target = target;
    this.tally = tally;
  }

  /** Returns the items to send now, and tallies the others. */
  List<BulkItem> check(List<BulkItem> items) {
    Map<String, Stored> stored =
        target.read(
            items.stream().filter(item -> !item.isSafeToRepeat()).map(BulkItem::id).toList(),
            items.stream().anyMatch(item -> item.guard() == Guard.EQUAL || inDoubt.contains(item)));
    var due = new ArrayList<BulkItem>();
    for (BulkItem item : items) {
      if (item.isSafeToRepeat() || isDue(item, requireNonNull(stored.get(item.id())))) {
        due.add(item);
      }
    }
    return due;
  }

  /** What the last check found, or null if the item needs no condition. */
  @Nullable Stored of(BulkItem item) {
    return expected.get(item);
  }

  void mayBeApplied(BulkItem item) {
    inDoubt.add(item);
  }

  void conflicted(BulkItem item, String reason) {
    conflicts.put(item, reason);
  }

  private boolean isDue(BulkItem item, Stored now) {
    Stored before = expected.put(item, now);
    boolean changed = before != null && !now.isUnchangedSince(before);
    String conflict = conflicts.remove(item);
    if (changed && inDoubt.contains(item)) {
      if (now.holds(item)) {
        tally.add(Fate.CONFIRMED_LATER);
      } else {
        tally.refuse(
            item.line(),
            "its reply was lost, and %s was %s meanwhile, so it was not sent again"
                .formatted(Quote.of(item.id()), now.found() ? "changed" : "deleted"));
      }
    } else if (item.guard() == Guard.EQUAL && now.found() && !now.isRowOf(item)) {
      tally.refuse(
          item.line(), "another listing took the id " + Quote.of(item.id()) + " meanwhile");
    } else if (conflict != null && !changed) {
      tally.refuse(item.line(), conflict);
    } else {
      return true;
    }
    return false;
  }
}
