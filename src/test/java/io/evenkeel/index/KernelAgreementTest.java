package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.IndexFolder.Duty;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Partial;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the kernel to Lucene's answers, to the last bit of every score. */
class KernelAgreementTest {
  private static final int IDS = 9_000;
  private static final List<List<Share>> SHARES =
      List.of(
          IndexedServer.OWN,
          IndexedServer.OWN.stream().filter(share -> share.group() != 1).toList(),
          IndexedServer.sharesOf(List.of(2)));

  @TempDir Path folder;
  private final AtomicInteger compared = new AtomicInteger();
  private final AtomicInteger declined = new AtomicInteger();

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesInOldAndNewViewsThroughMergesAndRenumbering(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random);
    List<Plan> recurring = Sample.some(25, plans::plan);
    Deque<View> views = new ArrayDeque<>();
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      for (int round = 0; round < 24; round++) {
        write(server, random, round == 2 ? IDS : 1 + random.nextInt(round % 3 == 0 ? 900 : 40));
        server.skip(Duration.ofSeconds(random.nextInt(4) == 0 ? 3_000 : 0));
        views.add(server.index().open(server.current(), SHARES.get(random.nextInt(3))));
        for (View view : List.of(views.getLast(), views.getFirst())) {
          recurring.stream().filter(_ -> random.nextBoolean()).forEach(plan -> compare(view, plan));
          Sample.some(12, plans::plan).forEach(plan -> compare(view, plan));
        }
        while (views.size() > random.nextInt(4)) {
          views.remove().close();
        }
      }
      views.forEach(View::close);
    }
    assertThat(compared.get()).isGreaterThan(declined.get() / 3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesWhileOtherThreadsExtendWhatItReads(long seed) {
    var random = new Random(seed);
    List<Plan> plans = Sample.some(20, new RandomPlans(random)::plan);
    var done = new AtomicBoolean();
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, 500);
      Runnable searching =
          () -> {
            do {
              try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
                plans.forEach(plan -> compare(view, plan));
              }
            } while (!done.get());
          };
      var searchers =
          IntStream.range(0, 3)
              .mapToObj(_ -> CompletableFuture.runAsync(searching, Thread.ofPlatform()::start))
              .toList();
      try {
        IntStream.range(0, 40).forEach(_ -> write(server, random, 1 + random.nextInt(80)));
      } finally {
        done.set(true);
      }
      searchers.forEach(CompletableFuture::join);
    }
    assertThat(compared.get()).isPositive();
  }

  @Test
  void pagesThroughASortThatEndsWithTheId() throws IOException {
    var random = new Random(1);
    var pay = new SortKey.Numeric("pay", true, false, Long.MIN_VALUE);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, 1_500);
      try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
        Part part = view.parts().getFirst();
        for (SortKey first : List.of(pay, new SortKey.Score(true))) {
          List<SortKey> sort = List.of(first, new SortKey.Id(first.equals(pay)));
          List<SortValue> after = List.of();
          for (int page = 0; page < 12; page++) {
            var plan = new Plan(Node.ALL, null, sort, after, 20, true, List.of());
            Partial answer = part.byKernel(plan);
            assertThat(answer).as(plan::toString).isEqualTo(part.byLucene(plan));
            after = answer.hits().getLast().sort();
          }
        }
      }
    }
  }

  @Test
  void searchesOfTheLastTableStayInTheKernelWhileTheNextIsPrepared() throws IOException {
    var random = new Random(1);
    var words = List.of(new Node.Phrase.Word("w0", 0), new Node.Phrase.Word("w1", 1));
    Plan plan = Plan.of(new Node.Phrase("body", words, 0, 2, 20), 10);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start();
        var kernel = new Kernel(folder, 1 << 24, 3, () -> 0)) {
      write(server, random, 200);
      try (View old = server.index().open(server.current(), IndexedServer.OWN)) {
        Part last = ownPart(old.parts().getFirst().segments().reader(), kernel);
        compare(last, plan);
        write(server, random, 2_000); // More than the table has room for.
        try (View newer = server.index().open(server.current(), IndexedServer.OWN)) {
          compare(ownPart(newer.parts().getFirst().segments().reader(), kernel), plan);
          compare(last, plan);
        }
      }
    }
    assertThat(declined.get()).isZero();
  }

  @Test
  void aQueryThatOnlyLuceneCanScoreIsNotTakenForAFilter() {
    var words = List.of(new Node.Phrase.Word("w0", 0), new Node.Phrase.Word("w1", 1));
    Plan plan = Plan.of(new Node.PhrasePrefix(new Node.Phrase("body", words, 1, 2, 20)), 10);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, new Random(1), 200);
      try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
        compare(view, plan);
        assertThat(view.search(plan).hits().getFirst().score()).isPositive();
      }
    }
  }

  @Test
  void agreesWithACacheThatKeepsForgettingAndStandsAsideWithASmallerOne() throws IOException {
    var random = new Random(1);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, 500);
    }
    try (var index = IndexFolder.open(folder.resolve("serving"), Duty.SERVING, 1, () -> 0)) {
      IndexReader reader = index.refresh().reader();
      Part part = ownPart(reader, new Kernel(folder, 60_000, 3, () -> 0));
      Sample.some(200, new RandomPlans(random)::plan).forEach(plan -> compare(part, plan));

      assertThat(compared.get()).isPositive();
      assertThat(new Kernel(folder, 6_000, 3, () -> 0).advance(reader, List.of())).isNull();
    }
  }

  private static Part ownPart(IndexReader reader, Kernel kernel) throws IOException {
    var own = new Selection.Owners(0, Set.of(0));
    return new Part(
        Segments.none().next(reader, kernel), new Selection(Map.of(0, own, 1, own, 2, own)));
  }

  private static void write(IndexedServer server, Random random, int count) {
    for (int i = 0; i < count; i++) {
      byte[] source = random.nextInt(8) == 0 ? null : Sample.random(random).json();
      // Most are this server's, so that its table gets more than one run of words.
      int owner = Math.max(0, random.nextInt(10) - 7);
      server.write("id" + random.nextInt(random.nextInt(8) == 0 ? 100 : IDS), source, owner);
    }
    server.refresh();
  }

  private void compare(View view, Plan plan) {
    compare(view.parts().getFirst(), plan);
  }

  private void compare(Part part, Plan plan) {
    try {
      Partial kernel = part.byKernel(plan);
      for (int use = 0; kernel == null && use < 3; use++) {
        kernel = part.byKernel(plan);
      }
      (kernel == null ? declined : compared).incrementAndGet();
      if (kernel != null) {
        Partial lucene = part.byLucene(plan);
        assertThat(kernel.total()).as(plan::toString).isEqualTo(lucene.total());
        assertThat(kernel.hits()).as(plan::toString).isEqualTo(lucene.hits());
        assertThat(PlainScan.comparable(kernel.aggs()))
            .as(plan::toString)
            .isEqualTo(PlainScan.comparable(lucene.aggs()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
