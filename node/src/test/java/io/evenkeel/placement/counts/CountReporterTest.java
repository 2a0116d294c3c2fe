package io.evenkeel.placement.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server with 3,000 listings, which all have one word. */
class CountReporterTest extends CountingServer {
  private static final int LISTINGS = 3_000;

  private final long word = Schema.parse(DEFINITION).keyOf("w1");
  private Means means =
      Means.of(SteeredWords.NONE.revised(new long[] {word}, new long[0]), new float[2], Set.of());
  private final CountReporter reporter = new CountReporter(self, loop, loop, counter, () -> means);
  private final List<Integer> reported = new ArrayList<>();
  private long position;

  @BeforeEach
  void load() {
    assertExact();
    while (position < LISTINGS) {
      commit(0, ++position, new Change(null, listing(indexId(), position)));
    }
    world.runFor(Duration.ofMinutes(1));

    var leader = world.boot(maps.current().server(0).address());
    leader.listen(
        CountReporter.Update.class,
        leader,
        (_, update) -> reported.addAll(update.listings().values()));
    counter.onChange(reporter::countsChanged);
    List<Integer> first = List.of(0);
    reporter.mapChanged(
        maps.current(),
        new Watch(first, Watch.allSharing(first), first, first, 4, List.of(), true, true));
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aFewChangesWaitForThePeriod() {
    lose(3);

    assertThat(reported).containsExactly(LISTINGS);
  }

  /** Leaders must know the room on a move's target as well as the excess on its source. */
  @ParameterizedTest
  @ValueSource(ints = {LISTINGS, 2 * LISTINGS})
  void everyChangeToAWordWhoseMovesAreForcedIsReported(int full) {
    means = means.withAims(Map.of(word, new Aim(full, full, false)));

    lose(1);
    lose(1);
    lose(1);

    assertThat(reported).containsExactly(LISTINGS, LISTINGS - 1, LISTINGS - 2, LISTINGS - 3);
  }

  private void lose(int listings) {
    for (int i = 0; i < listings; i++) {
      var listing = listing(indexId(), ++position - LISTINGS);
      var deleted = new Listing(indexId(), 0, "a", null, 2, false, position, 1, 1, listing.owner());
      commit(0, position, new Change(listing, deleted));
    }
    world.runFor(Duration.ofMillis(500));
  }
}
