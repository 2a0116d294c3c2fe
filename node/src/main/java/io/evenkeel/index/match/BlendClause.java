package io.evenkeel.index.match;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;

/** The scores of a {@link Node.Blend}. */
final class BlendClause extends Scoring {
  private final Node.Blend node;
  private final Clause query;
  private final AnyOf other;
  private final Scratch scratch;

  private BlendClause(Node.Blend node, Clause query, AnyOf other, Scratch scratch) {
    super(AllOf.of(query, other), Float.POSITIVE_INFINITY);
    this.node = node;
    this.query = query;
    this.other = other;
    this.scratch = scratch;
  }

  static Clause of(Node.Blend node, Segment in, Compiler compiler, Scratch scratch) {
    Clause[] other = {compiler.compile(node.other(), in, true)};
    return new BlendClause(
        node, compiler.compile(node.query(), in, true), AnyOf.of(other, 0, true, scratch), scratch);
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    query.score(slots, count, out);
    for (int i = 0; i < count; i++) {
      out[i] = Math.min(Float.MAX_VALUE, out[i] * node.weight());
    }
    var mark = scratch.mark();
    int[] picked = scratch.ints.take();
    int[] indexes = scratch.ints.take();
    float[] scores = scratch.floats.take();
    int both = other.pick(0, slots, count, picked, indexes);
    if (both > 0) {
      other.choices[0].score(picked, both, scores);
    }
    for (int i = 0; i < both; i++) {
      out[indexes[i]] =
          (float)
              Math.min(
                  Float.MAX_VALUE,
                  node.mode().join(out[indexes[i]], (double) scores[i] * node.otherWeight()));
    }
    scratch.release(mark);
  }

  /** The other matches few. The rest keep the query's order, so it can choose among them. */
  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    int mark = scratch.sets.mark();
    Slots both = scratch.sets.take();
    both.setAnd(candidates, other.matched[0]);
    collector.offerAll(both, ceiling);
    query.offerBest(
        candidates,
        count,
        new Collector(collector.wanted, scratch) {
          @Override
          protected float bar() {
            float own = Slack.below(collector.bar()) / node.weight();
            return own > 0 ? own : 0;
          }

          @Override
          protected void offer(int[] slots, int offered) {
            collector.offer(slots, offered);
          }
        });
    scratch.sets.release(mark);
  }
}
