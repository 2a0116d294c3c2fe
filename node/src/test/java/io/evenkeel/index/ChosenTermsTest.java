package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChosenTermsTest {
  @Test
  void includesRareValuesOfAFieldWithThousands() {
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    List<Listing> all = IntStream.range(0, 9_000).mapToObj(ChosenTermsTest::listing).toList();
    var terms = new AggPlan.Terms("kind", false, 5, AggPlan.Order.COUNT_DESCENDING, List.of());
    var chosen =
        new AggPlan.ChosenTerms(
            terms, null, new AggPlan.Keys(List.of("v5500", "v5900"), null), null);
    var plan = new Plan(Node.ALL, null, List.of(), List.of(), 0, false, List.of(chosen));

    var found =
        (AggPartial.Terms)
            SmallIndex.search(SmallIndex.folded(SmallIndex.deltas(schema, all)), plan)
                .aggs()
                .getFirst();

    assertThat(found.keys()).containsExactlyInAnyOrder("v5500", "v5900");
    assertThat(found.counts()).containsExactly(1, 1);
  }

  /** The first twenty values are common, and five thousand others come once. */
  private static Listing listing(int number) {
    String id = "id" + number;
    byte[] source =
        "{\"kind\":\"v%d\"}"
            .formatted(1_000 + (number < 5_000 ? number : number % 20))
            .getBytes(UTF_8);
    return new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 1, Owner.of(0));
  }
}
