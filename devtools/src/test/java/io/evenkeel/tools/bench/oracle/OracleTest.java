package io.evenkeel.tools.bench.oracle;

import static io.evenkeel.tools.bench.oracle.Verdict.Outcome.CORRECT;
import static io.evenkeel.tools.bench.oracle.Verdict.Outcome.PARTIAL;
import static io.evenkeel.tools.bench.oracle.Verdict.Outcome.STALE;
import static io.evenkeel.tools.bench.oracle.Verdict.Outcome.WRONG;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Keyword;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Search.Order;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.tools.corpus.Vocabulary;
import io.evenkeel.tools.corpus.Write;
import io.evenkeel.tools.corpus.Writes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Plants one fault at a time in a right answer. {@code BenchIT} holds it against a real engine. */
class OracleTest {
  private static final Corpus CORPUS = new Corpus(3, 2_000, 60);
  private static final ExpectedOrder RANKING = ExpectedOrder.of(CORPUS);
  private static final int NURSE = Vocabulary.ranks("nurse")[0];
  private static final Search NEWEST = nurses(Order.NEWEST);
  private static final Search BEST = nurses(Order.RELEVANCE);

  private final WriteTimes ledger = new WriteTimes(CORPUS.size());
  private final Oracle oracle = new Oracle(CORPUS, ledger);
  private final Map<Long, Advert> index = new TreeMap<>();

  OracleTest() {
    LongStream.range(0, CORPUS.size()).forEach(number -> index.put(number, CORPUS.job(number)));
  }

  @Test
  void passesRightAnswers() {
    assertThat(judge(NEWEST, answer(NEWEST), 0)).isEqualTo(CORRECT);
    assertThat(judge(BEST, answer(BEST), 0)).isEqualTo(CORRECT);
  }

  @Test
  void aRareWordsWeightIsExcusedOnlyOnRequest() {
    assertThat(RANKING.mayPrecede(BEST, 8, 10)).isTrue();
    assertThat(ExpectedOrder.of(CORPUS, false).mayPrecede(BEST, 8, 10)).isFalse();
  }

  @Test
  void passesModelAnswersOfEveryShape() {
    var model = new ModelAnswers(CORPUS);
    var searches = new Searches(CORPUS, Searches.Mix.FULL, 1);
    List<TimedReply> answers =
        LongStream.range(0, 500)
            .mapToObj(searches::search)
            .map(search -> at(search, model.answer(search), 0))
            .toList();

    assertThat(answers).extracting(oracle::checkQuickly).containsOnly(Verdict.CORRECT);
    assertThat(oracle.checkExactly(answers)).containsOnly(Verdict.CORRECT);
  }

  @Test
  void catchesAnEngineThatIgnoresAShouldClause() {
    var phrase =
        new Search.Text(Vocabulary.ranks("travel nurse"), Search.Match.PHRASE, Search.Fields.BOTH);
    var boosted =
        new Search(
            CORPUS.spelling(),
            BEST.must(),
            List.of(phrase),
            List.of(),
            Order.RELEVANCE,
            0,
            10,
            null,
            BEST.facets());

    assertThat(judge(boosted, answer(boosted), 0)).isEqualTo(CORRECT);
    assertThat(judge(boosted, answer(BEST), 0)).isEqualTo(WRONG);
  }

  @Test
  void catchesAPartialAnswer() {
    assertThat(spoil(body -> body.withObject("/_shards").put("failed", 1))).isEqualTo(PARTIAL);
    assertThat(spoil(body -> body.withObject("/hits/total").put("relation", "gte")))
        .isEqualTo(PARTIAL);
  }

  @Test
  void catchesARepeatedOrMisplacedHitAtOnce() {
    assertCaughtQuickly(body -> hits(body).set(1, hits(body).get(0)));
    assertCaughtQuickly(body -> hits(body).add(hits(body).remove(0)));
  }

  @Test
  void catchesAHitThatDoesNotMatchOrWasNeverWrittenAtOnce() {
    Advert other =
        index.values().stream().filter(job -> !mentionsNurse(job)).findFirst().orElseThrow();
    assertCaughtQuickly(body -> hits(body).removeAll().add(hit(other, 1)));
    assertCaughtQuickly(body -> body.withObject("/hits/hits/0/_source").put("revision", 1));
    assertCaughtQuickly(body -> body.withObject("/hits/hits/0/_source").put("title", "Cook"));
  }

  @Test
  void catchesATotalOrFacetThatIsOffByOne() {
    for (int by : new int[] {-1, 1}) {
      assertThat(spoil(body -> add(body.withObject("/hits/total"), "value", by))).isEqualTo(WRONG);
      String bucket = "/aggregations/category/buckets/0";
      assertThat(spoil(body -> add(body.withObject(bucket), "doc_count", by))).isEqualTo(WRONG);
    }
    assertThat(spoil(body -> body.withArray("/aggregations/category/buckets").remove(0)))
        .isEqualTo(WRONG);
  }

