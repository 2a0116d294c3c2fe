package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Each kind of query, sort and aggregation is answered over millions of matches, several at once,
 * in a heap that has 30 bytes for each. Two bases, shown again and again, stand for the index.
 */
class LargeIndexTest {
  private static final int IN_A_BASE = 20_000;
  private static final int REPEATS = 80;
  private static final int LISTINGS = 2 * IN_A_BASE * REPEATS;
  private static final int THREADS = 3;

  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              json(
                  """
                  {'mappings':{'properties':{'title':{'type':'text'},'cat':{'type':'keyword'},
                    'ref':{'type':'keyword'},'n':{'type':'long'},'pay':{'type':'integer'},
                    'day':{'type':'date'},'at':{'type':'geo_point'},
                    'sites':{'type':'nested','properties':{'n':{'type':'long'}}}}}}
                  """)));

  private static final String MEAN = "'mean':{'avg':{'field':'pay'}}";
  private static final String FUNNEL =
      "'aggs':{"
          + (MEAN + ",'more':{'filter':{'range':{'pay':{'gt':1}}},'aggs':{").repeat(3)
          + MEAN
          + "}}".repeat(3)
          + "}";
  private static final String BY_REF = "'aggs':{'a':{'terms':{'field':'ref','min_doc_count':2}}}";

  /** Each matches every listing. */
  private static final List<String> QUERIES =
      List.of(
          "'match':{'title':'night w7'}",
          "'match_phrase':{'title':'night nurse'}",
          "'match_phrase':{'title':{'query':'nurse night','slop':2}}",
          "'match_phrase_prefix':{'title':'night nu'}",
          "'fuzzy':{'title':'nurze'}",
          "'prefix':{'ref':'r'}",
          "'wildcard':{'cat':'*c*'}",
          "'regexp':{'cat':'c[0-9]+'}",
          "'range':{'cat':{'gt':'a'}}",
          "'exists':{'field':'ref'}",
          "'bool':{'must_not':{'terms':{'pay':[-1,-2]}},'should':{'ids':{'values':['id7']}},'must':{'match_all':{}}}",
          "'dis_max':{'queries':[{'term':{'cat':'c1'}},{'range':{'pay':{'gte':0}}}]}",
          "'geo_distance':{'at':'4,4','distance':'2000km'}",
          "'geo_bounding_box':{'at':{'top':10,'bottom':-1,'left':-1,'right':10}}",
          "'function_score':{'gauss':{'pay':{'origin':9,'scale':90}}}",
          "'script_score':{'query':{'match_all':{}},'script':'doc.pay.value'}",
          "'script':{'script':'doc.pay.value >= 0'}",
          "'nested':{'path':'sites','query':{'range':{'sites.n':{'gte':0}}}}");

  private static final List<String> SORTS =
      List.of(
          "['_score','_id']",
          "['pay','day']",
          "['cat','ref']",
          "{'_geo_distance':{'at':[0,0]}}",
          "{'_geo_distance':{'at':[[0,0],[3,3]]}}",
          "{'_geo_distance':{'at':[0,0],'distance_type':'plane','order':'desc'}}",
          "{'_script':{'type':'number','script':'doc.pay.value'}}",
          "{'sites.n':{'nested':{'path':'sites','filter':{'range':{'sites.n':{'gt':0}}}}}}");

  private static final List<String> AGGREGATIONS =
      List.of(
          "'terms':{'field':'cat'},'aggs':{" + MEAN + "}",
          "'terms':{'field':'ref','exclude':'r1.*','missing':'none'}",
          "'terms':{'field':'n'}",
          "'histogram':{'field':'pay','interval':100},'aggs':{" + MEAN + "}",
          "'date_histogram':{'field':'day','calendar_interval':'month'}",
          "'range':{'field':'pay','ranges':[{'to':77},{'from':77}]}",
          "'global':{},'aggs':{" + MEAN + "}",
          "'nested':{'path':'sites'},'aggs':{'up':{'reverse_nested':{},'aggs':{" + MEAN + "}}}",
          "'cardinality':{'field':'ref'}",
          "'cardinality':{'field':'n'}",
          "'percentiles':{'field':'pay'}",
          "'top_hits':{'size':3}",
          "'composite':{'size':3,'sources':[{'c':{'terms':{'field':'cat'}}}]},'aggs':{"
              + MEAN
              + "}",
          "'geotile_grid':{'field':'at'}");

  @Test
  void everyKindIsAnsweredInASmallHeap() throws IOException {
    SmallHeap.assertRuns(96, EveryKind.class);
  }

  @Test
  void soAreManyPhrasesThatLuceneRunsOnManyThreads() throws IOException {
    SmallHeap.assertRuns(96, ManyPhrases.class);
  }

  @Test
  void whatFuzzyWordsNoteOfEachBaseGivesWay() throws IOException {
    SmallHeap.assertRuns(48, ManyLetters.class);
  }

  @Test
  void scriptsKeepLittleBetweenSearchesAndSegments() throws IOException {
    SmallHeap.assertRuns(96, LargeScripts.class);
  }

  @Test
  void noKindOfAggregationOrSortIsLeftOut() {
    List<Plan> plans = bodies().stream().map(LargeIndexTest::plan).toList();

    assertThat(
            plans.stream()
                .flatMap(plan -> plan.aggs().stream())
                .flatMap(agg -> Stream.concat(Stream.of(agg), agg.subs().stream()))
                .<Class<?>>map(Object::getClass))
        .containsAll(kindsOf(AggPlan.class, AggPlan.Expand.class));
    assertThat(plans.stream().flatMap(plan -> plan.sort().stream()).<Class<?>>map(Object::getClass))
        .containsAll(kindsOf(SortKey.class, SortKey.NumberAsText.class));
  }

  /** All but one, which a search of these has only as a step of its own. */
  private static List<Class<?>> kindsOf(Class<?> sealed, Class<?> apart) {
    return Stream.of(sealed.getPermittedSubclasses()).filter(kind -> kind != apart).toList();
  }

  private static List<String> bodies() {
    var all = new ArrayList<>(Collections.nCopies(THREADS, FUNNEL));
    all.addAll(Collections.nCopies(THREADS, BY_REF));
    QUERIES.forEach(query -> all.add("'query':{" + query + "}"));
    SORTS.forEach(sort -> all.add("'sort':" + sort));
    AGGREGATIONS.forEach(agg -> all.add("'aggs':{'a':{" + agg + "}}"));
    all.add("'collapse':{'field':'n'}");
    all.add("'collapse':{'field':'ref'}");
    return all;
  }

  static final class EveryKind {
    private EveryKind() {}

    public static void main(String[] args) {
      System.setProperty("evenkeel.searchCpuMillis", "1000000");
      List<LiveSegment> two = Stream.of(0, IN_A_BASE).map(EveryKind::baseFrom).toList();
      var index = Collections.nCopies(REPEATS, two).stream().flatMap(List::stream).toList();

      List<Partial> answers =
          searchAtOnce(index, bodies().stream().map(LargeIndexTest::plan).toList(), THREADS);

      assertThat(answers).allMatch(answer -> answer.total() == LISTINGS);
      var mean = (AggPartial.Stats) answers.getFirst().aggs().getFirst();
      assertThat(mean.sum()).isEqualTo(499.5 * LISTINGS);
      var byRef = (AggPartial.Terms) answers.get(THREADS).aggs().getFirst();
      assertThat(byRef.counts()).containsOnly(REPEATS);
      assertThat(byRef.otherCount()).isEqualTo(LISTINGS - REPEATS * byRef.counts().length);
    }

    private static LiveSegment baseFrom(int first) {
      List<Listing> listings =
          IntStream.range(first, first + IN_A_BASE).mapToObj(EveryKind::listing).toList();
      return SmallIndex.folded(SmallIndex.deltas(SCHEMA, listings)).getFirst();
    }

    private static Listing listing(int n) {
      return SmallIndex.listing(
          n,
          json(
              "{'title':'night nurse w%d','cat':'c%d','ref':'r%d','n':%3$d,'pay':%d,'day':1%3$d000000,'at':[%d,%d],'sites':{'n':%1$d}}"
                  .formatted(n % 100, n % 10, n, n % 1000, n % 7, n % 9)));
    }
  }

  static final class ManyPhrases {
    private ManyPhrases() {}

    public static void main(String[] args) {
      var words = IntStream.range(0, 3).mapToObj(i -> new Node.Phrase.Word(i == 1 ? "b" : "a", i));
      var phrase = new Node.Phrase("title", words.toList(), 1, 1, 3);
      Plan plan = Plan.of(Nodes.anyOf(Collections.nCopies(300, phrase)), 10);

      assertThat(searchAtOnce(SmallIndex.ofTitles("a b a"), Collections.nCopies(40, plan), 10))
          .allMatch(answer -> answer.total() == 1);
    }
  }

  static final class LargeScripts {
    private LargeScripts() {}

    public static void main(String[] args) {
      var one = SmallIndex.deltas(SCHEMA, List.of(EveryKind.listing(1)));
      var index = Collections.nCopies(100, one.getFirst());
      String doubling = "String s = `α` + doc.pay.value;" + "s += s;".repeat(16);
      String lists = "[" + "[[[[[[[[{}]]]]]]]],".repeat(9000) + "1]";
      String key = "{'_script':{'type':'number','script':{'source':'%s','params':{'v':%s}}}}";

      for (int n = 0; n < 20; n++) {
        assertThat(SmallIndex.search(one, plan("'sort':" + key.formatted(n, lists))).total())
            .isOne();
      }
      String longTexts = key.formatted(doubling + "String t = s + s; t.length()", 1);
      assertThat(SmallIndex.search(index, plan("'size':100,'sort':" + longTexts)).hits())
          .hasSize(100);
      String several = String.join(",", Collections.nCopies(3, key.formatted("1", lists)));
      assertThat(catchThrowable(() -> SmallIndex.search(one, plan("'sort':[" + several + "]"))))
          .hasMessageContaining("working memory");
    }
  }

  static final class ManyLetters {
    private ManyLetters() {}

    public static void main(String[] args) {
      String title = IntStream.range(0, 20_000).mapToObj(n -> "w" + n).collect(joining(" "));
      TermField field = SmallIndex.ofTitles(title).getFirst().segment().terms("title");
      var ofBases = Stream.generate(() -> new TermLetters(false)).limit(400).toList();
      var found = new AtomicInteger();
      int[] word = "w777".codePoints().toArray();

      for (TermLetters letters : ofBases) {
        letters.find(
            field,
            word,
            0,
            (term, length) -> Arrays.equals(term, 0, length, word, 0, word.length),
            _ -> found.incrementAndGet(),
            new int[Batch.CAPACITY]);
      }
      assertThat(found).hasValue(ofBases.size());
    }
  }

  private static List<Partial> searchAtOnce(List<LiveSegment> index, List<Plan> plans, int count) {
    try (var threads = Executors.newFixedThreadPool(count)) {
      var answers =
          plans.stream()
              .map(
                  plan ->
                      CompletableFuture.supplyAsync(() -> SmallIndex.search(index, plan), threads))
              .toList();
      return answers.stream().map(CompletableFuture::join).toList();
    }
  }

  private static Plan plan(String fields) {
    var parser = new SearchParser("jobs", SCHEMA, new NoStatistics(), 0);
    return parser.search(json("{" + fields + "}"), Map.of()).plan();
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').replace('`', '\'').getBytes(UTF_8);
  }
}
