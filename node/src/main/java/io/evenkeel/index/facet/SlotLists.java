package io.evenkeel.index.facet;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lists of one thread's matches from growing with them. A search's first long lists have
 * arrays of their own. The others take turns in one array, and are listed again when asked for.
 */
final class SlotLists {
  private long ownSlots;
  private int @Nullable [] shared;
  private Matches.@Nullable Part borrower;

  boolean mayOwn(int slots) {
    ownSlots += slots > Slots.RUN ? slots : 0;
    return slots <= Slots.RUN || ownSlots <= Segment.MAX_SLOTS;
  }

  /** Takes the one array from the part that had it. */
  int[] lendTo(Matches.Part part) {
    takeBack();
    borrower = part;
    if (shared == null) {
      shared = new int[Segment.MAX_SLOTS + Slots.LIST_SPARE];
    }
    return shared;
  }

  private void takeBack() {
    if (borrower != null) {
      borrower.forgetList();
      borrower = null;
    }
  }

  /** Ends a search, and says whether it had any long list. */
  boolean clear() {
    takeBack();
    boolean any = ownSlots > 0;
    ownSlots = 0;
    return any;
  }
}
