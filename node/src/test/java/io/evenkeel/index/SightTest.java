package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Sight;
import io.evenkeel.map.Ranges;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SightTest {
  private static final int GENERATIONS = 20;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void eachListingIsSeenInTheShareThatHadItAtTheGeneration(long seed) {
    var random = new Random(seed);
    Schema schema = Schema.parse(Schema.define("{}".getBytes(UTF_8)));
    List<Listing> all = new ArrayList<>();
    for (int n = 0; n < 1_000; n++) {
      var owner = new Owner(random.nextInt(3), random.nextInt(3), 3 + random.nextInt(GENERATIONS));
      all.add(
          new Listing(
              1, Hashes.of("" + n), "" + n, "{}".getBytes(UTF_8), 1, false, n, 1, 1, owner));
    }
    List<LiveSegment> segments =
        new ArrayList<>(SmallIndex.folded(SmallIndex.deltas(schema, all.subList(0, 900))));
    segments.addAll(SmallIndex.deltas(schema, all.subList(900, all.size())));

    for (int round = 0; round < 300; round++) {
      long generation = random.nextInt(2 * GENERATIONS);
      Set<Integer> servers = Set.copyOf(Sample.some(random.nextInt(6), () -> random.nextInt(4)));
      var selection =
          new Selection(Ranges.equal(1), Map.of(0, new Selection.Owners(0, generation, servers)));
      Map<Long, Integer> expected = new HashMap<>();
      all.forEach(listing -> expected.put(listing.seqNo(), listing.owner().at(generation)));
      expected.values().retainAll(servers);

      assertThat(ownersBySeqNo(ShownSegment.of(segments, selection))).isEqualTo(expected);
    }
  }

  @Test
  void aSightInConstantUseOutlastsAnyNumberOfOthers() {
    Schema schema = Schema.parse(Schema.define("{}".getBytes(UTF_8)));
    List<Listing> all = new ArrayList<>();
    for (int n = 0; n < 200; n++) {
      all.add(new Listing(1, n, "" + n, "{}".getBytes(UTF_8), 1, false, n, 1, 1, Owner.of(n)));
    }
    Segment base = SmallIndex.folded(SmallIndex.deltas(schema, all)).getFirst().segment();
    Sight usual = base.sight(shareOf(0));

    for (int other = 1; other < all.size(); other++) {
      assertThat(base.sight(shareOf(other))).isNotSameAs(usual);
      assertThat(base.sight(shareOf(0))).isSameAs(usual);
    }
  }

  private static Selection shareOf(int server) {
    return new Selection(Ranges.equal(1), Map.of(0, new Selection.Owners(0, 0, Set.of(server))));
  }

  private static Map<Long, Integer> ownersBySeqNo(List<ShownSegment> segments) {
    Map<Long, Integer> owners = new HashMap<>();
    for (ShownSegment shown : segments) {
      for (int slot = shown.slots().next(0); slot >= 0; slot = shown.slots().next(slot + 1)) {
        owners.put(shown.segment().seqNo(slot), shown.owner(slot));
      }
    }
    return owners;
  }
}
