package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a delta answers as a base of the same listings does, whatever is added later. */
class DeltaViewsTest {
  private static final Schema SCHEMA =
      Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
  private static final List<AnalysedListing> VALUES = values();

  @ParameterizedTest(name = "of {0} slots")
  @ValueSource(ints = {1, 700, 4096, 9001, Delta.MAX_SLOTS})
  void aViewIsUnchangedWhileItsDeltaFillsUpAndAfterwards(int shown) {
    var random = new Random(shown);
    var plans = new RandomPlans(random).withEveryKindOfQuery();
    try (var first = new Delta()) {
      add(first, 0, 2000);
      try (var delta = new Delta(SmallIndex.folded(view(first)).getFirst().segment())) {
        add(delta, 0, shown);
        List<LiveSegment> view = view(delta);
        List<LiveSegment> base = SmallIndex.folded(view);

        var adding = CompletableFuture.runAsync(() -> fillUp(delta));
        try {
          assertSameAnswers(view, base, plans);
        } finally {
          adding.join();
        }

        assertSameAnswers(view, base, plans);
        for (String field : base.getFirst().segment().termFields().keySet()) {
          assertThat(counts(view, field)).as(field).isEqualTo(counts(base, field));
        }
      }
    }
  }

  @Test
  void aDeltaIsFoldedUninvertedAndASearchInvertsItWhileItFillsUp() {
    var plans = new RandomPlans(new Random(1)).withEveryKindOfQuery();
    try (var eager = new Delta();
        var delta = new Delta()) {
      add(eager, 0, 3000);
      add(delta, 0, 3000);
      delta.invertSome(1000);
      List<LiveSegment> stored = List.of(LiveSegment.of(delta.storedView()));
      assertThat(stored.getFirst().segment()).isInstanceOf(Uninverted.class);
      assertThat(counts(stored, "body")).isEqualTo(counts(view(eager), "body"));
      assertSameAnswers(SmallIndex.folded(stored), view(eager), plans);

      add(delta, 3000, 5000);
      var adding = CompletableFuture.runAsync(() -> add(delta, 5000, Delta.MAX_SLOTS));
      try {
        assertSameAnswers(stored, view(eager), plans);
      } finally {
        adding.join();
      }
    }
  }

  private static void fillUp(Delta delta) {
    for (int slot = delta.size(); slot < Delta.MAX_SLOTS; slot++) {
      add(delta, slot, slot + 1);
      var _ = delta.view();
    }
  }

  private static void assertSameAnswers(
      List<LiveSegment> view, List<LiveSegment> base, RandomPlans plans) {
    for (int search = 0; search < 100; search++) {
      Plan plan = plans.plan();
      assertThat(SmallIndex.comparableAnswer(view, plan))
          .as(plan::toString)
          .isEqualTo(SmallIndex.comparableAnswer(base, plan));
    }
  }

  private static List<String> counts(List<LiveSegment> segments, String field) {
    List<String> counts = new ArrayList<>();
    MergedTerms.visit(segments, field, (term, listings) -> counts.add(term + " " + listings));
    return counts;
  }

  private static List<LiveSegment> view(Delta delta) {
    return List.of(LiveSegment.of(delta.view()));
  }

  private static void add(Delta delta, int from, int to) {
    for (int slot = from; slot < to; slot++) {
      String id = "id" + slot;
      var listing =
          new Listing(1, Hashes.of(id), id, new byte[0], 1, false, slot, 1, 1, Owner.of(0));
      delta.add(0, listing, VALUES.get(slot % VALUES.size()));
    }
  }

  private static List<AnalysedListing> values() {
    var random = new Random(1);
    return IntStream.range(0, 3001)
        .mapToObj(_ -> SCHEMA.analyse(Sample.random(random).json(), Integer.MAX_VALUE))
        .toList();
  }
}
