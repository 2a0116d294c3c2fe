package io.evenkeel.index.base;

import java.io.IOException;

/** There is no room for a base's copy. Nothing is wrong with its file. */
public final class NoMemoryException extends IOException {
  private static final long serialVersionUID = 1;

  NoMemoryException(long bytes) {
    super("memory has no room for " + Math.ceilDiv(bytes, 1 << 20) + " MiB of the search index");
  }
}
