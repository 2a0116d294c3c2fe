package io.evenkeel.index.segment;

import io.evenkeel.store.Owner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;

/**
 * A segment's roles in <em>cohorts</em>, within which they differ only in generation. Moves make
 * thousands of roles but only dozens of cohorts, and a selection nearly always sees all of a cohort
 * or none of it. It never changes.
 */
public final class Cohorts {
  /** In place of an owner, for a cohort whose roles must be judged one by one. */
  static final int MIXED = -3;

  private record Cohort(Visibility oldest, Visibility newest) {
    Cohort with(Visibility role) {
      long generation = role.owner().generation();
      return new Cohort(
          generation < oldest.owner().generation() ? role : oldest,
          generation > newest.owner().generation() ? role : newest);
    }
  }

  private final List<Cohort> all;
  private final int[] byRole;

  private Cohorts(List<Cohort> all, int[] byRole) {
    this.all = all;
    this.byRole = byRole;
  }

  /** The number of the cohort of a segment's nth role. */
  int of(int role) {
    return byRole[role];
  }

  /**
   * For each cohort, the {@link Selection#ownerOf} of all its roles, or {@link #MIXED}. That
   * changes at most once from the oldest to the newest.
   */
  int[] owners(Selection selection) {
    int[] owners = new int[all.size()];
    for (int i = 0; i < owners.length; i++) {
      int owner = selection.ownerOf(all.get(i).oldest);
      owners[i] =
          owner != Selection.BY_HASH && owner == selection.ownerOf(all.get(i).newest)
              ? owner
              : MIXED;
    }
    return owners;
  }

  /** Takes a segment's roles in order. One thread uses it at a time. */
  public static final class Builder {
    private final Map<Visibility, Integer> numbers = new HashMap<>();
    private final List<Cohort> all = new ArrayList<>();
    private int[] byRole = {};
    private int roles;

    public void add(Visibility role) {
      var timeless =
          new Visibility(
              role.range(), new Owner(role.owner().server(), role.owner().previous(), 0));
      int number = numbers.computeIfAbsent(timeless, _ -> all.size());
      if (number == all.size()) {
        all.add(new Cohort(role, role));
      } else {
        all.set(number, all.get(number).with(role));
      }
      byRole = ArrayUtil.grow(byRole, roles + 1);
      byRole[roles++] = number;
    }

    /** Those of the roles so far. */
    public Cohorts build() {
      return new Cohorts(List.copyOf(all), byRole);
    }
  }
}
