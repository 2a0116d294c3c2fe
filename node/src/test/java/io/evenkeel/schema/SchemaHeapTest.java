package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.TextReader;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions, and the listings that are checked against them, keep within the heap. */
class SchemaHeapTest {
  @Test
  void storedDefinitionsWhoseAnalyzersOutweighTheHeapOpenAndAnalyse() throws IOException {
    SmallHeap.assertRuns(48, ManySynonyms.class);
  }

  @Test
  void newFieldsUnderLongNamesAreRefused() throws IOException {
    SmallHeap.assertRuns(64, LongNames.class);
  }

  @Test
  void aLongNameThatAnEarlierReleaseStoredIsRestoredAndWritten() {
    String name = "a".repeat(45_000);
    byte[] body = bytes("{'mappings':{'properties':{'%s':{'type':'text'}}}}".formatted(name));
    assertThatThrownBy(() -> Schema.define(body)).hasMessageContaining("1000 characters");
    Schema schema = Schema.parse(Definitions.defineRestored(body));
    assertThat(schema.check(bytes("{'%s':'nurse','new':1}".formatted(name))).words()).hasSize(1);
  }

  @Test
  void listingsThatWaitForATurnHoldOnlyTheirBytes() throws IOException {
    SmallHeap.assertRuns(128, ManyArrays.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"named list", "language", "pattern"})
  void partsThatAreShortToWriteCountAsWhatTheyTake(String kind) throws IOException {
    SmallHeap.assertRuns(96, ManyParts.class, kind);
  }

  static final class ManyParts {
    private ManyParts() {}

    public static void main(String[] args) {
      String filter =
          args[0].equals("pattern")
              ? "'type':'pattern_replace','pattern':'" + "[a][b]".repeat(20) + "'"
              : "'type':'stop','stopwords':'_spanish_'";
      boolean languages = args[0].equals("language");
      String analyzer =
          languages
              ? "{'type':'spanish'}"
              : "{'tokenizer':'standard','filter':[" + "'it',".repeat(49) + "'it']}";
      String analyzers =
          IntStream.range(0, languages ? 30_000 : 800)
              .mapToObj(n -> "'a" + n + "':" + analyzer)
              .collect(joining(","));
      byte[] body =
          bytes(
              "{'settings':{'analysis':{'filter':{'it':{%s}},'analyzer':{%s}}}}"
                  .formatted(filter, analyzers));

      assertThatThrownBy(() -> Schema.define(body)).hasMessageContaining("32 MiB");
    }
  }

  static final class ManySynonyms {
    private ManySynonyms() {}

    public static void main(String[] args) throws IOException {
      var schemas = new ArrayList<Schema>();
      for (int index = 0; index < 30; index++) {
        schemas.add(Schema.parse(stored(index)));
      }
      for (int index = 0; index < schemas.size(); index += 3) {
        Schema schema = schemas.get(index);
        String word = "i" + index + "w7";
        assertThat(schema.analyse(bytes("{'text':'" + word + "'}"), 1).tokens().getFirst().terms())
            .isEqualTo(1000);
        var terms = new ArrayList<String>();
        TextReader.of(schema.analyzers().analyzer("own"))
            .read(word, (term, _, _, _) -> terms.add(term.utf8ToString()));
        assertThat(terms).hasSize(1000).contains("i" + index + "w999");
        assertThat(schema.analyzers().normalizer("upper").normalize("", "a").utf8ToString())
            .isEqualTo("A");
      }
    }

    /** Its one rule makes a million pairs. */
    private static String stored(int index) {
      String rule =
          IntStream.range(0, 1000).mapToObj(n -> "i" + index + "w" + n).collect(joining(","));
      return """
          {'format':1,'mappings':{'properties':{'text':{'type':'text','analyzer':'own'}}},
           'settings':{'analysis':{'filter':{'same':{'type':'synonym','synonyms':['%s']}},
             'normalizer':{'upper':{'filter':'uppercase'}},
             'analyzer':{'own':{'tokenizer':'whitespace','filter':'same'}}}}}
          """
          .formatted(rule)
          .replace('\'', '"');
    }
  }

  static final class LongNames {
    private LongNames() {}

    public static void main(String[] args) {
      String fields = IntStream.range(0, 950).mapToObj("'f%d':1"::formatted).collect(joining(","));
      String listing =
          ("{'" + "a".repeat(45_000) + "':").repeat(15) + "{" + fields + "}" + "}".repeat(15);
      assertThatThrownBy(() -> define("{}").check(bytes(listing)))
          .isInstanceOfSatisfying(
              ApiException.class,
              e -> assertThat(e.reason()).contains("1000 characters").hasSizeLessThan(300));
    }
  }

  static final class ManyArrays {
    private ManyArrays() {}

    public static void main(String[] args) {
      Schema schema = define("{'mappings':{'properties':{'tags':{'type':'text'}}}}");
      byte[] source = bytes("{'tags':[" + "'a',".repeat(300_000) + "'a']}");
      var threads = Executors.newVirtualThreadPerTaskExecutor();
      List<CompletableFuture<Integer>> words =
          IntStream.range(0, 30)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> schema.check(source).words().length, threads))
              .toList();
      assertThat(words).allMatch(each -> each.join() == 1);
    }
  }

  private static Schema define(String body) {
    return Schema.parse(Schema.define(bytes(body)));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
