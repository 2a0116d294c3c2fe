package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.SegmentRoles;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;

/** Gives one table's slots the roles that their documents were reassigned. */
final class SlotRoles {
  private final Table table;
  private Set<SegmentRoles> known = Set.of();
  private int changes;

  SlotRoles(Table table) {
    this.table = table;
  }

  /** How many slots have changed role. */
  int changes() {
    return changes;
  }

  void follow(IndexReader reader, List<SegmentSlots> slots, List<SegmentRoles> roles)
      throws IOException {
    for (LeafReaderContext leaf : reader.leaves()) {
      if (!known.contains(roles.get(leaf.ord))) {
        follow(leaf.reader(), slots.get(leaf.ord).slots(), roles.get(leaf.ord));
      }
    }
    known = new HashSet<>(roles);
  }

  private void follow(LeafReader segment, int[] slots, SegmentRoles roles) throws IOException {
    SegmentRoles.Ordinals ordinals = roles.ordinals(segment);
    int[] numbers = new int[roles.roles().size()];
    Arrays.fill(numbers, -1);
    for (int doc = roles.nextReassigned(0); doc >= 0; doc = roles.nextReassigned(doc + 1)) {
      if (slots[doc] != SegmentSlots.NONE) {
        int ordinal = ordinals.of(doc);
        if (numbers[ordinal] < 0) {
          numbers[ordinal] = table.numberOf(roles.roles().get(ordinal));
        }
        changes += table.reassign(slots[doc], numbers[ordinal]) ? 1 : 0;
      }
    }
  }
}
