package io.evenkeel.index;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.explain.Explainer;
import io.evenkeel.query.explain.ListingFacts;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.List;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.util.SmallFloat;

/** An index of one listing or nested object, for explaining its score. */
public final class LoneListing implements ListingFacts {
  private final ShownSegment shown;

  private LoneListing(Delta delta) {
    shown = new ShownSegment(delta.view(), Slots.range(0, 1), _ -> 0);
  }

  public static Explanation explain(Explainer explainer, String id, AnalysedListing values) {
    try (var delta = new Delta()) {
      delta.add(
          0,
          new Listing(0, Hashes.of(id), id, new byte[0], 0, false, 0, 0, 0, Owner.of(0)),
          values);
      return explainer.explain(new LoneListing(delta));
    }
  }

  @Override
  public float score(Node query) {
    List<Hit> hits = Kernel.search(List.of(shown), Plan.of(query, 1)).hits();
    return hits.isEmpty() ? Float.NaN : hits.getFirst().score();
  }

  @Override
  public int length(String field) {
    TermField terms = shown.segment().terms(field);
    return terms == null ? 0 : SmallFloat.byte4ToInt(terms.norm(0));
  }
}