  @Test
  void catchesASkippedHitOrAShortPage() {
    Advert eleventh = matches(NEWEST).get(10);
    assertThat(spoil(body -> hits(body).add(hit(eleventh, 1)).remove(4))).isEqualTo(WRONG);
    assertThat(spoil(body -> hits(body).remove(9))).isEqualTo(WRONG);
  }

  @Test
  void catchesAPoorTopTenWhateverScoresItClaims() {
    ObjectNode body = answer(BEST);
    hits(body).set(9, hit(matches(BEST).getLast(), 0));
    assertThat(oracle.checkQuickly(at(BEST, body, 0))).isEqualTo(Verdict.CORRECT);
    assertThat(judge(BEST, body, 0)).isEqualTo(WRONG);
  }

  @Test
  void allowsEitherSideOfAWriteForTwoSecondsAndThenOnlyTheNew() {
    ObjectNode before = answer(NEWEST);
    writeAtTimeZero();
    ObjectNode after = answer(NEWEST);

    assertThat(judge(NEWEST, before, 1_900)).isEqualTo(CORRECT);
    assertThat(judge(NEWEST, after, 1_900)).isEqualTo(CORRECT);
    assertThat(judge(NEWEST, before, 2_100)).isEqualTo(STALE);
    assertThat(judge(NEWEST, after, 2_100)).isEqualTo(CORRECT);
  }

  @Test
  void catchesAWriteThatShowsBeforeItWasSent() {
    writeAtTimeZero();
    assertThat(judge(NEWEST, answer(NEWEST), -100)).isEqualTo(WRONG);
  }

  @Test
  void catchesALostListing() {
    writeAtTimeZero();
    index.remove(matches(NEWEST).getLast().number());
    assertThat(judge(NEWEST, answer(NEWEST), 2_100)).isEqualTo(WRONG);
  }

  private void writeAtTimeZero() {
    var writes = new Writes(CORPUS);
    for (long revision = 1; revision <= 2_000; revision++) {
      Write write = writes.write(revision);
      ledger.sent(write, 0).acknowledged(0);
      if (write.kind() == Write.Kind.DELETE) {
        index.remove(write.number());
      } else {
        index.put(write.number(), CORPUS.job(write.number(), revision));
      }
    }
  }

  private void assertCaughtQuickly(Consumer<ObjectNode> fault) {
    ObjectNode body = answer(NEWEST);
    fault.accept(body);
    assertThat(oracle.checkQuickly(at(NEWEST, body, 0)).outcome()).isEqualTo(WRONG);
  }

  private Outcome spoil(Consumer<ObjectNode> fault) {
    ObjectNode body = answer(NEWEST);
    fault.accept(body);
    return judge(NEWEST, body, 0);
  }

  private Outcome judge(Search search, ObjectNode body, long millis) {
    TimedReply answer = at(search, body, millis);
    Verdict quick = oracle.checkQuickly(answer);
    return (quick.correct() ? oracle.checkExactly(List.of(answer)).getFirst() : quick).outcome();
  }

  private static TimedReply at(Search search, ObjectNode body, long millis) {
    long nanos = Duration.ofMillis(millis).toNanos();
    return new TimedReply(search, nanos, nanos, body);
  }

  private ObjectNode answer(Search search) {
    List<Advert> matches = matches(search);
    ObjectNode body = ClientJson.object();
    body.putObject("_shards").put("total", 1).put("successful", 1).put("failed", 0);
    body.withObject("/hits/total").put("value", matches.size()).put("relation", "eq");
    matches.subList(0, 10).forEach(job -> hits(body).add(hit(job, key(search, job))));
    ArrayNode buckets = body.withArray("/aggregations/category/buckets");
    matches.stream()
        .map(job -> Keyword.CATEGORY.names().get(job.category()))
        .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()))
        .forEach((name, count) -> buckets.addObject().put("key", name).put("doc_count", count));
    return body;
  }

  private List<Advert> matches(Search search) {
    return index.values().stream()
        .filter(OracleTest::mentionsNurse)
        .sorted(Comparator.comparingDouble(job -> -key(search, job)))
        .toList();
  }

  private static double key(Search search, Advert job) {
    return RANKING.key(search, new Candidate(job));
  }

  private static boolean mentionsNurse(Advert job) {
    return IntStream.concat(IntStream.of(job.title()), IntStream.of(job.description()))
        .anyMatch(word -> word == NURSE);
  }

  private static ObjectNode hit(Advert job, double score) {
    return ClientJson.object()
        .put("_id", job.id())
        .put("_score", score)
        .set("_source", ClientJson.parse(job.json()));
  }

  private static ArrayNode hits(ObjectNode body) {
    return body.withArray("/hits/hits");
  }

  private static void add(ObjectNode parent, String field, int amount) {
    parent.put(field, parent.get(field).asLong() + amount);
  }

  private static Search nurses(Order order) {
    var text = new Search.Text(new int[] {NURSE}, Search.Match.ALL, Search.Fields.BOTH);
    List<Search.Facet> facets = List.of(new Search.Facet.Top(Keyword.CATEGORY, 25));
    return new Search(
        CORPUS.spelling(), List.of(text), List.of(), List.of(), order, 0, 10, null, facets);
  }
}
