package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnalysisLimitTest {
  private static final List<Schema> HEAVY =
      IntStream.range(0, 3).mapToObj(n -> Schema.parse(Schema.define(heavy(n)))).toList();

  /** A stop list that twenty analyzers each have a copy of, which comes to 40 MiB. */
  private static byte[] heavy(int number) {
    String analyzers =
        IntStream.range(0, 20)
            .mapToObj("'a%d':{'tokenizer':'standard','filter':'few'}"::formatted)
            .collect(joining(","));
    return """
        {'settings':{'analysis':{'analyzer':{%s},
          'filter':{'few':{'type':'stop','stopwords':[%s'w%d']}}}}}
        """
        .formatted(analyzers, "'a',".repeat(50_000), number)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  private static Catalog catalog(int... which) {
    return new Catalog(
        IntStream.range(0, which.length)
            .mapToObj(
                n ->
                    new IndexInfo(
                        n + 1, "jobs" + n, HEAVY.get(which[n]).changed().inWordSpace(n), 1, 0))
            .toList());
  }

  @Test
  void aNewIndexIsRefusedOnceTheSumIsPastTheLimit() {
    assertThatCode(() -> AnalysisLimit.check(catalog(0), null, HEAVY.get(1)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> AnalysisLimit.check(catalog(0, 1), null, HEAVY.get(2)))
        .hasMessageContaining("limited to 96 MiB");
  }

  @Test
  void equalSettingsCountOnce() {
    assertThatCode(() -> AnalysisLimit.check(catalog(0, 0, 0), null, HEAVY.get(1)))
        .doesNotThrowAnyException();
  }

  @Test
  void aClusterThatIsPastTheLimitTakesWhatAddsNothing() {
    assertThatCode(() -> AnalysisLimit.check(catalog(0, 1, 2), null, Indexes.NO_SCHEMA))
        .doesNotThrowAnyException();
  }

  @Test
  void anEditionThatIsBeingBuiltCountsBesideTheSearchedOne() {
    Catalog catalog = catalog(0, 1);
    OpenIndex index = catalog.index("jobs0");
    var request = StrictJson.body(heavy(2), "parse_exception");
    Schema applied = Schema.parse(Editions.begin(index.schema(), request, 2, 0, 17));
    assertThatCode(() -> AnalysisLimit.check(catalog, index, applied)).doesNotThrowAnyException();

    request.withObject("/mappings/properties/title").put("type", "text").put("analyzer", "a0");
    Schema building = Schema.parse(Editions.begin(index.schema(), request, 2, 0, 17));
    assertThatThrownBy(() -> AnalysisLimit.check(catalog, index, building))
        .hasMessageContaining("limited to 96 MiB");
  }
}
