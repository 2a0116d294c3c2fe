package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three bases and a delta, which share few of their keywords. */
class ManyKeywordsTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              "{\"mappings\":{\"properties\":{\"tag\":{\"type\":\"keyword\"}}}}".getBytes(UTF_8)));
  private static final String MISSING = "k5000";
  private static final List<LiveSegment> SEGMENTS = new ArrayList<>();
  private static final Map<String, Long> COUNTS = new TreeMap<>();
  private static long lacking;

  @BeforeAll
  static void load() {
    var random = new Random(1);
    for (int segment = 0; segment < 4; segment++) {
      List<Listing> listings = new ArrayList<>();
      for (int n = 0; n < 2000; n++) {
        var tags = new TreeSet<String>();
        random
            .ints(random.nextInt(9), 0, 1 + random.nextInt(90_000))
            .forEach(i -> tags.add("k" + i));
        tags.forEach(tag -> COUNTS.merge(tag, 1L, Long::sum));
        lacking += tags.isEmpty() ? 1 : 0;
        String source = "{\"tag\":" + tags.stream().map(tag -> '"' + tag + '"').toList() + "}";
        listings.add(SmallIndex.listing(2000 * segment + n, source.getBytes(UTF_8)));
      }
      List<LiveSegment> deltas = SmallIndex.deltas(SCHEMA, listings);
      SEGMENTS.addAll(segment < 3 ? SmallIndex.folded(deltas) : deltas);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFacetGivesWhatSortingAllTheCountsGives(AggPlan.Order order) {
    var chosen = new TreeMap<>(COUNTS);
    chosen.merge(MISSING, lacking, Long::sum);
    chosen.keySet().removeIf(key -> key.endsWith("1"));
    var ones = new AggPlan.Keys(List.of(), ".*1");
    for (int limit : List.of(1, 25, 700, 60_000)) {
      var terms = new AggPlan.Terms("tag", false, limit, order, List.of());

      assertIsOf(COUNTS, terms, facet(SEGMENTS, terms));
      assertIsOf(
          chosen, terms, facet(SEGMENTS, new AggPlan.ChosenTerms(terms, MISSING, null, ones)));
    }
  }

  @Test
  void aCheapThreadHandsBackAFacetOnVeryManyBeforeItMergesThem() {
    var terms = new AggPlan.Terms("tag", false, 10, AggPlan.Order.COUNT_DESCENDING, List.of());
    var many = Collections.nCopies(10, SEGMENTS).stream().flatMap(List::stream).toList();
    Kernel.budget().holdTo(null, true);
    try {
      assertThatThrownBy(() -> facet(many, terms)).hasMessageContaining("cheap search's thread");
    } finally {
      Kernel.budget().holdTo(null, false);
    }
  }

  private static AggPartial.Terms facet(List<LiveSegment> segments, AggPlan facet) {
    Plan plan = new Plan(Node.ALL, null, List.of(), List.of(), 0, false, List.of(facet));
    return (AggPartial.Terms) SmallIndex.search(segments, plan).aggs().getFirst();
  }

  private static void assertIsOf(
      Map<String, Long> all, AggPlan.Terms plan, AggPartial.Terms found) {
    Comparator<String> order =
        switch (plan.order()) {
          case COUNT_DESCENDING -> Comparator.comparingLong(key -> -all.get(key));
          case COUNT_ASCENDING -> Comparator.comparing(all::get);
          case KEY_ASCENDING -> Comparator.naturalOrder();
          case KEY_DESCENDING -> Comparator.reverseOrder();
        };
    var expected = new TreeMap<String, Long>();
    var rest = new TreeMap<>(all);
    all.keySet().stream()
        .sorted(order)
        .limit(plan.limit())
        .forEach(key -> expected.put(key, rest.remove(key)));
    var counts = new TreeMap<String, Long>();
    for (int i = 0; i < found.keys().size(); i++) {
      counts.put(found.keys().get(i), found.counts()[i]);
    }
    assertThat(counts).isEqualTo(expected);
    assertThat(found.otherCount()).isEqualTo(rest.values().stream().mapToLong(n -> n).sum());
    assertThat(found.errorBound()).isEqualTo(rest.values().stream().reduce(0L, Math::max));
  }
}
