package io.evenkeel.vitals;

import io.evenkeel.wire.Since;

/** Tells a roll call that a server is pledged to a group, so a newer map may have it in sync. */
@Since(Joiner.LEVEL)
public record Joiner(int server) {
  public static final int LEVEL = 16;
}
