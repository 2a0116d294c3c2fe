package io.evenkeel.runtime;

import java.time.Duration;

/** The setting that shortens a node's warm-ups, or with 0 turns them off. */
public final class WarmUps {
  private static final String MILLIS = "evenkeel.rehearsalMillis";

  public static final boolean ARE_ON = Long.getLong(MILLIS, 1) > 0;

  private WarmUps() {}

  /** How long a rehearsal may take. */
  public static Duration longest(Duration usual) {
    return Duration.ofMillis(Long.getLong(MILLIS, usual.toMillis()));
  }
}
