package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;

/** A terms aggregation's buckets that are not empty, to be read once. A key names a value. */
interface OrderedBuckets {
  /** Hears of buckets. */
  interface Sink {
    void accept(int key, int count);
  }

  /** Gives them in ascending order of their values. */
  void forEach(Sink sink);

  FacetValue valueOf(int key);

  /** At least those that are within the plan's limit. */
  default TermBuckets best(AggPlan.Terms plan, Scratch scratch) {
    var best = new BestBuckets(plan, this, scratch);
    forEach(best);
    return best.finish();
  }
}
