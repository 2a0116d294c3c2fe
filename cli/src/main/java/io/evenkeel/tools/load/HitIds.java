package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Compares hits with the listings under their ids, before anything is written. Two indexes often
 * number their listings alike, and nothing tells an edit from the other index's listing.
 */
final class HitIds {
  private static final long EQUAL = Long.MAX_VALUE;

  private final TargetIndex target;

  /**
   * By the hash of each id that has a listing: {@link #EQUAL} if some hit equals it, and otherwise
   * the line of the first. A file may have several versions of a hit.
   */
  private final LongLongHashMap lines = new LongLongHashMap();

  HitIds(TargetIndex target) {
    this.target = target;
  }

  void compare(List<BulkItem> batch) {
    List<BulkItem> hits =
        batch.stream().filter(item -> item.idSource() instanceof IdSource.Hit).toList();
    Map<String, Stored> stored =
        target.read(hits.stream().map(BulkItem::id).distinct().toList(), true);
    for (BulkItem hit : hits) {
      Stored there = requireNonNull(stored.get(hit.id()));
      if (there.holds(hit)) {
        lines.put(Hashes.of(hit.id()), EQUAL);
      } else if (there.found() && wouldReplace(hit, there)) {
        lines.putIfAbsent(Hashes.of(hit.id()), hit.line());
      }
    }
  }

  private static boolean wouldReplace(BulkItem hit, Stored there) {
    return hit.guard() != BulkItem.Guard.EXTERNAL || hit.version() > there.version();
  }

  /** Call it after the last batch. */
  void requireNoOtherListings() {
    long first = Arrays.stream(lines.values().toArray()).min().orElse(EQUAL);
    if (first != EQUAL) {
      throw new CommandException(
          "The index has other listings under this file's values of _id, such as that on line %d; pass --same-feed or --id-field _id to replace them, or --content-ids to keep them."
              .formatted(first));
    }
  }
}
