package io.evenkeel.store;

import org.jspecify.annotations.Nullable;

/** The record store could not be read or written. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean refusal;

  public StoreException(String message, @Nullable Throwable cause) {
    this(message, cause, false);
  }

  private StoreException(String message, @Nullable Throwable cause, boolean refusal) {
    super(message, cause);
    this.refusal = refusal;
  }

  static StoreException refusal(String message) {
    return new StoreException(message, null, true);
  }

  /** Whether the store is not this server's to use, so that opening it again cannot help. */
  public boolean isRefusal() {
    return refusal;
  }
}
