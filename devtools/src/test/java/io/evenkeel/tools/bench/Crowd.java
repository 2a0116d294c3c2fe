package io.evenkeel.tools.bench;

import io.evenkeel.tools.client.Response;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Clients that each send their next search as soon as the last is answered or refused. */
final class Crowd {
  private final SearchClient client;
  private final List<String> bodies;
  private final int size;
  private final long startNanos = System.nanoTime();
  private final AtomicLong sent = new AtomicLong();
  private final LongAdder answered = new LongAdder();
  private final LongAdder refused = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final Semaphore gone = new Semaphore(0);
  private volatile boolean stopping;

  /** They start at once, and take the bodies in turn. */
  Crowd(SearchClient client, List<String> bodies, int size) {
    this.client = client;
    this.bodies = bodies;
    this.size = size;
    for (int user = 0; user < size; user++) {
      ask(user);
    }
  }

  private void ask(int user) {
    if (stopping) {
      gone.release();
      return;
    }
    client
        .send(user, bodies.get((int) (sent.getAndIncrement() % bodies.size())))
        .whenCompleteAsync(
            (reply, _) -> {
              tallyOf(reply).increment();
              ask(user);
            },
            client.threadOf(user));
  }

  private LongAdder tallyOf(Response reply) {
    if (reply == null) {
      return failed;
    }
    return reply.ok() ? answered : reply.status() == 429 ? refused : failed;
  }

  /** Waits for the last answers, and says how the crowd did until it was told to stop. */
  String stop() {
    stopping = true;
    String summary =
        "%d clients: %,.1f answered/s, %,d refused, %,d failed"
            .formatted(
                size, answered.sum() / Waits.secondsSince(startNanos), refused.sum(), failed.sum());
    gone.acquireUninterruptibly(size);
    return summary;
  }
}
