package io.evenkeel.index.segment;

import io.evenkeel.query.plan.AggPlan;
import java.util.Arrays;
import java.util.List;

/**
 * The codes of several {@linkplain SmallFacet small facets} side by side, so that one read of a
 * match serves them all. It never changes.
 *
 * @param facets the first has the lowest bits
 */
public record JointColumn(SmallFacet[] facets, char[] bySlot) {
  /** So that a count for each joint code stays in the nearest cache. */
  public static final int MOST_BITS = 12;

  static final JointColumn EMPTY = new JointColumn(new SmallFacet[0], new char[0]);

  public int bits() {
    int bits = 0;
    for (SmallFacet facet : facets) {
      bits += facet.bits();
    }
    return bits;
  }

  /** The place of a facet, or -1. */
  public int indexOf(String field, List<AggPlan.Range> ranges) {
    for (int i = 0; i < facets.length; i++) {
      if (facets[i].key.field().equals(field) && facets[i].key.ranges().equals(ranges)) {
        return i;
      }
    }
    return -1;
  }

  boolean hasRoomFor(SmallFacet facet) {
    return bits() + facet.bits() <= MOST_BITS && facets.length < MOST_BITS;
  }

  JointColumn with(SmallFacet facet, byte[] codes) {
    SmallFacet[] more = Arrays.copyOf(facets, facets.length + 1);
    more[facets.length] = facet;
    char[] joint = Arrays.copyOf(bySlot, codes.length);
    int shift = bits();
    for (int slot = 0; slot < joint.length; slot++) {
      joint[slot] |= (char) ((codes[slot] & 0xFF) << shift);
    }
    return new JointColumn(more, joint);
  }
}
