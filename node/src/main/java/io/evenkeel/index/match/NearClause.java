package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Quantized;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.schema.value.VectorSpace;
import org.jspecify.annotations.Nullable;

/**
 * Scores slots by the nearness of their vectors to one. It finds what scoring every slot from its
 * floats would, but of a slot that cannot reach the best it reads only the {@link Quantized} form.
 */
final class NearClause extends Scoring {
  /** The bar is looked at again after so many slots have reached it. */
  private static final int OFFERED_AT_ONCE = 8;

  /** So many quantized vectors are still in the cache when their headers are read. */
  private static final int AT_ONCE = 512;

  private final Node.Near node;
  private final VectorField field;
  private final Scratch scratch;
  private final double length;
  private final float[] direction;
  private final VectorDistance distance;
  private final boolean ranked;
  private final long[] addresses = new long[AT_ONCE + 3];
  private final float[] most = new float[AT_ONCE + 3];

  private NearClause(
      Node.Near node, Clause matches, boolean ranked, VectorField field, Scratch scratch) {
    super(
        matches,
        ranked || node.space() == VectorSpace.INNERPRODUCT
            ? Float.POSITIVE_INFINITY
            : node.boost());
    this.ranked = ranked;
    this.node = node;
    this.field = field;
    this.scratch = scratch;
    length = Quantized.length(node.vector());
    direction = Quantized.direction(node.vector());
    distance = new VectorDistance(node, field, scratch);
  }

  static Clause of(Node.Near node, Segment in, boolean scored, Scratch scratch) {
    VectorField field = fieldOf(node, in);
    if (field == null) {
      return NONE;
    }
    Clause matches = present(field, scratch);
    return scored ? new NearClause(node, matches, false, field, scratch) : matches;
  }

  static Clause within(Node.Within node, Segment in, boolean scored, Scratch scratch) {
    VectorField field = fieldOf(node.near(), in);
    if (field == null) {
      return NONE;
    }
    Clause matches =
        node.maxDistance() == Double.POSITIVE_INFINITY
            ? present(field, scratch)
            : new VectorDistance(node.near(), field, scratch).atMost(node.maxDistance());
    return scored && node.ranked()
        ? new NearClause(node.near(), matches, true, field, scratch)
        : matches;
  }

  private static @Nullable VectorField fieldOf(Node.Near node, Segment in) {
    VectorField field = in.vectorFields().get(node.field());
    return field != null && field.dimension() == node.vector().length ? field : null;
  }

  /** The slots that have a vector. */
  static Clause present(VectorField field, Scratch scratch) {
    return field.isFull()
        ? ALL
        : new Filter(scratch) {
          @Override
          protected int keep(int[] slots, int count) {
            int kept = 0;
            for (int i = 0; i < count; i++) {
              slots[kept] = slots[i];
              kept += field.has(slots[i]) ? 1 : 0;
            }
            return kept;
          }
        };
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = scoreAt(distance.to(slots[i]));
    }
  }

  private float scoreAt(double apart) {
    return ranked
        ? node.space().rank(apart)
        : (float) Math.min(Float.MAX_VALUE, node.boost() * node.space().score(apart));
  }

  /** Writes the most that each of some slots, from an index on, can score. */
  private void mostScores(int[] slots, int from, int count) {
    scratch.budget.spend(count * (1 + direction.length / 256));
    for (int i = 0; i < count; i++) {
      addresses[i] = field.quantized(slots[from + i]);
    }
    Quantized.mostCosines(direction, addresses, count, most);
    for (int i = 0; i < count; i++) {
      double otherLength = Quantized.lengthAt(addresses[i]);
      most[i] =
          Math.nextUp(
              scoreAt(node.space().distance(most[i] * length * otherLength, length, otherLength)));
    }
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    new Filter(scratch) {
      @Override
      protected int keep(int[] some, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
          if (i % AT_ONCE == 0) {
            mostScores(some, i, Math.min(AT_ONCE, count - i));
          }
          some[kept] = some[i];
          kept += most[i % AT_ONCE] >= target ? 1 : 0;
        }
        return kept;
      }
    }.match(slots, slots);
  }

  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    var mark = scratch.mark();
    Batch batch = scratch.batches.take();
    int[] reaching = scratch.ints.take();
    for (long runs = candidates.runs; runs != 0; ) {
      runs = batch.fill(candidates, runs);
      for (int i = 0; i < batch.count; ) {
        float bar = collector.bar();
        int found = 0;
        for (; i < batch.count && found < OFFERED_AT_ONCE; i++) {
          if (i % AT_ONCE == 0) {
            mostScores(batch.slots, i, Math.min(AT_ONCE, batch.count - i));
          }
          if (most[i % AT_ONCE] >= bar) {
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
