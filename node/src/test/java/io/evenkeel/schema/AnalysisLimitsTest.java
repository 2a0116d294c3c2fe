package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.lang.ref.WeakReference;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AnalysisLimitsTest {
  private static final String TAGS = replacing("char_filter", "<(.|\\\\n)*?>", " ");
  private static final String GRAMS =
      """
      'tokenizer':{'it':{'type':'ngram','min_gram':3,'max_gram':20}},
      'analyzer':{'own':{'tokenizer':'it'}}
      """;

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private static String replacing(String kind, String pattern, String replacement) {
    return """
        '%s':{'it':{'type':'pattern_replace','pattern':'%s','replacement':'%s'}},
        'analyzer':{'own':{'tokenizer':'whitespace','%s':'it'}}
        """
        .formatted(kind, pattern, replacement, kind);
  }

  private static Schema analysing(String analysis) {
    return define(
        """
        {'settings':{'analysis':{%s}},'mappings':{'properties':{
          'text':{'type':'text','analyzer':'own'},'city':{'type':'keyword'}}}}
        """
            .formatted(analysis));
  }

  private static Schema define(String body) {
    return Schema.parse(Schema.define(bytes(body)));
  }

  private static byte[] listing(String text) {
    return bytes("{'text':'" + text + "','city':'Leeds'}");
  }

  private static String picture(int bytes) {
    byte[] pixels = new byte[bytes];
    new Random(1).nextBytes(pixels);
    return Base64.getEncoder().encodeToString(pixels);
  }

  private static void search(Schema schema, String body) {
    var _ = new SearchParser("jobs", schema, new NoStatistics(), 0).search(bytes(body), Map.of());
  }

  private static void assertRefused(Runnable action, String limit) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(limit)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400));
  }

  @Test
  void listingGivesTheSameWordsOnTheSmallestStack() {
    Schema schema = analysing(TAGS);
    byte[] source = listing("nurse <" + "x".repeat(10_000) + ">");
    long[] checked = schema.check(source).words();

    var onAServer =
        CompletableFuture.supplyAsync(
            () -> schema.sources().wordHashes(source, 0),
            Thread.ofPlatform().stackSize(200_000)::start);

    assertThat(checked)
        .containsExactlyInAnyOrder(schema.keyOf("nurse"), schema.keyOf("city=Leeds"));
    assertThat(onAServer.join()).isEqualTo(checked);
  }

  @Test
  void listingThatNeedsTooMuchStackIsRefused() {
    byte[] source = listing("<" + "x".repeat(1_000_000) + ">");
    assertRefused(() -> analysing(TAGS).check(source), "16 MiB of stack");
    assertRefused(() -> new TrialReading(analysing(TAGS), source, 0, true), "16 MiB of stack");
    assertRefused(() -> analysing(TAGS).sources().checkLeniently(source, 17), "16 MiB of stack");
  }

  /**
   * The longest would overflow any stack that a node gives it, and the shortest only a new one's.
   */
  @ParameterizedTest
  @CsvSource({"100000, true", "300000, false", "2000000, false"})
  void aRestoredListingLacksOnlyTheFieldWhosePatternGoesTooDeep(int repeats, boolean fits) {
    Schema schema = analysing(TAGS);
    byte[] source = listing("nurse <" + "x".repeat(repeats) + ">");

    long[] words = schema.sources().checkLeniently(source, 18).words();

    assertThat(words).hasSize(fits ? 2 : 1).contains(schema.keyOf("city=Leeds"));
    assertThat(schema.sources().wordHashes(source, 0)).isEqualTo(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"char_filter", "filter"})
  void slowPatternsAreStopped(String kind) {
    byte[] source = listing("a".repeat(60));
    for (String pattern :
        new String[] {
          "(.*a){20}b", "(|)".repeat(60) + "(?!)", "^?".repeat(60) + "(?!)", "(?:^{999999}){999999}"
        }) {
      assertRefused(() -> analysing(replacing(kind, pattern, "")).check(source), "steps");
    }
  }

  @Test
  void slowTokenizerIsStoppedInListingsAndQueries() {
    Schema schema =
        analysing(
            "'tokenizer':{'it':{'type':'pattern','pattern':'(.*a){20}b'}},'analyzer':{'own':{'tokenizer':'it'}}");
    String text = "a".repeat(60);
    assertRefused(() -> schema.check(listing(text)), "100,000,000 steps");
    assertRefused(
        () ->
            search(schema, "{'query':{'match':{'text':{'query':'" + text + "','lenient':true}}}}"),
        "20,000,000 steps");
    assertThat(schema.check(listing("nurse")).words()).contains(schema.keyOf("nurse"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'filter':{'it':{'type':'pattern_replace','pattern':'.+','replacement':'$0$0$0$0'}}",
        "'char_filter':{'it':{'type':'pattern_replace','pattern':'.+','replacement':'$0$0$0$0'}}",
        "'char_filter':{'it':{'type':'mapping','mappings':['a=>aaaa']}}",
        "'filter':{'it':{'type':'ngram','min_gram':1,'max_gram':64}}"
      })
  void filtersThatMultiplyTheTextAreStopped(String part) {
    String chain = String.join(",", Collections.nCopies(20, "'it'"));
    Schema schema =
        analysing(
            "%s,'analyzer':{'own':{'tokenizer':'keyword',%s:[%s]}}"
                .formatted(part, part.substring(0, part.indexOf(':')), chain));
    String text = "a".repeat(60);
    assertRefused(() -> schema.check(listing(text)), "is limited to");
    assertRefused(() -> search(schema, "{'query':{'match':{'text':'" + text + "'}}}"), "limited");
  }

  /** A restore creates the index from the definition that the export has. */
  @ParameterizedTest
  @CsvSource({"51, x, 50 filters", "1, \\\\b{g}x, cannot use"})
  void aDefinitionThatAnEarlierReleaseStoredCanBeCreatedAgain(
      int count, String pattern, String limit) {
    String filters = String.join(",", Collections.nCopies(count, "'lowercase'"));
    byte[] body =
        bytes(
            """
            {'settings':{'analysis':{'char_filter':{'it':{'type':'pattern_replace','pattern':'%s'}},
              'analyzer':{'default':{'tokenizer':'standard','char_filter':'it','filter':[%s]}}}}}"""
                .formatted(pattern, filters));

    assertRefused(() -> Schema.define(body), limit);
    Schema restored = Schema.parse(Definitions.defineRestored(body));
    assertThat(restored.check(listing("NURxSE")).words()).contains(restored.keyOf("nurse"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1200})
  void aDefinitionThatIsSlowToBuildIsBuiltByItsFirstUserAndReadsTheSame(int rules) {
    String synonyms =
        IntStream.range(0, rules)
            .mapToObj(
                rule ->
                    IntStream.range(0, 30)
                        .mapToObj(word -> "r" + rule + "w" + word)
                        .collect(joining(",", "'", "'")))
            .collect(joining(","));
    Schema schema =
        analysing(
            """
            'filter':{'it':{'type':'synonym_graph','synonyms':[%s]}},
            'analyzer':{'own':{'tokenizer':'standard','filter':'it'},'alias':{'type':'jobs'}}"""
                .formatted(synonyms));
    var waits = new AtomicInteger();
    Runnable query =
        () ->
            new SearchParser("jobs", schema, new NoStatistics(), 0)
                .beforeEachAutomaton(waits::incrementAndGet)
                .search(bytes("{'query':{'match':{'text':'nurse'}}}"), Map.of());

    query.run();
    query.run();

    assertThat(waits).as("parses that left their network thread").hasValue(rules == 1 ? 0 : 1);
    assertThat(schema.check(listing("r0w0")).words()).hasSize(31).contains(schema.keyOf("r0w29"));
    assertThat(schema.analyzers().searchAnalyzer("alias"))
        .isSameAs(schema.analyzers().searchAnalyzer("jobs"));
  }

  @Test
  void aRestoredListingHasTheWordsThatServersFindInIt() {
    Schema schema = analysing(replacing("char_filter", "[^ ]+@", " "));
    byte[] source = listing("nurse " + "x".repeat(12_000));

    assertThat(schema.sources().checkLeniently(source, 18).words())
        .contains(schema.keyOf("nurse"))
        .isEqualTo(schema.sources().wordHashes(source, 0));
  }

  @Test
  void listingWithTooManyTermsIsRefused() {
    assertRefused(() -> analysing(GRAMS).check(listing(picture(300_000))), "32 MiB");
    assertThat(analysing(GRAMS).check(listing(picture(15_000))).words())
        .hasSizeGreaterThan(300_000);
  }

  @Test
  void copiesCountTowardsTheLimit() {
    String targets = IntStream.range(0, 200).mapToObj(i -> "'f" + i + "'").collect(joining(","));
    Schema schema =
        define(
            "{'mappings':{'properties':{'text':{'type':'text','copy_to':[%s]},%s}}}"
                .formatted(targets, targets.replaceAll("'f\\d+'", "$0:{'type':'text'}")));
    String words = IntStream.range(0, 50_000).mapToObj(i -> "w" + i).collect(joining(" "));
    assertRefused(() -> schema.check(listing(words)), "32 MiB");
  }

  @Test
  void largestListingsFitTheDefaultMapping() {
    Schema schema = define("{}");
    String values =
        IntStream.range(0, 240_000).mapToObj(i -> "'" + i + "'").collect(joining(",", "[", "]"));
    assertThat(schema.check(bytes("{'zips':" + values + "}")).words()).hasSize(480_000);
    assertThat(schema.check(listing("a ".repeat(1_000_000))).words()).hasSize(3);
  }

  @Test
  void everyWordOfALargeListingCanBeSpelled() {
    Schema schema =
        define(
            "{'mappings':{'properties':{'zips':{'type':'keyword'},'a':{'type':'text'},'b':{'type':'text'}}}}");
    String zips =
        IntStream.range(0, 240_000).mapToObj(i -> "'" + i + "'").collect(joining(",", "[", "]"));
    byte[] source = bytes("{'a':'night nurse','zips':" + zips + ",'b':'day nurse'}");

    PlacementWords words = schema.analyse(source, 0).words(0);

    assertThat(
            IntStream.range(0, words.hashes().length)
                .mapToLong(i -> schema.keyOf(new String(words.spelling(i), UTF_8)))
                .toArray())
        .hasSize(240_003)
        .isEqualTo(words.hashes());
  }

  @Test
  void storedListingPastTheLimitsKeepsItsOtherFields() {
    byte[] source = listing(picture(300_000));
    for (String analysis : new String[] {GRAMS, replacing("char_filter", "\\\\S+@\\\\S+", " ")}) {
      Schema schema = analysing(analysis);
      long[] words = schema.sources().wordHashes(source, 0);
      assertThat(words).hasSizeLessThan(1_000_000).contains(schema.keyOf("city=Leeds"));
      assertThat(schema.sources().wordHashes(source, 0)).isEqualTo(words);
    }
  }

  @Test
  void patternThatStripsAClosingNoticeReadsLongDescriptions() {
    Schema schema = analysing(replacing("char_filter", "(.*) EOE .*", "$1"));
    assertThat(schema.check(listing("night nurse ".repeat(10_000))).words())
        .contains(schema.keyOf("nurse"));
  }

  @Test
  void storedListingMayTakeMoreStepsThanANewOne() {
    Schema schema = analysing(replacing("char_filter", "[^ ]+@", " "));
    byte[] source = listing("nurse " + "x".repeat(12_000));
    assertRefused(() -> schema.check(source), "steps");
    assertThat(schema.sources().wordHashes(source, 0)).contains(schema.keyOf("nurse"));
  }

  @Test
  void longRulesOfJobTitlesFitTwoAnalyzers() {
    String rules =
        IntStream.range(0, 1200)
            .mapToObj(
                rule ->
                    IntStream.range(0, 30)
                        .mapToObj(title -> "assistant" + rule + " grade" + title)
                        .collect(joining(",", "'", "'")))
            .collect(joining(","));
    String chain = "{'tokenizer':'standard','filter':'it'}";
    Schema schema =
        analysing(
            "'filter':{'it':{'type':'synonym_graph','synonyms':[%s]}},'analyzer':{'own':%s,'other':%s}"
                .formatted(rules, chain, chain));
    assertThat(schema.field("text")).isNotNull();
  }

  @Test
  void definitionsThatBuildTooMuchAreRefused() {
    String rule = IntStream.range(0, 3000).mapToObj(i -> "w" + i).collect(joining(","));
    String synonyms = "'filter':{'it':{'type':'synonym','synonyms':['" + rule + "']}}";
    assertRefused(() -> analysing(synonyms + ",'analyzer':{'own':{'type':'simple'}}"), "32 MiB");
    var request = StrictJson.object(bytes("{'settings':{'analysis':{" + synonyms + "}}}"), "test");
    assertRefused(() -> Editions.begin(define("{}"), request, 1, 0, 17), "32 MiB");
    String chain = String.join(",", Collections.nCopies(51, "'trim'"));
    assertRefused(
        () -> analysing("'analyzer':{'own':{'tokenizer':'keyword','filter':[" + chain + "]}}"),
        "50 filters");
  }

  @Test
  void storedDefinitionPastTheLimitsOpensAndGainsFields() {
    String chain = String.join(",", Collections.nCopies(60, "\"trim\""));
    Schema stored =
        Schema.parse(
            """
            {"format":1,"mappings":{},"settings":{"analysis":{"analyzer":{
              "default":{"tokenizer":"keyword","filter":[%s]}}}}}
            """
                .formatted(chain));
    assertThat(stored.check(listing(" nurse ")).words()).contains(stored.keyOf("nurse"));
    assertThat(Schema.parse(Editions.begin(stored, StrictJson.newObject(), 1, 0, 17)).next())
        .isNotNull();
  }

  @Test
  void facetsPatternWithManyBracketsIsRefused() {
    String pattern = "(".repeat(900) + "a" + ")".repeat(900);
    assertRefused(
        () ->
            search(
                analysing(TAGS),
                "{'aggs':{'a':{'terms':{'field':'city','include':'" + pattern + "'}}}}"),
        "100 brackets");
  }

  @Test
  void versionsOfADefinitionShareAnalyzersAndOldOnesAreDropped() throws InterruptedException {
    Schema first = analysing(TAGS);
    var old = new WeakReference<>(grown(first, 0));
    assertThat(grown(first, 1).analyzers()).isSameAs(first.analyzers());
    for (int i = 2; i < 100 && !old.refersTo(null); i++) {
      System.gc();
      Thread.sleep(i);
      var _ = grown(first, i);
    }
    assertThat(old.get()).isNull();
  }

  private static Schema grown(Schema schema, int field) {
    byte[] mappings = bytes("{'properties':{'f" + field + "':{'type':'long'}}}");
    return Schema.parse(schema.changed().withMappings(StrictJson.object(mappings, "test"), 1));
  }
}
