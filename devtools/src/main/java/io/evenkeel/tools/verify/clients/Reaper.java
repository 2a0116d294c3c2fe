package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The only writer of one block, which it fills and then deletes a few listings at a time. The
 * moment that a delete is acknowledged, it counts the block through every router. It asks for no
 * hits, since a cluster could correct a count by the hits that it drops. Under faults, covers
 * answer for the deleted listings' owners.
 *
 * <p>A request with no reply may still be carried out later, so it then moves on to a new block.
 */
final class Reaper {
  private static final int BLOCK_SIZE = 30;
  private static final int MOST_AT_ONCE = 3;

  private final Session session;
  private int blocksUsed;
  private int left;
  private long revision;

  Reaper(Session session) {
    this.session = session;
  }

  void step(SplittableRandom random) {
    String block = session.listings().run() + "r" + blocksUsed;
    boolean fills = left == 0;
    int kept = fills ? 0 : Math.max(0, left - 1 - random.nextInt(MOST_AT_ONCE));
    revision++;
    List<WriteIntent> changes =
        IntStream.range(kept, fills ? BLOCK_SIZE : left)
            .mapToObj(n -> WriteIntent.id(block, n))
            .map(
                id ->
                    fills
                        ? WriteIntent.put(id, revision, Condition.NONE)
                        : WriteIntent.delete(id, revision, Condition.NONE))
            .toList();
    Event.Call call = session.write(session.routers().any(), changes).getFirst().call();
    left = fills ? BLOCK_SIZE : kept;
    countEverywhere(block, random.nextBoolean());
    if (call.status() == Event.NO_REPLY) {
      blocksUsed++;
      left = 0;
    }
  }

  /** Each router is asked in one form and then in the other. */
  private void countEverywhere(String block, boolean facetedFirst) {
    int routers = session.routers().count();
    IntStream.range(0, routers)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                routers,
                router ->
                    List.of(
                        session.count(router, block, WriteIntent.ANY_SHADE, facetedFirst),
                        session.count(router, block, WriteIntent.ANY_SHADE, !facetedFirst))))
        .forEach(_ -> {});
  }
}
