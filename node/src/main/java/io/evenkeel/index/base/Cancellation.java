package io.evenkeel.index.base;

import java.util.concurrent.CancellationException;

/** Lets a fold be stopped between its steps. */
public final class Cancellation {
  private volatile boolean cancelled;

  /** Makes the fold give up. Any thread may call it. */
  public void cancel() {
    cancelled = true;
  }

  /** The fold calls this after each short step of work. */
  public void check() {
    if (cancelled) {
      throw new CancellationException();
    }
  }
}
