package io.evenkeel.index.match;

import io.evenkeel.index.segment.VectorField;
import io.evenkeel.query.plan.Node;

/** Measures how far slots' vectors are from one, from their floats. */
final class VectorDistance {
  private final Node.Near node;
  private final VectorField field;
  private final Scratch room;
  private final float[] other;
  private final double ownSquares;

  VectorDistance(Node.Near node, VectorField field, Scratch scratch) {
    this.node = node;
    this.field = field;
    room = scratch;
    other = new float[field.dimension()];
    ownSquares = product(node.vector(), node.vector());
  }

  /** It adds in one order, without the processor's vectors, so every machine gets the same. */
  double to(int slot) {
    float[] own = node.vector();
    room.budget.spend(1 + own.length / 64);
    field.read(slot, other);
    return switch (node.space()) {
      case L2 -> squaredDistance(own, other);
      // With one root for both lengths, a vector is exactly 0 from itself.
      case COSINESIMIL -> 1 - product(own, other) / Math.sqrt(ownSquares * product(other, other));
      case INNERPRODUCT -> -product(own, other);
    };
  }

  /** The slots with a vector that is no further away. It is costly, so other clauses go first. */
  Clause atMost(double limit) {
    return new Filter(Clause.ASKS_LUCENE, 0, room) {
      @Override
      protected int keep(int[] slots, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
          if (field.has(slots[i]) && to(slots[i]) <= limit) {
            slots[kept++] = slots[i];
          }
        }
        return kept;
      }
    };
  }

  private static double product(float[] one, float[] another) {
    double sum = 0;
    for (int i = 0; i < one.length; i++) {
      sum += (double) one[i] * another[i];
    }
    return sum;
  }

  private static double squaredDistance(float[] one, float[] another) {
    double sum = 0;
    for (int i = 0; i < one.length; i++) {
      double apart = (double) one[i] - another[i];
      sum += apart * apart;
    }
    return sum;
  }
}
