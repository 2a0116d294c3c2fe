package io.evenkeel.tools.load;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The pass before the writes to an index that exists. It makes sure that no row replaces another
 * listing or doubles its own, unless the user has allowed it, and finds the id that each is under.
 */
final class Comparison {
  /**
   * What the user has allowed.
   *
   * @param replace a row may replace a different listing under its id
   * @param append a new row without an id may stand beside listings that it could be an edit of
   */
  record Allowed(boolean replace, boolean append) {}

  private final Allowed allowed;
  private final Namesakes namesakes;
  private final Namesakes.@Nullable Matching guessedIds;
  private final HitIds hitIds;
  private final ContentIds contentIds;

  Comparison(TargetIndex target, Allowed allowed, @Nullable String guessedField) {
    this.allowed = allowed;
    namesakes = new Namesakes(allowed.replace());
    guessedIds = guessedField == null ? null : namesakes.new Matching(target, guessedField);
    hitIds = new HitIds(target);
    contentIds = new ContentIds(target);
  }

  /** Takes the file's writes in order. */
  void compare(List<BulkItem> batch) {
    if (guessedIds != null) {
      guessedIds.match(batch);
    }
    if (!allowed.replace()) {
      hitIds.compare(batch);
    }
    contentIds.compare(batch);
  }

  Namesakes namesakes() {
    return namesakes;
  }

  /** Throws if the user must say what is to happen. */
  void finish() {
    hitIds.requireNoOtherListings();
    if (!allowed.append()) {
      contentIds.requireNoEditedRow();
    }
  }

  /** The write under its final id, unless it is reported. Call it in the file's order. */
  Optional<BulkItem> place(BulkItem item, RowTally tally) {
    return contentIds.place(namesakes.place(item), tally);
  }
}
