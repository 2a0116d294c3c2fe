package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The only writer of one block, which it edits with each kind of refresh, and deletes from by
 * query. It searches straight after each step. A request with no reply may still be carried out
 * later, so the sweeper then moves on to a new block.
 */
final class Sweeper {
  private static final int BLOCK_SIZE = 40;
  private static final int EDITS = 12;

  private final Session session;
  private final Routers routers;
  private int blocksUsed;
  private long revision = 1;

  Sweeper(Session session) {
    this.session = session;
    this.routers = session.routers();
  }

  void step(SplittableRandom random) {
    String block = session.listings().run() + "w" + blocksUsed;
    boolean answered =
        switch (random.nextInt(6)) {
          case 0 -> edit(block, "true", random);
          case 1 -> edit(block, "wait_for", random);
          case 2 -> editAndRefresh(block, random);
          // The indexes have yet to see these edits, some of which save a listing from the sweep.
          default -> edit(block, Session.NO_REFRESH, random) && sweep(block, random);
        };
    IntStream.range(0, WriteIntent.SHADES)
        .forEach(shade -> session.search(routers.any(), block, shade));
    session.get(routers.any(), block);
    blocksUsed += answered ? 0 : 1;
  }

  private boolean edit(String block, String refresh, SplittableRandom random) {
    List<WriteIntent> changes =
        random
            .ints(random.nextInt(4) == 0 ? 1 : EDITS, 0, BLOCK_SIZE)
            .distinct()
            .mapToObj(n -> WriteIntent.put(WriteIntent.id(block, n), revision++, Condition.NONE))
            .toList();
    return session.write(routers.any(), changes, refresh).getFirst().call().status()
        != Event.NO_REPLY;
  }

  private boolean editAndRefresh(String block, SplittableRandom random) {
    boolean answered = edit(block, Session.NO_REFRESH, random);
    session.refresh(routers.any());
    return answered;
  }

  private boolean sweep(String block, SplittableRandom random) {
    int shade = random.nextInt(WriteIntent.SHADES);
    boolean refresh = random.nextInt(4) == 0;
    return session.sweep(routers.any(), block, shade, revision++, refresh).call().status()
        != Event.NO_REPLY;
  }
}
