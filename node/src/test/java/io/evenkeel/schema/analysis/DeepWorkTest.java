package io.evenkeel.schema.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class DeepWorkTest {
  /** The simulator would go on meanwhile, and the real thread would then add an event beside it. */
  @Test
  void itsCallerWaitsForNoFuture() {
    Thread caller = Thread.currentThread();

    Object blocker = Budget.runAside(Budget.For.LISTING, () -> blockerOf(caller));

    assertThat(blocker).isNotInstanceOf(CompletableFuture.AsynchronousCompletionTask.class);
  }

  private static Object blockerOf(Thread thread) {
    Object blocker;
    while ((blocker = LockSupport.getBlocker(thread)) == null) {
      Thread.onSpinWait();
    }
    return blocker;
  }
}
