package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A block with external versions that is deleted as the run begins. Its old versions are sent again
 * until the run ends, long after other deletes are forgotten, and must never be accepted.
 */
final class Graveyard {
  private static final int SIZE = 60;

  private final Session session;
  private final List<String> ids;

  Graveyard(Session session) {
    this.session = session;
    String block = session.listings().run() + "graves";
    ids = IntStream.range(0, SIZE).mapToObj(n -> WriteIntent.id(block, n)).toList();
  }

  void dig() {
    replay();
    session.write(
        0, ids.stream().map(id -> WriteIntent.delete(id, 2, Condition.EXTERNAL)).toList());
  }

  void replay() {
    session.write(
        session.routers().any(),
        ids.stream().map(id -> WriteIntent.put(id, 1, Condition.EXTERNAL)).toList());
  }
}
