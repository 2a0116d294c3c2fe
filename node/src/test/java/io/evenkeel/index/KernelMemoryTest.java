package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full delta is 30 MB, so a few that a thread's working memory kept would exhaust the heap. */
class KernelMemoryTest {
  private final Random random = new Random(1);
  private final RandomPlans plans = new RandomPlans(random).withEveryKindOfQuery();
  private final Schema schema =
      Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());

  @Test
  void aThreadKeepsNothingOfTheDeltasThatItHasSearched() {
    List<WeakReference<Object>> parts = searchNewDelta();
    System.gc();

    assertThat(parts).isNotEmpty().allMatch(part -> part.refersTo(null));
  }

  private List<WeakReference<Object>> searchNewDelta() {
    List<LiveSegment> delta =
        SmallIndex.deltas(schema, IntStream.range(0, 300).mapToObj(this::listing).toList());
    for (int search = 0; search < 500; search++) {
      SmallIndex.search(delta, plans.plan());
    }
    List<Object> parts = new ArrayList<>(delta.getFirst().segment().numberFields().values());
    for (TermField field : delta.getFirst().segment().termFields().values()) {
      parts.add(field);
      parts.add(field.tokens(0, new TokenBuffer()).ints);
    }
    return parts.stream().map(WeakReference::new).toList();
  }

  private Listing listing(int number) {
    byte[] source = Sample.random(random).json();
    return new Listing(1, number, "id" + number, source, 1, false, number, 1, 1, Owner.of(0));
  }
}
