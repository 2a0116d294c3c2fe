package io.evenkeel.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.map.Ranges;
import io.evenkeel.store.Owner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Picks listings by their owners, and by the groups that they have in some ranges. */
public record GroupFilter(Ranges ranges, IntPredicate groups, Predicate<Owner> owners) {
  private enum Picks {
    NONE,
    SOME,
    ALL
  }

  /** Picks all of one group. */
  public static GroupFilter of(Ranges ranges, int group) {
    return new GroupFilter(ranges, each -> each == group, _ -> true);
  }

  public GroupFilter ownedAs(Predicate<Owner> wanted) {
    return new GroupFilter(ranges, groups, wanted);
  }

  /** A test of the segment's slots for one thread, or null if it would pass none. */
  public @Nullable IntPredicate in(Segment segment) {
    Map<Integer, Picks> byRange = new HashMap<>();
    Picks[] byRole =
        segment.roles().stream()
            .map(
                role ->
                    owners.test(role.owner())
                        ? byRange.computeIfAbsent(role.range(), _ -> picks(role))
                        : Picks.NONE)
            .toArray(Picks[]::new);
    if (Stream.of(byRole).allMatch(Picks.NONE::equals)) {
      return null;
    }
    var buffer = new BytesRefBuilder();
    return slot -> {
      Picks picks = byRole[segment.role(slot)];
      return picks == Picks.ALL
          || (picks == Picks.SOME && groups.test(ranges.groupOf(segment.hash(slot, buffer))));
    };
  }

  /** The live slots that it picks, in order. A start does this for every group and segment. */
  public IntArrayList slotsIn(LiveSegment live) {
    var slots = new IntArrayList();
    IntPredicate picked = in(live.segment());
    for (int slot = 0, size = live.segment().size(); picked != null && slot < size; slot++) {
      if (picked.test(slot) && live.isLive(slot)) {
        slots.add(slot);
      }
    }
    return slots;
  }

  private Picks picks(Visibility role) {
    List<Integer> heirs = ranges.heirsOf(role.group(), role.depth());
    long picked = heirs.stream().filter(groups::test).count();
    return picked == 0 ? Picks.NONE : picked == heirs.size() ? Picks.ALL : Picks.SOME;
  }
}
