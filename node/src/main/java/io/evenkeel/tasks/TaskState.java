package io.evenkeel.tasks;

import org.jspecify.annotations.Nullable;

/**
 * A task as it was last reported.
 *
 * @param progress JSON, which this package does not read
 * @param result JSON too; null until the task has ended
 */
public record TaskState(
    Label label, long runningNanos, boolean cancelled, String progress, @Nullable String result) {
  /**
   * What never changes about a task.
   *
   * @param number unique on its router, across restarts
   * @param background its client has gone, and will learn how it ends only from the board
   */
  public record Label(
      String router,
      long number,
      String action,
      String description,
      long startMillis,
      boolean background) {
    /** A board keeps a thousand of these. */
    private static final int DESCRIPTION_CHARACTERS = 1000;

    public Label {
      if (description.codePointCount(0, description.length()) > DESCRIPTION_CHARACTERS) {
        int end = description.offsetByCodePoints(0, DESCRIPTION_CHARACTERS);
        description = description.substring(0, end) + "...";
      }
    }

    public String id() {
      return router + ":" + number;
    }
  }

  public boolean ended() {
    return result != null;
  }
}
