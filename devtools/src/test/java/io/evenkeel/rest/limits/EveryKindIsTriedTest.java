package io.evenkeel.rest.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Endpoint;
import io.evenkeel.sim.cluster.Endpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A new kind of query, aggregation, field, token filter or endpoint needs a case for {@link
 * AtTheLimits}.
 */
class EveryKindIsTriedTest {
  private static final Pattern LABELS = Pattern.compile("case (\"[^>]*) ->");
  private static final Pattern NAME = Pattern.compile("\\w+");

  /** These are labels of another switch. */
  private static final List<String> LANGUAGES = List.of("greek", "irish", "turkish");

  @ParameterizedTest
  @CsvSource({
    "query,query/parse/QueryParser",
    "aggregation,query/aggs/AggregationParser",
    "field,schema/MappingParser",
    "filter,schema/analysis/TokenFilters"
  })
  void eachKindThatAParserKnowsHasACase(String what, String parser) throws IOException {
    String source = Files.readString(Path.of("node/src/main/java/io/evenkeel", parser + ".java"));
    List<String> kinds =
        LABELS
            .matcher(source)
            .results()
            .flatMap(labels -> NAME.matcher(labels.group(1)).results())
            .filter(name -> !LANGUAGES.contains(name.group()))
            .map(name -> what + " " + name.group())
            .toList();
    var tried = new TreeSet<>(HardSearches.all().keySet());
    tried.addAll(HardListings.all().keySet());

    assertThat(kinds).hasSizeGreaterThan(10).isSubsetOf(tried);
  }

  @Test
  void eachEndpointThatTakesALargeBodyHasACase() {
    assertThat(Endpoints.all())
        .filteredOn(endpoint -> endpoint.maxBodyBytes() > 64 << 10)
        .map(Endpoint::name)
        .hasSizeGreaterThan(10)
        .isSubsetOf(HardRequests.ALL.keySet());
  }
}
