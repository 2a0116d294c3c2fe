package io.evenkeel.tools.bench;

import io.evenkeel.tools.bench.oracle.Oracle;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.bench.oracle.Verdict;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.wire.Hashes;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sends one step's searches, and has each answer checked and tallied as it arrives. */
final class SearchSender {
  private final SearchClient client;
  private final Oracle oracle;
  private final Searches searches;
  private final StepTally tally;
  private final Semaphore answered = new Semaphore(0);
  private int lastUser;
  private int inFlight;

  SearchSender(SearchClient client, Oracle oracle, Searches searches, StepTally tally) {
    this.searches = searches;
    this.client = client;
    this.oracle = oracle;
    this.tally = tally;
  }

  /** The client's threads make the searches, as one thread could not keep a fast schedule. */
  void send(long number, long dueNanos, boolean inSample) {
    int user = (lastUser + 1) % SearchClient.USERS;
    lastUser = user;
    inFlight++;
    client.threadOf(user).execute(() -> ask(user, searches.search(number), dueNanos, inSample));
  }

  private void ask(int user, Search search, long dueNanos, boolean inSample) {
    String body = search.json();
    long sentNanos = System.nanoTime();
    client
        .send(user, body)
        .whenComplete(
            (reply, failure) -> {
              long now = System.nanoTime();
              Verdict verdict =
                  reply == null ? failed(failure) : judge(search, sentNanos, now, reply, inSample);
              tally.searched(search, Hashes.of(body), dueNanos, now, verdict);
              answered.release();
            });
  }

  void awaitFewerThan(int limit) {
    for (; inFlight >= limit; inFlight--) {
      answered.acquireUninterruptibly();
    }
  }

  void drain() {
    awaitFewerThan(1);
  }

  private Verdict judge(Search search, long sentNanos, long now, Response reply, boolean inSample) {
    if (!reply.ok()) {
      Outcome outcome = reply.status() == 429 ? Outcome.SHED : Outcome.FAILED;
      return new Verdict(outcome, reply.status() + " " + reply.reason());
    }
    try {
      var answer = new TimedReply(search, sentNanos, now, reply.json());
      Verdict verdict = oracle.checkQuickly(answer);
      if (inSample && verdict.correct()) {
        tally.sampled(answer);
      }
      return verdict;
    } catch (RuntimeException unreadable) {
      return failed(unreadable);
    }
  }

  private static Verdict failed(@Nullable Throwable failure) {
    return new Verdict(Outcome.FAILED, String.valueOf(failure));
  }
}
