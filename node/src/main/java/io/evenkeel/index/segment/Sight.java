package io.evenkeel.index.segment;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Which slots of a segment a selection sees, live or not.
 *
 * @param owners for each role, {@link Selection#ownerOf}
 * @param slots null if it sees every slot, as a server does of its own bases
 */
public record Sight(IntUnaryOperator owners, @Nullable Slots slots) {
  /** May keep the sights of one segment that take a look at every slot. */
  public interface Memo {
    /** {@code owners} has one for each cohort, or is null if more than that decides the sight. */
    Sight get(@Nullable List<Integer> owners, Supplier<Sight> looking);
  }

  /** Where it sees all slots or none, it takes no time for each slot or role. */
  public static Sight of(Segment segment, Selection selection, Memo memo) {
    Cohorts cohorts = segment.cohorts();
    int[] byCohort = cohorts.owners(selection);
    int seen = 0;
    for (int owner : byCohort) {
      if (owner == Cohorts.MIXED) {
        return memo.get(null, () -> byRole(segment, selection, byCohort));
      }
      seen += owner == Selection.UNSEEN ? 0 : 1;
    }
    IntUnaryOperator owners = role -> byCohort[cohorts.of(role)];
    if (seen == 0 || seen == byCohort.length) {
      return new Sight(owners, seen == 0 ? new Slots(0) : null);
    }
    return memo.get(Arrays.stream(byCohort).boxed().toList(), () -> bySlot(segment, owners));
  }

  private static Sight byRole(Segment segment, Selection selection, int[] byCohort) {
    List<Visibility> roles = segment.roles();
    Cohorts cohorts = segment.cohorts();
    int[] owners = new int[roles.size()];
    boolean byHash = false;
    for (int role = 0; role < owners.length; role++) {
      int shared = byCohort[cohorts.of(role)];
      owners[role] = shared == Cohorts.MIXED ? selection.ownerOf(roles.get(role)) : shared;
      byHash |= owners[role] == Selection.BY_HASH;
    }
    return byHash ? byHash(segment, selection, owners) : bySlot(segment, role -> owners[role]);
  }

  private static Sight bySlot(Segment segment, IntUnaryOperator owners) {
    var slots = new Slots(segment.size());
    for (int first = 0; first < segment.size(); first += Long.SIZE) {
      long word = 0;
      for (int slot = first, end = Math.min(segment.size(), first + 64); slot < end; slot++) {
        word |= (long) (~owners.applyAsInt(segment.role(slot)) >>> 31) << slot;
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
    return new Sight(role -> owners[role], slots.count() == segment.size() ? null : slots);
  }
}
