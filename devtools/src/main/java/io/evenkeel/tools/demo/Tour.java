package io.evenkeel.tools.demo;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.bench.CorpusLoader;
import io.evenkeel.tools.bench.CpuMeter;
import io.evenkeel.tools.bench.Driver;
import io.evenkeel.tools.bench.Part;
import io.evenkeel.tools.bench.SendSchedule;
import io.evenkeel.tools.bench.Step;
import io.evenkeel.tools.bench.Target;
import io.evenkeel.tools.bench.Workload;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Searches.Mix;

/** What the demo does with a running cluster. */
record Tour(Target target, Corpus corpus, int servers, Page page) {
  private static final int LOAD_CONNECTIONS = 2;
  private static final int SEARCHES_PER_SECOND =
      Math.min(100, 10 * Runtime.getRuntime().availableProcessors());
  private static final int WRITES_PER_SECOND = 10;
  private static final String NURSES_NEAR_NEW_YORK =
      """
      {"query": {"bool": {
         "must": {"multi_match": {"query": "registered nurse", "operator": "and",
                                  "fields": ["title^3", "description"]}},
         "filter": {"geo_distance": {"distance": "150km",
                                     "location": {"lat": 40.71, "lon": -74.01}}}}},
       "size": 5,
       "aggs": {"types": {"terms": {"field": "job_type"}}}}""";

  /** Returns whether every answer was right. */
  boolean run(int seconds) {
    load();
    search();
    page.heading("How evenly the words are spread");
    new BalanceTour(target.client(), new HashBaseline(corpus, servers), page).run();
    return searchUnderWrites(seconds);
  }

  private void load() {
    page.heading("Loading made-up job listings");
    target.create(servers, 2);
    CorpusLoader.Loaded loaded =
        new CorpusLoader(target, corpus, Part.WHOLE, LOAD_CONNECTIONS, CorpusLoader.BATCH)
            .load(_ -> {});
    page.say(
        "%,d listings of about %d words in %.0f s, each on disk before it was acknowledged.",
        loaded.listings(), corpus.author().words(), loaded.seconds());
  }

  private void search() {
    page.heading("Searching for 'registered nurse' within 150 km of New York");
    var request = Request.post(target.path("/_search"), NURSES_NEAR_NEW_YORK);
    JsonNode answer = target.client().send(request).orThrow().json();
    for (JsonNode hit : answer.at("/hits/hits")) {
      JsonNode job = hit.path("_source");
      page.say(
          "%-34.34s %-24.24s %s",
          job.path("title").asText(), job.path("employer").asText(), job.path("city").asText());
    }
    String types =
        answer
            .at("/aggregations/types/buckets")
            .valueStream()
            .map(bucket -> bucket.path("doc_count") + " " + bucket.path("key").asText())
            .collect(joining(", "));
    page.say("%s matches: %s.", answer.at("/hits/total/value"), types);
  }

  private boolean searchUnderWrites(int seconds) {
    page.heading("Searching while listings are added, edited and deleted");
    var workload = new Workload("demo", Mix.FULL, WRITES_PER_SECOND, 0);
    try (var driver = new Driver(target, corpus, Part.WHOLE, CpuMeter.NONE, Integer.MAX_VALUE)) {
      page.say(
          "Warming up, then %d searches and %d writes a second for %d s.",
          SEARCHES_PER_SECOND, WRITES_PER_SECOND, seconds);
      Step warmUp = driver.run(workload, new SendSchedule.Flat(seconds));
      Step step = driver.run(workload, new SendSchedule.Open(SEARCHES_PER_SECOND, seconds, false));
      describe(step);
      return warmUp.count(Outcome.WRONG) == 0 && step.count(Outcome.CORRECT) == step.searches();
    }
  }

  private void describe(Step step) {
    page.say(
        "Answers:   %,d of %,d complete and correct, by a scan of the listings.",
        step.count(Outcome.CORRECT), step.searches());
    page.say(
        "Searches:  %.0f ms at the median, %.0f ms at p99.",
        step.latency().p50Millis(), step.latency().p99Millis());
    page.say(
        "Writes:    %.0f ms at the median, %.0f ms at p99; %d probed, all searchable in %.1f s.",
        step.writing().latency().p50Millis(),
        step.writing().latency().p99Millis(),
        step.writing().visibility().count(),
        step.writing().visibility().maxMillis() / 1e3);
    page.say("These JVMs are cold and share a machine; 'bench' measures a warm cluster.");
    step.problems().forEach(problem -> page.say("%s", problem));
  }
}
