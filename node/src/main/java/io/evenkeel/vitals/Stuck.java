package io.evenkeel.vitals;

import io.evenkeel.wire.Since;

/** Tells a roll call that a server's disk or search index has stopped, and holds up writes. */
@Since(Stuck.LEVEL)
public record Stuck(int server) {
  public static final int LEVEL = 16;
}
