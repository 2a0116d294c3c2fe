package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes two listings with no condition, from several threads at once. One is put and deleted, and
 * the other updated. So whenever one router is slow, the others' writes supersede its own.
 */
final class Racer {
  private final Session session;
  private final String replaced;
  private final String updated;
  private final AtomicLong revisions = new AtomicLong();

  Racer(Session session) {
    this.session = session;
    String block = BlockKind.RACED.block(session.listings().run());
    replaced = WriteIntent.id(block, 0);
    updated = WriteIntent.id(block, 1);
  }

  /** Any thread may call. */
  void step(int router, SplittableRandom random) {
    Verb verb = List.of(Verb.PUT, Verb.PUT, Verb.DELETE, Verb.UPSERT).get(random.nextInt(4));
    String id = verb == Verb.UPSERT ? updated : replaced;
    session.race(router, new WriteIntent(id, revisions.incrementAndGet(), verb, Condition.NONE, 0));
    if (random.nextInt(4) == 0) {
      session.get(router, List.of(replaced, updated));
    }
  }
}
