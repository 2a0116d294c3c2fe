package io.evenkeel.statistics;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forty servers count some 10,000 terms, of which a version spells out 100. */
class CensusTest {
  private static final int SERVERS = 40;
  private static final Edition INDEX = new Edition(7_000, 0);
  private static final RareLimit ROOMY = new RareLimit(10_000, 300, 500);

  private final SimWorld world = new SimWorld(1);
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(SERVERS, SERVERS, 3, 1), world::nowNanos);
  private final String[][] titles = new String[SERVERS][];
  private final Map<String, Long> truth = new TreeMap<>();
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<Census> censuses = new ArrayList<>();

  @BeforeEach
  void start() {
    maps.apply(maps.current().raising(FeatureLevel.NEWEST));
    var random = new Random(1);
    for (int server = 0; server < SERVERS; server++) {
      titles[server] = new String[100];
      Arrays.setAll(titles[server], _ -> title(random));
      boot(server);
    }
    world.runFor(Duration.ofSeconds(1));
  }

  private String title(Random random) {
    return random
        .doubles(20)
        .mapToObj(draw -> "w" + (int) Math.pow(20_000, draw))
        .distinct()
        .peek(word -> truth.merge(word, 1L, Long::sum))
        .collect(joining(" "));
  }

  @Test
  void everyTermHasItsExactCount() {
    Census.Result result = count(ROOMY);

    assertThat(result.rare().partCount()).isGreaterThan(5);
    assertThat(statistics(result).terms("title")).hasSizeBetween(90, 100);
    assertExact(statistics(result));
    assertThat(statistics(result).docFreq("title", "unseen")).isOne();
  }

  @Test
  void theCountsDoNotDependOnWhichServerHoldsWhat() {
    long before = statistics(count(ROOMY)).digest();
    String[] all = Arrays.stream(titles).flatMap(Arrays::stream).toArray(String[]::new);
    Arrays.fill(titles, new String[0]);
    titles[7] = all;

    assertThat(statistics(count(ROOMY)).digest()).isEqualTo(before);
  }

  @Test
  void pastTheLimitOnlyTheRarestShareACount() {
    Census.Result result = count(new RareLimit(1_000, 300, 200));
    long floor = result.rare().floor();
    Statistics statistics = statistics(result);

    assertThat(truth.values().stream().filter(count -> count > floor)).hasSizeBetween(900, 1_100);
    truth.forEach(
        (term, count) -> {
          long found = statistics.docFreq("title", term);
          if (count > floor) {
            assertThat(found).as(term).isEqualTo(count);
          } else {
            assertThat(found).as(term).isStrictlyBetween(1L, floor);
          }
        });
  }

  @Test
  void aTermThatServersLeaveOutOfTheirCommonestIsStillSummed() {
    // This server has so many terms of one listing that it passes none of them up.
    titles[3] = Arrays.copyOf(titles[3], 400);
    for (int i = 100; i < 400; i++) {
      titles[3][i] =
          IntStream.range(1_000 * i, 1_000 * (i + 1)).mapToObj(n -> "u" + n).collect(joining(" "));
    }

    assertExact(statistics(count(new RareLimit(10_000, 50_000, 500))));
  }

  @Test
  void writesDuringACountDoNotShowInIt() {
    var taken =
        begin(
            ROOMY,
            missing -> {
              Arrays.fill(titles, new String[0]);
              return missing.isEmpty();
            });
    world.runFor(Duration.ofSeconds(30));

    assertExact(statistics(taken.resultNow().orElseThrow()));
  }

  @Test
  void aServerThatRestartsBetweenTwoRangesIsMissing() {
    int[] questions = {0};
    var taken =
        begin(
            ROOMY,
            missing -> {
              if (++questions[0] == 5) {
                boot(9);
              }
              return missing.isEmpty();
            });
    world.runFor(Duration.ofSeconds(30));

    assertThat(taken.resultNow()).isEmpty();
    assertExact(statistics(count(ROOMY)));
  }

  @Test
  void anExtractHasTheRareCountsThatWereAskedFor() {
    Statistics whole = statistics(count(ROOMY));
    List<String> asked = List.of("w1", "w500", "w2000", "unseen");

    Statistics extract =
        Extract.read(Extract.of(whole, own -> asked.forEach(term -> own.docFreq("title", term))));

    assertThat(asked)
        .map(term -> extract.docFreq("title", term))
        .containsExactly(truth.get("w1"), truth.get("w500"), truth.get("w2000"), 1L);
    assertThat(extract.terms("title")).containsExactly("w1");
  }

  @Test
  void aTallyHoldsAnyCount() {
    try (var tally = new Tally()) {
      tally.term(0, new BytesRef("nurse"), 5_000_000);

      var only = new KeyedCounts.Cursor(tally.range(0, KeyedCounts.END_OF_KEYS, 10).packed());

      assertThat(only.key).isEqualTo(KeyedCounts.key(0, Hashes.of("nurse")));
      assertThat(only.count).isEqualTo(5_000_000);
    }
  }

  private void assertExact(Statistics statistics) {
    truth.forEach(
        (term, count) -> assertThat(statistics.docFreq("title", term)).as(term).isEqualTo(count));
  }

  private static Statistics statistics(Census.Result result) {
    return new Statistics(new Published(1, result.counts(), 0, result.rare()));
  }

  private Census.Result count(RareLimit limit) {
    var taken = begin(limit, List::isEmpty);
    world.runFor(Duration.ofSeconds(30));
    return taken.resultNow().orElseThrow();
  }

  private CompletableFuture<Optional<Census.Result>> begin(
      RareLimit limit, Predicate<List<Integer>> canLack) {
    var order =
        new Census.Order(
            INDEX,
            0,
            List.of(),
            Duration.ofSeconds(3),
            new Limit(100, 3_200),
            limit,
            true,
            canLack);
    return CompletableFuture.completedFuture(order)
        .thenComposeAsync(censuses.getFirst()::take, nodes.getFirst());
  }

  private void boot(int server) {
    SimNode node = world.boot(maps.current().server(server).address());
    var index =
        new Publisher.ServingIndex() {
          @Override
          public <T> T read(
              Edition edition, Counters counters, Function<ServedListings, T> reading) {
            return reading.apply(new ServedListings(SmallIndex.ofTitles(titles[server]), 0));
          }
        };
    nodes.add(node);
    censuses.add(new Census(node, new Tree(node.self(), maps, node.calls()), maps, index, node));
  }
}
