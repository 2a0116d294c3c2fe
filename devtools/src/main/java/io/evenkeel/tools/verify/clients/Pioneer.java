package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Starts block after block that has generated ids or a new field, and writes each listing once.
 * Thread-safe.
 */
final class Pioneer {
  private static final int BLOCK_SIZE = 6;
  private static final int RECENT_BLOCKS = 6;

  /** Short of the index's limit, which other runs approach too. */
  private static final int MOST_FIELDS = 950;

  private static final List<BlockKind> WITH_FIELDS =
      List.of(BlockKind.DYNAMIC, BlockKind.STRICT, BlockKind.LAX);

  private final Session session;
  private final Routers routers;
  private final Listings listings;
  private final List<String> written = new CopyOnWriteArrayList<>();
  private int blocksUsed;

  Pioneer(Session session) {
    this.session = session;
    this.routers = session.routers();
    this.listings = session.listings();
  }

  void postListings(SplittableRandom random) {
    write(newBlock(BlockKind.POSTED), random);
  }

  void addField(SplittableRandom random) {
    var mapping = routers.send(Request.get(listings.path("/_mapping")));
    if (!mapping.ok() || mapping.body().findValues("type").size() >= MOST_FIELDS) {
      return;
    }
    BlockKind kind = WITH_FIELDS.get(random.nextInt(WITH_FIELDS.size()));
    String block = newBlock(kind);
    if (kind == BlockKind.DYNAMIC || session.declare(routers.any(), block)) {
      write(block, random);
    }
  }

  /** Mostly of a new block, since a router or server may trail the newest mapping. */
  void read(SplittableRandom random) {
    int count = written.size();
    if (count > 0) {
      int oldest = random.nextInt(4) == 0 ? 0 : Math.max(0, count - RECENT_BLOCKS);
      String block = written.get(random.nextInt(oldest, count));
      session.search(routers.any(), block, WriteIntent.ANY_SHADE);
      session.get(routers.any(), block);
    }
  }

  private synchronized String newBlock(BlockKind kind) {
    return kind.block(listings.run() + "p" + blocksUsed++);
  }

  /** One listing alone and the rest in a bulk, each through any router. */
  private void write(String block, SplittableRandom random) {
    List<WriteIntent> changes =
        IntStream.range(0, BLOCK_SIZE)
            .mapToObj(n -> WriteIntent.put(WriteIntent.id(block, n), 1, Condition.CREATE))
            .toList();
    int first = random.nextBoolean() ? 1 : BLOCK_SIZE - 1;
    session.write(routers.any(), changes.subList(0, first));
    session.write(routers.any(), changes.subList(first, BLOCK_SIZE));
    written.add(block);
  }
}
