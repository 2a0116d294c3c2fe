package io.evenkeel.index.base;

import java.util.concurrent.CancellationException;

/** Lets a fold be cancelled between its steps. */
public final class FoldPace {
  private volatile boolean cancelled;

  /** One that nobody else holds, and so is never cancelled. */
  public static FoldPace full() {
    return new FoldPace();
  }

  /** Makes the fold give up. Any thread may call it. */
  public void cancel() {
    cancelled = true;
  }

  void step() {
    look();
  }

  @SuppressWarnings("UnusedVariable")
  void steps(int count) {
    look();
  }

  void look() {
    if (cancelled) {
      throw new CancellationException();
    }
  }
}
