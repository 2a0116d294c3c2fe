package io.evenkeel.rest.document;

import io.evenkeel.runtime.MemoryBudget;

/**
 * Says where each slice of a bulk ends. A large bulk goes in slices, so that its copies and word
 * lists never all exist at once.
 *
 * <p>A slice becomes a part for each group, and each part has its own claim, log entry, receipt and
 * messages. So in a cluster of many groups a slice grows by <em>steps</em>, for as long as the
 * router has memory to spare. See journal/a-wide-load.md.
 */
final class SliceSize {
  static final int STEP_BYTES = 4 << 20;
  static final int STEP_ACTIONS = 5_000;

  /** A step then has some twenty listings of the usual size for each of so many groups. */
  static final int GROUPS_PER_STEP = 64;

  /** A step's sources, words and analyses. The first step is not charged. */
  static final long STEP_HEAP_BYTES = 3L * STEP_BYTES;

  /** An update's size does not tell how large the listing that it reads is. */
  private static final int UPDATE_BYTES = 8 << 10;

  private final MemoryBudget.Claim memory;
  private final int mostSteps;
  private int steps = 1;
  private long bytes;
  private int actions;

  /** Updates may take a pass over the slice each, so their slices do not grow. */
  private boolean hasUpdates;

  SliceSize(MemoryBudget.Claim memory, int groups) {
    this.memory = memory;
    mostSteps = Math.ceilDiv(groups, GROUPS_PER_STEP);
  }

  static int weight(Action action) {
    return action.body().length() + (action.type() == Action.Type.UPDATE ? UPDATE_BYTES : 0);
  }

  /** Counts the action in, and says whether the slice ends with it. */
  boolean isFullWith(Action action) {
    bytes += weight(action);
    actions++;
    hasUpdates |= action.type() == Action.Type.UPDATE;
    if (bytes < (long) steps * STEP_BYTES && actions < steps * STEP_ACTIONS) {
      return hasUpdates && steps > 1;
    }
    boolean grows = !hasUpdates && steps < mostSteps && memory.addIfAmple(STEP_HEAP_BYTES);
    steps += grows ? 1 : 0;
    return !grows;
  }

  /** Gives back the last slice's memory, and begins the next. */
  void reset() {
    memory.add(-(steps - 1) * STEP_HEAP_BYTES);
    steps = 1;
    bytes = 0;
    actions = 0;
    hasUpdates = false;
  }
}
