package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Quantized;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.value.VectorSpace;
import java.util.function.IntPredicate;

/**
 * Scores slots by the nearness of their vectors to one. It finds what scoring every slot from its
 * floats would, but of a slot that cannot reach the best it reads only the {@link Quantized} form.
 */
final class NearClause extends Scoring {
  /** The bar is looked at again after so many slots have reached it. */
  private static final int OFFERED_AT_ONCE = 8;

  private final Node.Near node;
  private final VectorField field;
  private final Scratch scratch;
  private final double length;
  private final float[] direction;
  private final float[] other;

  private NearClause(Node.Near node, VectorField field, Scratch scratch) {
    super(
        present(field, scratch),
        node.space() == VectorSpace.INNERPRODUCT ? Float.POSITIVE_INFINITY : node.boost());
    this.node = node;
    this.field = field;
    this.scratch = scratch;
    length = Quantized.length(node.vector());
    direction = Quantized.direction(node.vector());
    other = new float[field.dimension()];
  }

  static Clause of(Node.Near node, Segment in, boolean scored, Scratch scratch) {
    VectorField field = in.vectorFields().get(node.field());
    if (field == null || field.dimension() != node.vector().length) {
      return NONE;
    }
    return scored ? new NearClause(node, field, scratch) : present(field, scratch);
  }

  /** The slots that have a vector. */
  static Clause present(VectorField field, Scratch scratch) {
    return field.isFull() ? ALL : passing(field::has, scratch);
  }

  private static Clause passing(IntPredicate test, Scratch scratch) {
    return new Filter(scratch) {
      @Override
      protected int keep(int[] slots, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
          slots[kept] = slots[i];
          kept += test.test(slots[i]) ? 1 : 0;
        }
        return kept;
      }
    };
  }

  /** It adds in one order, without the processor's vectors, so every machine gets the same. */
  @Override
  public void score(int[] slots, int count, float[] out) {
    float[] own = node.vector();
    scratch.budget.spend(count * (1 + own.length / 64));
    for (int i = 0; i < count; i++) {
      field.read(slots[i], other);
      double product = 0;
      double squares = 0;
      for (int at = 0; at < own.length; at++) {
        double apart = (double) own[at] - other[at];
        product += (double) own[at] * other[at];
        squares += apart * apart;
      }
      out[i] =
          scoreAt(
              node.space() == VectorSpace.L2
                  ? squares
                  : node.space()
                      .distance(product, length, Quantized.lengthAt(field.quantized(slots[i]))));
    }
  }

  private float scoreAt(double distance) {
    return (float) Math.min(Float.MAX_VALUE, node.boost() * node.space().score(distance));
  }

  private float mostScore(int slot) {
    long quantized = field.quantized(slot);
    double otherLength = Quantized.lengthAt(quantized);
    double product = Quantized.mostCosine(direction, quantized) * length * otherLength;
    return Math.nextUp(scoreAt(node.space().distance(product, length, otherLength)));
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    passing(slot -> mostScore(slot) >= target, scratch).match(slots, slots);
  }

  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    var mark = scratch.mark();
    Batch batch = scratch.batches.take();
    int[] reaching = scratch.ints.take();
    for (long runs = candidates.runs; runs != 0; ) {
      runs = batch.fill(candidates, runs);
      scratch.budget.spend(batch.count * (1 + direction.length / 256));
      for (int i = 0; i < batch.count; ) {
        float bar = collector.bar();
        int found = 0;
        for (; i < batch.count && found < OFFERED_AT_ONCE; i++) {
          if (mostScore(batch.slots[i]) >= bar) {
            reaching[found++] = batch.slots[i];
          }
        }
        if (found > 0) {
          collector.offer(reaching, found);
        }
      }
    }
    scratch.release(mark);
  }
}
