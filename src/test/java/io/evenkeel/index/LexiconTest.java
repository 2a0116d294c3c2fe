package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.kernel.Habits;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Terms that the kernel's cache lacks come from a lexicon, once Lucene has cost enough. */
class LexiconTest {
  private static final int WORDS = 300;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private IndexedServer server;

  // The test's own, on a clock that stands still, so that no renumbering drops a lexicon.
  private Kernel serving;
  private Kernel standby;

  @BeforeEach
  void searchUntilALexiconIsWritten() throws IOException, InterruptedException {
    server = new IndexedServer(folder, Sample.MAPPINGS).start();
    serving = new Kernel(folder, 1 << 24, 3, () -> 0);
    standby = new Kernel(folder, 1 << 24, 3, () -> 0);
    write(3_000);
    try (View view = open()) {
      Part own = part(view, 0, serving);
      // Terms that no listing has are never in the cache.
      for (int miss = 0; miss < 1_000; miss++) {
        own.byKernel(plan("none" + miss));
      }
    }
    awaitWriters();
  }

  @AfterEach
  void stop() {
    serving.close();
    standby.close();
    server.close();
  }

  @Test
  void itsTermsWithThoseOfNewerSegmentsGiveLucenesAnswers() throws IOException {
    double before = lexiconReads();
    for (int round = 0; round < 4; round++) {
      try (View view = open()) {
        Part own = part(view, 0, serving);
        for (int word = round; word < WORDS; word += 4) {
          assertAgrees(own, plan("w" + word));
        }
      }
      write(40);
    }
    assertThat(lexiconReads() - before).isEqualTo(WORDS);
  }

  @Test
  void theStandbyIndexHasOneBeforeItsFirstCover() throws IOException, InterruptedException {
    try (View view = open()) {
      Part own = part(view, 0, serving);
      Part cover = part(view, 1, standby);
      for (int pass = 0; pass < 2; pass++) {
        Habits.of(own.segments().edition(), cover.segments().edition());
      }
      awaitWriters();
      double before = lexiconReads();
      assertAgrees(cover, plan("w7"));
      assertThat(lexiconReads() - before).isEqualTo(1);
      assertThat(cover.byKernel(plan("w7")).total()).isPositive();
    }
  }

  @Test
  void itsTermsAreCachedFromTheirSecondUse() throws IOException {
    try (View view = open()) {
      Part own = part(view, 0, serving);
      double before = lexiconReads();
      for (int use = 1; use <= 4; use++) {
        assertAgrees(own, plan("w7"));
        assertThat(lexiconReads() - before).isEqualTo(Math.min(use, 2));
      }
    }
  }

  private View open() {
    return server.index().open(server.current(), IndexedServer.sharesOf(List.of(0, 1)));
  }

  /** Server 0's listings, which are in the serving index, or server 1's, in the standby. */
  private static Part part(View view, int owner, Kernel kernel) throws IOException {
    var owners = new Selection.Owners(0, Set.of(owner));
    return new Part(
        Segments.none().next(view.parts().get(owner).segments().reader(), kernel),
        new Selection(Map.of(0, owners, 1, owners, 2, owners)));
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      server.write("id" + random.nextInt(6_000), Sample.random(random).json(), i % 3 / 2);
    }
    server.refresh();
  }

  private static Plan plan(String word) {
    return Plan.of(new Node.Term("body", word, 1, 20), 10);
  }

  private static void assertAgrees(Part part, Plan plan) throws IOException {
    assertThat(part.byKernel(plan)).as(plan::toString).isEqualTo(part.byLucene(plan));
  }

  private static void awaitWriters() throws InterruptedException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("index-lexicon")) {
        thread.join();
      }
    }
  }

  private static double lexiconReads() {
    return PrometheusRegistry.defaultRegistry.scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals("evenkeel_index_term_reads"))
        .flatMap(metric -> ((CounterSnapshot) metric).getDataPoints().stream())
        .filter(point -> "lexicon".equals(point.getLabels().get("from")))
        .mapToDouble(point -> point.getValue())
        .sum();
  }
}
