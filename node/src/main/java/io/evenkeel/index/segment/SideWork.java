package io.evenkeel.index.segment;

import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.Platform;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a structure that searches have shown a use for, while they go on without it. One thread of
 * low priority does all such work, in order. Thread-safe.
 */
public final class SideWork {
  private static final Logger LOG = LoggerFactory.getLogger(SideWork.class);
  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(Background.threads("index-side-work"));

  private final AtomicBoolean pending = new AtomicBoolean();

  /**
   * Does nothing if its last task has not ended. The caller must hold the segment that it reads.
   */
  public void start(Segment segment, Runnable task) {
    if (!pending.getAndSet(true)) {
      segment.retain();
      Platform.threads(THREAD).execute(() -> run(segment, task));
    }
  }

  private void run(Segment segment, Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | InternalError e) {
      LOG.warn("A structure that makes searches quicker could not be built", e);
    } finally {
      segment.release();
      pending.set(false);
    }
  }
}
