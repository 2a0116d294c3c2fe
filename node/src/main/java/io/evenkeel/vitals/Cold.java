package io.evenkeel.vitals;

import io.evenkeel.wire.Since;

/** A server's word that it has just restarted, and Java is still compiling its searches. */
@Since(Cold.LEVEL)
public record Cold(int server) {
  public static final int LEVEL = 17;
}
