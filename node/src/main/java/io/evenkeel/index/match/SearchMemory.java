package io.evenkeel.index.match;

import io.evenkeel.query.result.AnswerRoom;

/**
 * The account of all that one search takes beyond what its thread keeps. Most searches stay within
 * a free allowance, and touch nothing that threads share. Others draw on the {@link WorkingRoom}.
 * See journal/working-memory.md.
 */
final class SearchMemory {
  private static final long FREE_BYTES = 2 << 20;
  private static final long STEP_BYTES = 1 << 20;
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final WorkingRoom room;
  private final SearchBudget budget;
  private long usedBytes;
  private long drawnBytes;

  SearchMemory(WorkingRoom room, SearchBudget budget) {
    this.room = room;
    this.budget = budget;
  }

  /** Call it before allocating, or with a negative number afterwards. It may wait, or throw. */
  void take(long bytes) {
    usedBytes += bytes;
    if (bytes > 0 && usedBytes > FREE_BYTES + drawnBytes) {
      draw(usedBytes - FREE_BYTES - drawnBytes + STEP_BYTES);
    }
  }

  private void draw(long bytes) {
    if (usedBytes > MOST_BYTES) {
      throw AnswerRoom.tooLarge("a search's working memory with that of its clauses", MOST_BYTES);
    }
    while (!room.tryTake(this, bytes)) {
      budget.expectToWait();
      try {
        room.awaitChange();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw SearchBudget.unwanted();
      }
    }
    drawnBytes += bytes;
  }

  /** Ends the search. */
  void clear() {
    if (drawnBytes > 0) {
      room.giveBack(this, drawnBytes);
    }
    usedBytes = 0;
    drawnBytes = 0;
  }
}
