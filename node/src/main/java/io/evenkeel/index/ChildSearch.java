package io.evenkeel.index;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.ArrayList;
import java.util.List;

/** Searches some nested objects of one listing, as if each were a listing. */
public final class ChildSearch implements AutoCloseable {
  private static final byte[] NO_SOURCE = {};

  private final List<ShownSegment> segments = new ArrayList<>();
  private final int count;

  public ChildSearch(String id, List<AnalysedListing> objects) {
    count = objects.size();
    for (int from = 0; from < count; from += Slots.RUN) {
      var delta = new Delta();
      for (int place = from; place < Math.min(count, from + Slots.RUN); place++) {
        delta.add(
            0,
            new Listing(0, 0, id, NO_SOURCE, 0, false, place, 0, 0, Owner.of(0)),
            objects.get(place));
      }
      segments.add(new ShownSegment(delta.view(), Slots.range(0, delta.size()), _ -> 0));
    }
  }

  /**
   * Every match, in the plan's order and then in their own. A hit's {@code seqNo} is its place
   * among the objects.
   */
  public List<Hit> hits(Plan plan) {
    return Kernel.search(segments, plan.withTopN(count)).hits().stream()
        .sorted(Hit.order(plan).thenComparingLong(Hit::seqNo))
        .toList();
  }

  @Override
  public void close() {
    segments.forEach(shown -> shown.segment().release());
    segments.clear();
  }
}
