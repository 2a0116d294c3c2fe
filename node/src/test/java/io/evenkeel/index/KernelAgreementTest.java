package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.SloppyMath;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the kernel to a real Lucene index, to the last bit of every score. */
class KernelAgreementTest {
  /** Stop words leave gaps, synonyms stack terms, and values of an array stand far apart. */
  private static final String IRREGULAR =
      """
      {"settings": {"analysis": {
         "filter": {"gaps": {"type": "stop", "stopwords": ["w2"]},
                    "stacks": {"type": "synonym", "synonyms": ["w17, w1", "w40, w41"]}},
         "analyzer": {"odd": {"tokenizer": "standard", "filter": ["stacks", "gaps"]}}}},
       "mappings": {"properties": {"body": {"type": "text", "analyzer": "odd"}}}}
      """;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnAnyQueryInBasesAndDeltas(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random).withEveryKindOfQuery();
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    agree(schema, 14_000, _ -> Sample.random(random).json(), () -> plans.plan().query(), random);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void wordsOfEveryRarityInABaseOfManyRuns(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    Supplier<String> word = () -> "w" + (int) Math.pow(3_000, random.nextDouble());
    Supplier<Node> term = () -> new Node.Term("body", word.get(), 1 + random.nextFloat(), 4);
    Supplier<Node> unscored = () -> new Node.TermSet("body", List.of(word.get()));
    Supplier<Node> queries =
        () ->
            new Node.Bool(
                List.of(),
                Sample.some(1 + random.nextInt(3), term),
                Sample.some(random.nextInt(4) == 0 ? 1 + random.nextInt(2) : 0, unscored),
                Sample.some(random.nextInt(2), unscored),
                1);
    agree(
        schema,
        40_000,
        _ ->
            ("{\"body\":\"" + String.join(" ", Sample.some(1 + random.nextInt(8), word)) + "\"}")
                .getBytes(UTF_8),
        queries,
        random);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnPatternsThatStartWithAStar(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    Supplier<String> piece = () -> "" + "w0123?*".charAt(random.nextInt(7));
    Supplier<Node> queries =
        () ->
            new Node.Wildcard("body", "*" + String.join("", Sample.some(random.nextInt(4), piece)));
    agree(schema, 2_400, _ -> Sample.random(random).json(), queries, random);
  }

  /** Most matches are ruled out by a bound on the functions, and never scored. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnTheBestOfRescoredMatches(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    agree(schema, 6_000, _ -> Sample.random(random).json(), () -> plans.rescored(1), random);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnPhrasesInTextWithGapsAndStackedTerms(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random).withEveryKindOfQuery();
    Schema schema = Schema.parse(Schema.define(IRREGULAR.getBytes(UTF_8)));
    IntFunction<byte[]> sources =
        _ -> {
          ObjectNode json = StrictJson.newObject();
          Sample.some(
                  random.nextInt(3),
                  () ->
                      String.join(" ", Sample.some(random.nextInt(20), () -> Sample.word(random))))
              .forEach(json.putArray("body")::add);
          return json.toString().getBytes(UTF_8);
        };
    Supplier<Node> queries =
        () -> random.nextInt(40) == 0 ? new Node.Exists("body") : plans.phrase();
    agree(schema, 6_000, sources, queries, random);
  }

  /** A posting has no room for so high a frequency, so it is counted in the text. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnWordsThatComeHundredsOfTimes(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    Supplier<String> word = () -> "w" + random.nextInt(3);
    IntFunction<byte[]> sources =
        _ ->
            ("{\"body\":\"" + String.join(" ", Sample.some(random.nextInt(900), word)) + "\"}")
                .getBytes(UTF_8);
    agree(schema, 2_400, sources, () -> new Node.Term("body", word.get(), 2, 400), random);
  }

  /** With so few words, matches overlap and words could take several places. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnSlopInCrowdedText(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(Schema.define(IRREGULAR.getBytes(UTF_8)));
    List<String> few = List.of("w1", "w2", "w3", "w4", "w5", "w6", "w17", "w40", "w41");
    IntFunction<byte[]> sources =
        _ -> {
          var text = Sample.some(random.nextInt(30), () -> few.get(random.nextInt(few.size())));
          return ("{\"body\":\"" + String.join(" ", text) + "\"}").getBytes(UTF_8);
        };
    Supplier<Node> queries =
        () -> {
          List<Node.Phrase.Word> words = new ArrayList<>();
          for (int position = 0, left = 2 + random.nextInt(3); left > 0; left--) {
            words.add(new Node.Phrase.Word(few.get(random.nextInt(few.size())), position));
            position += 1 + random.nextInt(5) / 4;
          }
          return new Node.Phrase("body", words, 1 + random.nextInt(5), 2, 15);
        };
    agree(schema, 3_000, sources, queries, random);
  }

  /** The rarer of that many terms take two units each in a base. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnPhrasesInAVocabularyOfOverAHundredThousandTerms(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    Supplier<String> word = () -> "w" + (int) (Math.pow(3e7, random.nextDouble()) - 1);
    List<List<String>> texts = Sample.some(3_000, () -> Sample.some(3 + random.nextInt(200), word));
    Supplier<Node> queries =
        () -> {
          List<String> text = texts.get(random.nextInt(texts.size()));
          int length = 2 + random.nextInt(2);
          int from = random.nextInt(text.size() - length + 1);
          var words =
              IntStream.range(0, length).mapToObj(i -> new Node.Phrase.Word(text.get(from + i), i));
          var phrase = new Node.Phrase("body", words.toList(), random.nextInt(2) * 3, 2, 90);
          return random.nextInt(4) == 0 ? new Node.PhrasePrefix(phrase) : phrase;
        };
    IntFunction<byte[]> sources =
        i -> ("{\"body\":\"" + String.join(" ", texts.get(i)) + "\"}").getBytes(UTF_8);
    agree(schema, texts.size(), sources, queries, random);
  }

  /** Each word is in thousands of listings, so the pairs that have no postings have lists. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnPhrasesOfCommonWords(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(Schema.define(IRREGULAR.getBytes(UTF_8)));
    // The first fifty words are rare, and among them are a stop word and synonyms.
    Supplier<String> word =
        () -> "w" + (random.nextInt(60) == 0 ? random.nextInt(50) : 50 + random.nextInt(120));
    List<List<String>> texts = Sample.some(7_000, () -> Sample.some(60 + random.nextInt(80), word));
    Supplier<Node> queries =
        () -> {
          int listing = random.nextInt(texts.size());
          int from = random.nextInt(50);
          var words =
              IntStream.range(0, 2 + random.nextInt(3))
                  .mapToObj(i -> new Node.Phrase.Word(texts.get(listing).get(from + i), i));
          var phrase = new Node.Phrase("body", words.toList(), 0, 2, 90);
          List<Node> oneRun = List.of(new Node.TermSet("_id", List.of("id" + listing)));
          return switch (random.nextInt(6)) {
            case 0 -> new Node.PhrasePrefix(phrase);
            case 1 -> new Node.Bool(List.of(phrase), List.of(), oneRun, List.of(), 0);
            default -> phrase;
          };
        };
    IntFunction<byte[]> sources =
        i -> ("{\"body\":\"" + String.join(" ", texts.get(i)) + "\"}").getBytes(UTF_8);

    PhraseIndex index =
        agree(schema, texts.size(), sources, queries, random).terms("body").phrases();

    assertThat(index.isPaired(100)).isFalse();
    assertThat(index.pairList(100, 119)).isNotNull();
  }

  /** So few phrases are asked for that they get postings, and some come too often to fit them. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnCommonPhrasesThatAreAskedForAgain(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    Supplier<String> word = () -> "w" + random.nextInt(3);
    IntFunction<byte[]> sources =
        i ->
            "{\"pay\":%d,\"body\":\"%s\"}"
                .formatted(i % 100, String.join(" ", Sample.some(random.nextInt(300), word)))
                .getBytes(UTF_8);
    Supplier<Node> queries =
        () -> {
          var words = IntStream.range(0, 3).mapToObj(i -> new Node.Phrase.Word(word.get(), i));
          List<Node> phrase = List.of(new Node.Phrase("body", words.toList(), 0, 2, 90));
          int least = random.nextInt(70);
          List<Node> pay = List.of(new Node.NumberRange("pay", least, least + 30));
          return new Node.Bool(phrase, List.of(), pay, List.of(), 0);
        };
    agree(schema, 2_400, sources, queries, random);
  }

  /** Each area's edge passes close to a point, anywhere on Earth and at any size. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void agreesOnPointsAtTheEdgeOfACircleOrBox(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    double[][] towns = {
      {0, 0}, {40.7, -74}, {-40.7, 106}, {-17, 180}, {90, 0}, {-89.99, 5}, {70, 20}
    };
    Function<double[], double[]> near =
        at -> {
          double spread = 100 * Math.pow(1e-7, random.nextDouble());
          return new double[] {
            Math.clamp(at[0] + spread * random.nextGaussian(), -90, 90),
            Math.IEEEremainder(at[1] + spread * random.nextGaussian(), 360)
          };
        };
    List<double[]> points =
        Sample.some(7_000, () -> near.apply(towns[random.nextInt(towns.length)]));
    Supplier<Node> queries =
        () -> {
          double[] edge = points.get(random.nextInt(points.size()));
          double[] at =
              near.apply(random.nextInt(3) == 0 ? towns[random.nextInt(towns.length)] : edge);
          double meters = SloppyMath.haversinMeters(at[0], at[1], edge[0], edge[1]);
          double off = random.nextGaussian() * Math.pow(100, random.nextDouble());
          if (random.nextInt(4) == 0) {
            double south = Math.min(at[0], edge[0]);
            return new Node.Box("place", south, Math.max(at[0], edge[0]), at[1], edge[1]);
          }
          return new Node.Distance("place", at[0], at[1], 1 + Math.abs(meters + off));
        };
    IntFunction<byte[]> sources =
        i -> ("{\"place\":[" + points.get(i)[1] + "," + points.get(i)[0] + "]}").getBytes(UTF_8);
    agree(schema, points.size(), sources, queries, random);
  }

  /**
   * Most listings end in a base folded from bases, which it returns, some in a small one, and some
   * in a delta.
   */
  private static Segment agree(
      Schema schema,
      int count,
      IntFunction<byte[]> sources,
      Supplier<Node> queries,
      Random random) {
    List<Listing> all =
        IntStream.range(0, count).mapToObj(i -> SmallIndex.listing(i, sources.apply(i))).toList();
    int large = count * 9 / 10;
    List<LiveSegment> first = new ArrayList<>(SmallIndex.deltas(schema, all.subList(0, large / 2)));
    first = new ArrayList<>(SmallIndex.folded(first, Layout.LEAN));
    first.addAll(SmallIndex.deltas(schema, all.subList(large / 2, large - 20)));
    first = new ArrayList<>(SmallIndex.folded(killEvery(7, first)));
    // This fold carries most listings. More terms die in it than come, so some get new numbers.
    first.addAll(SmallIndex.deltas(schema, all.subList(large - 20, large)));
    List<LiveSegment> segments = new ArrayList<>(SmallIndex.folded(killEvery(53, first)));
    segments.addAll(
        SmallIndex.folded(
            SmallIndex.deltas(schema, all.subList(large, count - 200)), Layout.LEANEST));
    segments.addAll(
        SmallIndex.deltas(
            schema,
            all.subList(count - 200, count),
            () -> new Delta(segments.getFirst().segment())));
    List<LiveSegment> searched = killEvery(31, segments);
    var lucene =
        new LuceneReference(
            schema,
            all.stream()
                .filter(each -> each.seqNo() % 31 != 0)
                .filter(each -> each.seqNo() % 7 != 0 || each.seqNo() >= large - 20)
                .filter(each -> each.seqNo() % 53 != 0 || each.seqNo() >= large)
                .toList());
    int found = 0;
    for (int search = 0; search < 400; search++) {
      found +=
          compare(
              queries.get(),
              1 + random.nextInt(random.nextBoolean() ? 10 : count),
              searched,
              lucene);
    }
    assertThat(found).as("searches with a match").isGreaterThan(150);
    return searched.getFirst().segment();
  }

  private static List<LiveSegment> killEvery(int nth, List<LiveSegment> segments) {
    return segments.stream()
        .map(live -> live.without(slot -> live.segment().seqNo(slot) % nth == 0))
        .toList();
  }

  private static int compare(
      Node query, int hits, List<LiveSegment> segments, LuceneReference lucene) {
    Map<String, Float> scores = lucene.scores(query);
    Partial answer = SmallIndex.search(segments, Plan.of(query, hits));
    assertThat(answer.total()).as(query::toString).isEqualTo(scores.size());
    assertThat(SmallIndex.search(segments, Plan.of(query, 0)).total())
        .as(query::toString)
        .isEqualTo(scores.size());
    var best =
        scores.entrySet().stream()
            .sorted(
                Map.Entry.<String, Float>comparingByValue(Comparator.reverseOrder())
                    .thenComparingLong(each -> Hashes.tieBreak(Hashes.of(each.getKey()))))
            .limit(hits)
            .toList();
    assertThat(answer.hits().stream().map(KernelAgreementTest::entry).toList())
        .as(query::toString)
        .isEqualTo(best);
    return Math.min(1, scores.size());
  }

  private static Map.Entry<String, Float> entry(Hit hit) {
    return Map.entry(hit.id(), hit.score());
  }
}
