package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.Fold;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.base.SlotContents;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotContentsTest {
  private static final Schema IRREGULAR =
      Schema.parse(
          Schema.define(
              """
              {"settings": {"analysis": {
                 "filter": {"stacks": {"type": "synonym", "synonyms": ["rn, nurse"]}},
                 "analyzer": {"default": {"tokenizer": "standard", "filter": ["stacks", "stop"]}}}},
               "mappings": {"properties": {"body": {"type": "text"}, "blank": {"type": "text"},
                 "sites": {"type": "nested", "properties": {"at": {"type": "geo_point"},
                   "shifts": {"type": "nested", "properties": {"day": {"type": "keyword"}}}}}}}}
              """
                  .getBytes(UTF_8)));
  private static final Listing NESTED =
      listing(
          0,
          """
          {"body": ["the nurse of the night", "zebra"], "blank": "",
           "sites": [{"at": [9, 9], "shifts": [{"day": ["b", "a"]}, {}]}, {"at": [-9, -9]}]}
          """
              .getBytes(UTF_8));

  @Test
  void listingsThatWereCopiedFromSlotToSlotAnswerAsBefore() {
    var random = new Random(1);
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    List<Listing> listings =
        IntStream.range(0, 500).mapToObj(n -> listing(n, Sample.random(random).json())).toList();
    List<LiveSegment> first = SmallIndex.deltas(schema, listings);

    List<LiveSegment> last = copied(SmallIndex.folded(copied(first, listings)), listings);

    var plans = new RandomPlans(random).withEveryKindOfQuery();
    for (Plan plan : Sample.some(300, plans::plan)) {
      assertThat(SmallIndex.comparableAnswer(last, plan))
          .as(plan::toString)
          .isEqualTo(SmallIndex.comparableAnswer(first, plan));
    }
  }

  @Test
  void gapsSynonymsEmptyTextsAndNestedObjectsAreReadBack() {
    List<LiveSegment> delta = SmallIndex.deltas(IRREGULAR, List.of(NESTED));

    for (var segments : List.of(delta, SmallIndex.folded(delta))) {
      AnalysedListing read = SlotContents.of(segments.getFirst().segment(), 0);
      assertThat(read.tokens()).hasSize(2);
      assertThat(read.children().get("sites")).hasSize(2);
    }
  }

  @Test
  void damageIsNotCopied(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("base");
    Base base =
        Fold.write(
                SmallIndex.deltas(IRREGULAR, List.of(NESTED)),
                Layout.QUICK,
                file,
                new Cancellation())
            .base();

    BaseMemory.replace(base, "zebra", "cobra");

    assertThat(SlotContents.of(base, 0)).isNull();
    base.release();
  }

  private static List<LiveSegment> copied(List<LiveSegment> segments, List<Listing> listings) {
    Segment from = segments.getFirst().segment();
    var delta = new Delta();
    for (int slot = 0; slot < from.size(); slot++) {
      delta.add(0, listings.get((int) from.seqNo(slot)), SlotContents.of(from, slot));
    }
    return List.of(LiveSegment.of(delta.view()));
  }

  private static Listing listing(int number, byte[] source) {
    return new Listing(1, number, "id" + number, source, 1, false, number, 1, 1, Owner.of(0));
  }
}
