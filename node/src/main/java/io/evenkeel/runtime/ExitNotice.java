package io.evenkeel.runtime;

import io.evenkeel.wire.Since;

/**
 * Says that the process of the run which had that secret has exited. It comes from no node, and so
 * needs no certificate: only that run's neighbours and its watcher know the secret.
 */
@Since(ExitNotice.LEVEL)
public record ExitNotice(long secret) implements Message {
  public static final int LEVEL = 17;

  /** What a watcher sends to a node's port, followed by the secret in 16 hexadecimal digits. */
  public static final String PREFIX = "EXIT";
}
