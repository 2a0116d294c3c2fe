package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search looks at its CPU time by how much it has read, however few listings that is in. */
class CostlySearchTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query':{'match_phrase':{'text':{'query':'a b a b','slop':9}}}}",
        "{'aggs':{'x':{'cardinality':{'field':'n'}}}}",
        "{'aggs':{'x':{'cardinality':{'field':'tag'}}}}",
        "{'aggs':{'x':{'stats':{'field':'n'}}}}",
        "{'aggs':{'x':{'histogram':{'field':'n','interval':1000000}}}}",
        "{'query':{'bool':{'should':[{'match_phrase':{'text':'a b'}},"
            + "{'match_phrase':{'text':'b a'}}]}}}",
        "{'query':{'bool':{'should':[{'match_phrase':{'text':{'query':'y z','slop':40}}},"
            + "{'match_phrase':{'text':{'query':'z y','slop':40}}}]}}}",
        "{'query':{'bool':{'should':["
            + "{'geo_bounding_box':{'at':{'top':8,'bottom':0,'left':0,'right':9}}},"
            + "{'geo_bounding_box':{'at':{'top':9,'bottom':0,'left':0,'right':9}}}]}}}",
        "{'query':{'function_score':{'gauss':{'n':{'origin':0,'scale':9}}}}}",
        "{'sort':{'_geo_distance':{'at':[0,0]}}}",
        "{'sort':'tag'}",
        "{'aggs':{'x':{'range':{'field':'n','ranges':[{'to':9}]}}}}",
        "{'aggs':{'x':{'terms':{'field':'tag'}},'y':{'terms':{'field':'tag','size':3}}}}"
      })
  void oneLargeListingUsesUpTheTime(String search) throws IOException {
    SmallHeap.assertRuns(256, NoTime.class, search);
  }

  @ParameterizedTest
  @ValueSource(strings = {"one phrase", "many phrases", "synonyms", "prefix", "many filters"})
  void phrasesWithSlopKeepWithinASmallHeap(String kind) throws IOException {
    SmallHeap.assertRuns(96, LongPhrases.class, kind);
  }

  @Test
  void manyPhrasesThatEveryListingHasKeepWithinASmallHeap() throws IOException {
    SmallHeap.assertRuns(96, CommonPhrases.class);
  }

  static final class CommonPhrases {
    private static final int PHRASES = 512;

    private CommonPhrases() {}

    public static void main(String[] args) {
      System.setProperty("evenkeel.searchCpuMillis", "1000000");
      String[] titles = new String[30_000];
      Arrays.setAll(
          titles,
          n -> "an equal opportunity ".repeat(1 + n % 3) + "x ".repeat(n % 7) + "ref r" + n);
      var base = SmallIndex.folded(SmallIndex.ofTitles(titles));
      for (int slop = 0; slop < 2; slop++) {
        Node phrase = phrase(slop, "an", "equal", "opportunity");
        var one = SmallIndex.search(base, Plan.of(phrase, 3000)).hits();
        var many = SmallIndex.search(base, anyOf(PHRASES, phrase)).hits();
        assertThat(many.stream().map(hit -> hit.id() + " " + hit.score() / PHRASES).toList())
            .isEqualTo(one.stream().map(hit -> hit.id() + " " + hit.score()).toList());
      }
      Node prefix = new Node.PhrasePrefix(phrase(1, "ref", "r"));
      assertThatThrownBy(() -> SmallIndex.search(base, anyOf(32, prefix)))
          .hasMessageContaining("working memory");
      assertThat(SmallIndex.search(base, anyOf(2, prefix)).total()).isEqualTo(titles.length);
    }

    private static Node.Phrase phrase(int slop, String... texts) {
      var words = IntStream.range(0, texts.length).mapToObj(i -> new Node.Phrase.Word(texts[i], i));
      return new Node.Phrase("title", words.toList(), slop, 1, 10);
    }

    private static Plan anyOf(int copies, Node node) {
      return Plan.of(Nodes.anyOf(Collections.nCopies(copies, node)), 3000);
    }
  }

  static final class LongPhrases {
    private static final Schema SCHEMA =
        Schema.parse(
            Schema.define(
                bytes(
                    """
                    {'settings':{'analysis':{
                      'filter':{'same':{'type':'synonym_graph','synonyms':['rn, registered nurse']}},
                      'analyzer':{'same':{'tokenizer':'standard','filter':'same'}}}},
                     'mappings':{'properties':{
                      'text':{'type':'text','analyzer':'standard','search_analyzer':'same'}}}}
                    """)));

    private LongPhrases() {}

    public static void main(String[] args) {
      switch (args[0]) {
        case "one phrase" -> {
          assertThat(search(phrase("a a a")).total()).isOne();
          assertThatThrownBy(() -> search(phrase("a ".repeat(1000))))
              .hasMessageContaining("positions of their words");
        }
        case "many phrases" -> {
          String all = String.join(",", Collections.nCopies(300, phrase("a b")));
          assertThat(search("{'bool':{'must':[" + all + "]}}").total()).isOne();
        }
        case "prefix" -> {
          String query = "{'match_phrase_prefix':{'text':{'query':'b a','slop':1}}}";
          assertThat(search("{'query':" + query + "}", 30).total()).isEqualTo(30);
        }
        case "many filters" -> {
          String filters = String.join(",", Collections.nCopies(8, phrase("a a a")));
          String facets = "{'aggs':{'x':{'filters':{'filters':[" + filters + "]}}}}";
          assertThat(search(facets, 1).total()).as("one filter at a time is held").isOne();
        }
        default ->
            assertThatThrownBy(() -> search(phrase(("rn " + "a ".repeat(200)).repeat(15))))
                .hasMessageContaining("1024 clauses");
      }
    }

    private static String phrase(String words) {
      return "{'match_phrase':{'text':{'query':'" + words + "','slop':1}}}";
    }

    private static Partial search(String query) {
      return search("{'query':" + query + "}", 1);
    }

    private static Partial search(String body, int listings) {
      var parser = new SearchParser("jobs", SCHEMA, new NoStatistics(), 0);
      Plan plan = parser.search(bytes(body), Map.of()).plan();
      return searchCopies(SCHEMA, "{'text':'b " + "a ".repeat(200_000) + "b'}", listings, plan);
    }
  }

  private static Partial searchCopies(Schema schema, String source, int copies, Plan plan) {
    byte[] text = bytes(source);
    List<Listing> listings =
        IntStream.range(0, copies)
            .mapToObj(n -> new Listing(1, n, "id" + n, text, 1, false, n, 1, 0, Owner.of(0)))
            .toList();
    return SmallIndex.search(SmallIndex.deltas(schema, listings), plan);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  /** Allows no CPU time at all, so a search fails as soon as it has looked at the clock twice. */
  static final class NoTime {
    private static final Schema SCHEMA =
        Schema.parse(
            Schema.define(
                bytes(
                    """
                    {'mappings':{'properties':{
                      'text':{'type':'text'},'n':{'type':'long'},'tag':{'type':'keyword'},
                      'at':{'type':'geo_point'}}}}
                    """)));

    private NoTime() {}

    public static void main(String[] args) {
      System.setProperty("evenkeel.searchCpuMillis", "0");
      var parser = new SearchParser("jobs", SCHEMA, new NoStatistics(), 0);
      Plan plan = parser.search(bytes(args[0]), Map.of()).plan();
      assertThat(search(plan, 10).total()).isOne();
      assertThatThrownBy(() -> search(plan, 100_000)).hasMessageContaining("ms of CPU time");
    }

    private static Partial search(Plan plan, int values) {
      String numbers = IntStream.range(0, values).mapToObj(String::valueOf).collect(joining(","));
      String source =
          "{'text':'%s y z','n':[%s],'tag':[%2$s],'at':[%3$s'1,1']}"
              .formatted("a b ".repeat(values), numbers, "'1,1',".repeat(values));
      return searchCopies(SCHEMA, source, 1, plan);
    }
  }
}
