package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Asks for the first few of many matches, so that most are ruled out unscored, and compares them
 * with the first of all Lucene's scores.
 */
class BestFirstTest {
  /** In odd seeds, a title can have more terms than its length. */
  private static final String DEFINITION =
      """
      {"settings": {"analysis": {
         "filter": {"stacks": {"type": "synonym", "synonyms": ["SYNONYMS"]}},
         "analyzer": {"default": {"tokenizer": "whitespace", "filter": ["stacks"]}}}},
       "mappings": MAPPINGS}
      """;

  private record Scored(String id, float score) {}

  private final Map<String, Sample> samples = new HashMap<>();
  private final Map<String, Long> tieBreaks = new HashMap<>();
  private final List<LiveSegment> segments = new ArrayList<>();
  private LuceneReference lucene;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void findsTheBestOfWhatResultsPagesAsk(long seed) {
    var random = new Random(seed);
    index(seed, 10_000, random, () -> "w" + (int) (Math.pow(60, random.nextDouble()) - 1));
    assertThat(segments.getFirst().segment().terms("title").impactOrder()).isNotNull();
    assertThat(segments.getFirst().segment().terms("body").impactOrder()).isNull();
    var plans = new RandomPlans(random);
    for (int search = 0; search < 900; search++) {
      compare(plans.resultsPage(), 1 + random.nextInt(search % 10 == 0 ? 60 : 5));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void findsEveryNearTermThatLuceneDoes(long seed) {
    var random = new Random(seed);
    List<String> letters = List.of("a", "b", "c", "d", "e", "{", "é", "😀");
    Supplier<String> word =
        () ->
            "x".repeat(random.nextInt(30) == 0 ? 60 : 0)
                + String.join(
                    "",
                    Sample.some(
                        1 + random.nextInt(8),
                        () -> letters.get(random.nextInt(1 + random.nextInt(8)))));
    index(seed, 2_000, random, word);
    for (int search = 0; search < 200; search++) {
      int prefix = Math.max(0, random.nextInt(8) - 4);
      compare(
          new Node.Fuzzy(
              "title", word.get(), 1 + random.nextInt(2), prefix, random.nextBoolean(), 2, 4),
          search % 2 == 0 ? 3 : 2_000);
      SmallIndex.awaitSideWork(segments);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void findsTheBestWhereScoresAreSoSmallThatRoundingDecides(long seed) {
    var random = new Random(seed);
    index(seed, 3_000, random, () -> "w" + (int) (Math.pow(60, random.nextDouble()) - 1));
    for (int search = 0; search < 600; search++) {
      float boost = Float.MIN_VALUE * (1 << random.nextInt(search % 4 == 0 ? 26 : 5));
      compare(new RandomPlans(random).boostedBy(boost).resultsPage(), 1 + random.nextInt(5));
    }
  }

  private void index(long seed, int count, Random random, Supplier<String> titleWords) {
    String definition =
        DEFINITION
            .replace("SYNONYMS", seed % 2 == 1 ? "w1, w2" : "y, z")
            .replace("MAPPINGS", Sample.MAPPINGS);
    Schema schema = Schema.parse(Schema.define(definition.getBytes(UTF_8)));
    List<Listing> all = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Sample drawn = Sample.random(random);
      var terms = new HashMap<>(drawn.terms());
      terms.put("title", Sample.some(random.nextInt(number % 9 == 0 ? 25 : 6), titleWords));
      var sample = new Sample(terms, drawn.numbers(), drawn.points());
      // Some ids fit in their rows, and some do not.
      String id = number + "-".repeat(random.nextInt(40));
      samples.put(id, sample);
      tieBreaks.put(id, Hashes.tieBreak(Hashes.of(id)));
      all.add(
          new Listing(1, Hashes.of(id), id, sample.json(), 1, false, number, 1, 1, Owner.of(0)));
    }
    segments.addAll(SmallIndex.folded(SmallIndex.deltas(schema, all.subList(0, count * 9 / 10))));
    segments.addAll(SmallIndex.deltas(schema, all.subList(count * 9 / 10, count)));
    segments.replaceAll(live -> live.without(slot -> live.segment().seqNo(slot) % 31 == 0));
    lucene = new LuceneReference(schema, all.stream().filter(it -> it.seqNo() % 31 != 0).toList());
  }

  private void compare(Node query, int hits) {
    List<Scored> matches = new ArrayList<>();
    lucene.scores(query).forEach((id, score) -> matches.add(new Scored(id, score)));
    Partial answer = SmallIndex.search(segments, Plan.of(query, hits));
    assertThat(answer.total()).as(query::toString).isEqualTo(matches.size());
    matches.sort(order(_ -> ""));
    assertThat(scored(answer.hits()))
        .as(query::toString)
        .isEqualTo(matches.stream().limit(hits).toList());

    var byKind =
        List.<SortKey>of(new SortKey.Score(true), new SortKey.Keyword("kind", false, false, true));
    var collapsed =
        new AggPlan.TopHits(new Plan(query, null, byKind, List.of(), hits, true, List.of()), true);
    var outer = new Plan(query, null, List.of(), List.of(), 0, false, List.of(collapsed));
    List<Hit> firsts =
        SmallIndex.search(segments, outer).aggs().stream()
            .flatMap(found -> ((AggPartial.TopHits) found).hits().stream())
            .toList();
    matches.sort(order(this::kind));
    Set<String> kinds = new HashSet<>();
    assertThat(scored(firsts))
        .as(query::toString)
        .isEqualTo(matches.stream().filter(each -> kinds.add(kind(each))).limit(hits).toList());
  }

  private Comparator<Scored> order(Function<Scored, String> second) {
    return Comparator.<Scored>comparingDouble(each -> -each.score)
        .thenComparing(second)
        .thenComparing(each -> tieBreaks.get(each.id));
  }

  private String kind(Scored match) {
    return samples.get(match.id).terms().get("kind").stream().findFirst().orElse("");
  }

  private static List<Scored> scored(List<Hit> hits) {
    return hits.stream().map(hit -> new Scored(hit.id(), hit.score())).toList();
  }
}
