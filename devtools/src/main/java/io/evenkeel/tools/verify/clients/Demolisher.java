package io.evenkeel.tools.verify.clients;

import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Deletes the index, creates it again, and creates some of the same ids in it, over and over. It
 * must be the only writer. One thread may write while others read.
 */
final class Demolisher {
  private static final int BLOCK_SIZE = 60;
  private static final int LONGEST_EMPTY_MILLIS = 500;

  /** Often longer than searches may trail. */
  private static final int LONGEST_FILLED_MILLIS = 5_000;

  private final Session session;
  private final Routers routers;
  private final String block;
  private long revision;
  private volatile boolean begun;

  Demolisher(Session session) {
    this.session = session;
    this.routers = session.routers();
    this.block = BlockKind.SOLE.block(session.listings().run());
  }

  void step(SplittableRandom random) {
    long dropped = ++revision;
    if (!insist("deleted", () -> session.drop(routers.any(), block, dropped).decided())) {
      return;
    }
    Wait.sleep(Duration.ofMillis(random.nextInt(LONGEST_EMPTY_MILLIS)));
    if (!insist("created", () -> new Population(session).create().ok())) {
      return;
    }
    long created = ++revision;
    for (int router = 0; router < routers.count(); router++) {
      List<WriteIntent> changes =
          IntStream.iterate(router, n -> n < BLOCK_SIZE, n -> n + routers.count())
              .filter(n -> n < routers.count() || random.nextBoolean())
              .mapToObj(n -> WriteIntent.put(WriteIntent.id(block, n), created, Condition.CREATE))
              .toList();
      session.write(router, changes);
    }
    begun = true;
    Wait.sleep(Duration.ofMillis(random.nextInt(LONGEST_FILLED_MILLIS)));
  }

  /** Waits for the first deletion, which takes the listings of earlier clients. */
  void read(int router) {
    if (begun) {
      session.search(router, block, WriteIntent.ANY_SHADE);
      session.get(router, block);
    }
  }

  private boolean insist(String what, BooleanSupplier attempt) {
    return session.insist("the index being " + what, attempt);
  }
}
