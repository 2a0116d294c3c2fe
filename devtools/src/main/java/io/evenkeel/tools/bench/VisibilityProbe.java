package io.evenkeel.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Write;
import java.util.concurrent.CompletionException;

/**
 * Searches for one acknowledged add or delete until it shows. It asks for a count, as a hit might
 * be corrected from a record store while the index still lags.
 */
record VisibilityProbe(
    SearchClient client, WriteTimes ledger, Write write, long acknowledgedNanos) {
  private static final long EVERY_NANOS = WriteTimes.VISIBLE_WITHIN_NANOS / 8;
  private static final int MAX_POLLS = 24;

  private enum Sight {
    SHOWN,
    MISSED,
    NO_ANSWER
  }

  void run(StepTally tally) {
    boolean late = false;
    for (int poll = 1; poll <= MAX_POLLS; poll++) {
      Waits.until(acknowledgedNanos + poll * EVERY_NANOS);
      long waitedNanos = System.nanoTime() - acknowledgedNanos;
      Sight sight = look();
      if (!ledger.isNewest(write)) {
        return;
      }
      late |= sight == Sight.MISSED && waitedNanos >= WriteTimes.VISIBLE_WITHIN_NANOS;
      if (sight == Sight.SHOWN || (late && waitedNanos >= MAX_POLLS * EVERY_NANOS)) {
        tally.probed(waitedNanos, late);
        return;
      }
    }
  }

  private Sight look() {
    String body =
        "{\"size\":0,\"query\":{\"ids\":{\"values\":[\"" + Advert.id(write.number()) + "\"]}}}";
    Response reply;
    try {
      reply = client.send((int) (write.revision() % SearchClient.USERS), body).join();
    } catch (CompletionException noReply) {
      return Sight.NO_ANSWER;
    }
    JsonNode answer = reply.ok() ? reply.json() : null;
    if (answer == null || !TimedReply.isComplete(answer)) {
      return Sight.NO_ANSWER;
    }
    long expected = write.kind() == Write.Kind.DELETE ? 0 : 1;
    return TimedReply.total(answer) == expected ? Sight.SHOWN : Sight.MISSED;
  }
}
