package io.evenkeel.tools.bench;

import io.evenkeel.tools.bench.oracle.ModelAnswers;
import io.evenkeel.tools.bench.oracle.Oracle;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Searches;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Sends and checks searches flat out against a {@link StandIn}. That compiles this process's own
 * code, so that a run's first seconds measure the cluster. It also shows how fast this process can
 * go, with a full page of hits to check in every answer.
 */
final class BenchWarmUp {
  private static final int LISTINGS = 5_000;
  private static final int SEARCHES = 1_000;
  private static final int IN_FLIGHT = 256;
  private static final int ROUNDS = 4;

  private final Corpus corpus;
  private final Searches searches;
  private final Map<String, byte[]> replies = new ConcurrentHashMap<>();
  private final int[] fullPages;

  BenchWarmUp(Corpus real) {
    corpus = new Corpus(real.seed(), LISTINGS, real.author());
    searches = new Searches(corpus, Searches.Mix.FULL, real.seed());
    var model = new ModelAnswers(corpus);
    fullPages =
        IntStream.range(0, SEARCHES).parallel().filter(number -> prepare(model, number)).toArray();
  }

  /** Returns the last quarter of the time. */
  Step run(double seconds) {
    try (var standIn = new StandIn(replies);
        var client = new SearchClient(Endpoint.of(List.of(standIn.url())), _ -> "/_search")) {
      for (int round = 1; round < ROUNDS; round++) {
        round(client, seconds / ROUNDS);
      }
      return round(client, seconds / ROUNDS);
    }
  }

  private boolean prepare(ModelAnswers model, int number) {
    var search = searches.search(number);
    var answer = model.answer(search);
    replies.put(search.json(), ClientJson.bytes(answer));
    return answer.at("/hits/hits").size() == search.size();
  }

  private Step round(SearchClient client, double seconds) {
    CpuMeter.Reading before = CpuMeter.NONE.read();
    var tally = new StepTally(System.nanoTime());
    var sender =
        new SearchSender(client, new Oracle(corpus, new WriteTimes(LISTINGS)), searches, tally);
    for (int sent = 0; Waits.secondsSince(tally.startNanos()) < seconds; sent++) {
      sender.awaitFewerThan(IN_FLIGHT);
      sender.send(fullPages[sent % fullPages.length], System.nanoTime(), false);
    }
    sender.drain();
    return tally.step(
        0, Waits.secondsSince(tally.startNanos()), 0, CpuMeter.NONE.read().since(before));
  }
}
