package io.evenkeel.placement.moves;

import io.evenkeel.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads listings that may move, for all the groups that one server leads. */
final class Reading {
  private static final Logger LOG = LoggerFactory.getLogger(Reading.class);

  private final Loop loop;
  private final IndexQueues atOnce;
  private final IndexQueues givingWay;
  private final Runnable onRead;

  /** After each read it runs {@code onRead} on the loop. */
  Reading(MoveDriver.Tools tools, Runnable onRead) {
    loop = tools.loop();
    atOnce = new IndexQueues(tools.analysts());
    givingWay = new IndexQueues(tools.background());
    this.onRead = onRead;
  }

  /** Starts a read. Unless writes or a drain wait for it, it gives way to searches. */
  void start(long indexId, boolean pressing, Runnable read) {
    loop.requireInLoop();
    var _ =
        (pressing ? atOnce : givingWay)
            .take(
                indexId,
                () -> {
                  read.run();
                  return true;
                })
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    onRead.run();
                  } else {
                    LOG.warn("Could not read listings to move; trying again", failure);
                  }
                },
                loop);
  }
}
