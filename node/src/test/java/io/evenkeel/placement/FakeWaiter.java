package io.evenkeel.placement;

import io.evenkeel.replication.Placer;
import java.util.concurrent.CompletableFuture;

/** Stands for a parked part, which is woken at most once. */
public final class FakeWaiter implements Placer.Waiter {
  private final Placer.Rank rank;
  private final Runnable retry;
  private boolean over;

  public FakeWaiter(long arrivedNanos, Runnable retry) {
    rank = new Placer.Rank(true, arrivedNanos);
    this.retry = retry;
  }

  @Override
  public Object part() {
    return this;
  }

  @Override
  public Placer.Rank rank() {
    return rank;
  }

  @Override
  public boolean isOver() {
    return over;
  }

  @Override
  public CompletableFuture<Void> wake() {
    if (!over) {
      over = true;
      retry.run();
    }
    return CompletableFuture.completedFuture(null);
  }
}
