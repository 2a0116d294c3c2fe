package io.evenkeel.index.segment;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which slots of a segment a selection sees, live or not.
 *
 * @param owners for each role, {@link Selection#ownerOf}
 * @param slots for each run, or null if it sees every role, as a server does of its own bases
 * @param runs a bit for each run in which it sees a slot
 */
public record Sight(int[] owners, Slots @Nullable [] slots, long runs) {
  static Sight of(Segment segment, Selection selection) {
    List<Role> roles = segment.roles();
    int[] owners = new int[roles.size()];
    int seen = 0;
    for (int role = 0; role < owners.length; role++) {
      owners[role] = selection.ownerOf(roles.get(role));
      seen += owners[role] == Selection.UNSEEN ? 0 : 1;
    }
    int runCount = Slots.runsOf(segment.size());
    if (seen == 0 || seen == owners.length) {
      return new Sight(owners, null, seen == 0 ? 0 : -1L >>> (Long.SIZE - runCount));
    }
    var slots = new Slots[runCount];
    Arrays.setAll(slots, _ -> new Slots());
    long runs = 0;
    for (int first = 0; first < segment.size(); first += Long.SIZE) {
      long word = 0;
      for (int slot = first, end = Math.min(segment.size(), first + 64); slot < end; slot++) {
        word |= (long) (~owners[segment.role(slot)] >>> 31) << slot;
      }
      Slots run = slots[first >>> Slots.RUN_SHIFT];
      run.words[Slots.wordOf(first)] = word;
      run.summary |= Slots.bit(word, Slots.wordOf(first));
      runs |= Slots.bit(word, first >>> Slots.RUN_SHIFT);
    }
    return new Sight(owners, slots, runs);
  }
}
