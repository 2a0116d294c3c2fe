package io.evenkeel.tools.load;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the ids from rows' content with the index, before anything is written. An edit gives a
 * row another id, so a new row may be the double of any listing that no row accounts for.
 */
final class ContentIds {
  private final TargetIndex target;

  /** The hashes of the rows' ids. */
  private final LongHashSet ofRows = new LongHashSet();

  /** The hashes of those ids, and of the rows' {@link FormerIds}, that have a listing. */
  private final LongHashSet found = new LongHashSet();

  private @Nullable BulkItem firstNew;

  ContentIds(TargetIndex target) {
    this.target = target;
  }

  void compare(List<BulkItem> batch) {
    Map<String, Stored> stored =
        target.read(batch.stream().flatMap(ContentIds::idsOf).distinct().toList(), false);
    stored.forEach(
        (id, there) -> {
          if (there.found()) {
            found.add(Hashes.of(id));
          }
        });
    for (BulkItem item : batch) {
      ofRows.add(Hashes.of(item.id()));
      if (firstNew == null
          && item.idSource() instanceof IdSource.Content
          && idsOf(item).noneMatch(this::isFound)) {
        firstNew = item;
      }
    }
  }

  /** Call it after the last batch. It reads the index up to the first such listing. */
  void requireNoEditedRow() {
    if (firstNew == null) {
      return;
    }
    Optional<String> other =
        target.findId(
            id -> Ids.mayBeFromContent(id) && !isFound(id) && !ofRows.contains(Hashes.of(id)));
    if (other.isPresent()) {
      throw new CommandException(
          "The row on line %d has no id and is new, so it may be an edit of a listing that the file lacks, such as %s; pass --append to keep both, or load the file into a new index."
              .formatted(firstNew.line(), Quote.of(other.get())));
    }
  }

  /**
   * Gives the item its former id if the index has its listing under that one. If the index has it
   * under both, the row is reported and there is no item.
   */
  Optional<BulkItem> place(BulkItem item, RowTally tally) {
    if (!(item.idSource() instanceof IdSource.Content(String former))
        || !isFound(former)
        || ofRows.contains(Hashes.of(former))) {
      return Optional.of(item);
    }
    if (!isFound(item.id())) {
      return Optional.of(item.as(former, item.guard()));
    }
    tally.refuse(
        item.line(),
        "an earlier load left it in the index twice, as %s and %s; delete one of them"
            .formatted(Quote.of(item.id()), Quote.of(former)));
    return Optional.empty();
  }

  private boolean isFound(String id) {
    return found.contains(Hashes.of(id));
  }

  private static Stream<String> idsOf(BulkItem item) {
    return item.idSource() instanceof IdSource.Content(String former)
        ? Stream.of(item.id(), former)
        : Stream.empty();
  }
}
