package io.evenkeel.index.base;

import java.io.IOException;

/** There is no room for some of the index. Nothing is wrong with its files. */
public final class NoMemoryException extends IOException {
  private static final long serialVersionUID = 1;

  public NoMemoryException(long bytes) {
    super("memory has no room for " + Math.ceilDiv(bytes, 1 << 20) + " MiB of the search index");
  }
}
