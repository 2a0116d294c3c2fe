package io.evenkeel.index.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The listings of one segment that a search sees: those that are live, and in its shares.
 *
 * @param slots which must not be changed
 * @param owners for each role, the server whose share its listings are in
 */
public record ShownSegment(Segment segment, Slots slots, IntUnaryOperator owners) {
  /** What a selection sees of some segments, leaving out those of which it sees nothing. */
  public static List<ShownSegment> of(List<LiveSegment> segments, Selection selection) {
    List<ShownSegment> shown = new ArrayList<>(segments.size());
    for (LiveSegment live : segments) {
      Sight sight = live.segment().sight(selection);
      Slots slots = live.slots();
      Slots seen = sight.slots();
      if (seen != null) {
        slots = new Slots(seen.isEmpty() ? 0 : live.segment().size());
        slots.setAnd(live.slots(), seen);
      }
      if (!slots.isEmpty()) {
        shown.add(searchable(live.segment(), slots, sight.owners()));
      }
    }
    return shown;
  }

  /** Some slots of a segment, which is inverted first if it has to be. */
  public static ShownSegment searchable(Segment segment, Slots slots, IntUnaryOperator owners) {
    if (!(segment instanceof Uninverted delta)) {
      return new ShownSegment(segment, slots, owners);
    }
    Segment later = delta.inverted();
    var same = new Slots(later.size());
    same.set(slots);
    return new ShownSegment(later, same, owners);
  }

  /** The same with only those of its slots. */
  public ShownSegment with(Slots some) {
    return new ShownSegment(segment, some, owners);
  }

  public ShownSegment without(Slots some) {
    var rest = new Slots(segment.size());
    rest.setAndNot(slots, some);
    return with(rest);
  }

  public int owner(int slot) {
    return owners.applyAsInt(segment.role(slot));
  }
}
