package io.evenkeel.index.segment;

import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Which slots of a segment a selection sees, live or not.
 *
 * @param owners for each role, {@link Selection#ownerOf}
 * @param slots null if it sees every slot, as a server does of its own bases
 */
public record Sight(int[] owners, @Nullable Slots slots) {
  static Sight of(Segment segment, Selection selection) {
    List<Role> roles = segment.roles();
    int[] owners = new int[roles.size()];
    int seen = 0;
    boolean byHash = false;
    for (int role = 0; role < owners.length; role++) {
      owners[role] = selection.ownerOf(roles.get(role));
      seen += owners[role] == Selection.UNSEEN ? 0 : 1;
      byHash |= owners[role] == Selection.BY_HASH;
    }
    if (byHash) {
      return byHash(segment, selection, owners);
    }
    if (seen == 0 || seen == owners.length) {
      return new Sight(owners, seen == 0 ? new Slots(0) : null);
    }
    var slots = new Slots(segment.size());
    for (int first = 0; first < segment.size(); first += Long.SIZE) {
      long word = 0;
      for (int slot = first, end = Math.min(segment.size(), first + 64); slot < end; slot++) {
        word |= (long) (~owners[segment.role(slot)] >>> 31) << slot;
      }
      slots.add(first >>> 6, word);
    }
    return new Sight(owners, slots);
  }

  /** For roles from before a split, of which only one half is seen. */
  private static Sight byHash(Segment segment, Selection selection, int[] byRole) {
    int[] owners = byRole.clone();
    int[] depths = selection.depths();
    var buffer = new BytesRefBuilder();
    var slots = new Slots(segment.size());
    for (int slot = 0; slot < segment.size(); slot++) {
      int role = segment.role(slot);
      int owner =
          byRole[role] == Selection.BY_HASH
              ? selection.ownerOf(segment.roles().get(role), segment.hash(slot, buffer), depths)
              : byRole[role];
      if (owner != Selection.UNSEEN) {
        owners[role] = owner;
        slots.add(slot >>> 6, 1L << slot);
      }
    }
    return new Sight(owners, slots.count() == segment.size() ? null : slots);
  }
}
