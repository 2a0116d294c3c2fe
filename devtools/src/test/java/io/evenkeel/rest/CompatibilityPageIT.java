package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Of OpenSearch's queries, aggregations and field types, docs/compatibility.md names exactly those
 * that a cluster refuses by name. The lists are what OpenSearch 3.5 and its modules register, and
 * after a blank line, what its usual plugins add.
 */
class CompatibilityPageIT {
  private static final String QUERIES =
      """
      bool boosting combined_fields common constant_score dis_max distance_feature exists
      function_score fuzzy geo_bounding_box geo_distance geo_polygon geo_shape has_child has_parent
      ids intervals match match_all match_bool_prefix match_none match_phrase match_phrase_prefix
      more_like_this multi_match nested parent_id percolate prefix query_string range rank_feature
      regexp script script_score simple_query_string span_containing span_field_masking span_first
      span_gap span_multi span_near span_not span_or span_term span_within template term terms
      terms_set wildcard wrapper

      agentic hybrid knn neural neural_sparse sltr xy_shape
      """;

  private static final String AGGREGATIONS =
      """
      adjacency_matrix auto_date_histogram avg avg_bucket bucket_script bucket_selector bucket_sort
      cardinality children composite cumulative_sum date_histogram date_range derivative
      diversified_sampler extended_stats extended_stats_bucket filter filters geo_bounds
      geo_centroid geo_distance geohash_grid geotile_grid global histogram ip_range matrix_stats max
      max_bucket median_absolute_deviation min min_bucket missing moving_avg moving_fn multi_terms
      nested parent percentile_ranks percentiles percentiles_bucket range rare_terms reverse_nested
      sampler scripted_metric serial_diff significant_terms significant_text stats stats_bucket sum
      sum_bucket terms top_hits value_count variable_width_histogram weighted_avg

      geohex_grid
      """;

  private static final String FIELD_TYPES =
      """
      alias binary boolean byte completion constant_keyword context_aware_grouping date date_nanos
      date_range derived double double_range flat_object float float_range geo_point geo_shape
      half_float hll integer integer_range ip ip_range join keyword long long_range match_only_text
      nested object percolator rank_feature rank_features scaled_float search_as_you_type short
      star_tree text token_count unsigned_long version wildcard

      knn_vector semantic sparse_vector xy_point xy_shape
      """;

  private final TestCluster cluster = TestCluster.shared();

  @BeforeEach
  void createIndex() {
    assertThat(cluster.send("PUT", "/jobs", "{}").status()).isEqualTo(200);
  }

  @Test
  void theMissingQueriesAreNamed() throws IOException {
    assertNamed("Queries", QUERIES, name -> isUnknown("query", name, "{\"query\": {\"%s\": {}}}"));
  }

  @Test
  void theMissingAggregationsAreNamed() throws IOException {
    assertNamed(
        "Aggregations",
        AGGREGATIONS,
        name -> isUnknown("aggregation", name, "{\"aggs\": {\"a\": {\"%s\": {}}}}"));
  }

  @Test
  void theMissingFieldTypesAreNamed() throws IOException {
    assertNamed("Field types", FIELD_TYPES, this::isUnknownType);
  }

  private boolean isUnknown(String kind, String name, String search) {
    var reply = cluster.send("POST", "/jobs/_search", search.replace("%s", name));
    return reply.status() == 400
        && reply.text().contains("unsupported " + kind + " [" + name + "]");
  }

  private boolean isUnknownType(String name) {
    String mapping = "{\"properties\": {\"%s_field\": {\"type\": \"%s\"}}}".formatted(name, name);
    var reply = cluster.send("PUT", "/jobs/_mapping", mapping);
    return reply.status() == 400
        && reply.text().contains("[" + name + "]")
        && reply.text().contains("[type]");
  }

  private static void assertNamed(String row, String inOpenSearch, Predicate<String> isRefused)
      throws IOException {
    String line =
        Files.readAllLines(Path.of("docs/compatibility.md")).stream()
            .filter(each -> each.startsWith("| " + row + " |"))
            .findFirst()
            .orElseThrow();
    List<String> named =
        Pattern.compile("`(\\w+)`").matcher(line).results().map(name -> name.group(1)).toList();

    assertThat(named)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(inOpenSearch.split("\\s+")).filter(isRefused).toList());
  }
}
