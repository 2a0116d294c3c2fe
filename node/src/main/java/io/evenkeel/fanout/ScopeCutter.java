package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Cuts a scope into what must each be answered once. A cut lasts until owners or duties change. */
final class ScopeCutter {
  private static final int CUTS_KEPT = 8;
  private static final Hold ANY_HOLD = new Hold(1, false);

  /**
   * A run of owners, which one router answers for.
   *
   * @param covers those of which the owner or the server is among them
   */
  record Range(Duty duty, List<Share> owned, List<Cover> covers) {
    int first() {
      return owned.getFirst().owner();
    }

    int last() {
      return owned.getLast().owner();
    }

    List<Share> shares() {
      return Cover.sharesOf(first(), last(), owned, covers);
    }
  }

  /**
   * The owners in a scope, and either their shares or their ranges.
   *
   * @param standIns for some of the shares, whom to ask before the owner
   */
  record Cut(
      List<Integer> owners, List<Share> shares, List<Range> ranges, Map<Share, Integer> standIns) {
    boolean has(int server) {
      return Collections.binarySearch(owners, server) >= 0;
    }

    /** At a relay, its owners that sit the frame out by the {@link Rota}. */
    int[] resting() {
      return standIns.isEmpty()
          ? new int[0]
          : standIns.keySet().stream()
              .mapToInt(Share::owner)
              .filter(this::has)
              .distinct()
              .toArray();
    }

    /** Those of an owner in one of the ranges. */
    List<Share> sharesOf(int owner) {
      return ranges.get(placeOf(owner)).owned.stream()
          .filter(share -> share.owner() == owner)
          .toList();
    }

    private int placeOf(int owner) {
      return ((Collections.binarySearch(owners, owner) + 1) * ranges.size() - 1) / owners.size();
    }

    /** The same, with each covered share moved to its server's range. */
    Cut with(Scope scope, List<Cover> covers) {
      if (covers.isEmpty()) {
        return this;
      } else if (ranges.isEmpty()) {
        return new Cut(
            owners,
            Cover.sharesOf(scope.first(), scope.last(), shares, covers),
            ranges,
            covers.stream().collect(toMap(Cover::share, Cover::server)));
      }
      List<Range> moved =
          ranges.stream().map(each -> new Range(each.duty, each.owned, new ArrayList<>())).toList();
      for (Cover cover : covers) {
        int from = placeOf(cover.share().owner());
        int to = placeOf(cover.server());
        moved.get(from).covers.add(cover);
        if (to != from) {
          moved.get(to).covers.add(cover);
        }
      }
      return new Cut(owners, shares, moved, standIns);
    }

    /** How many roots and relays a frame passes on its way to a server. */
    int tiers() {
      return ranges.isEmpty() ? 0 : ranges.getFirst().duty.number() == Duty.ROOT ? 2 : 1;
    }
  }

  private final Ownership ownership;
  private final IntFunction<List<Duty>> dutiesForOwners;
  private final Map<Scope, Cut> cuts = new HashMap<>();
  private List<Duty> lastDuties = List.of();
  private long lastChanges;

  /** The fan-outs of one loop may share an ownership. */
  ScopeCutter(Ownership ownership, IntFunction<List<Duty>> dutiesForOwners) {
    this.ownership = ownership;
    this.dutiesForOwners = dutiesForOwners;
  }

  Cut of(ClusterMap asOf, Scope scope) {
    var all = ownership.in(asOf);
    List<Duty> duties = dutiesForOwners.apply(all.size());
    if (ownership.changes() != lastChanges
        || !duties.equals(lastDuties)
        || cuts.size() > CUTS_KEPT) {
      cuts.clear();
    }
    lastChanges = ownership.changes();
    lastDuties = duties;
    return cuts.computeIfAbsent(
        scope.hold().isNone() ? scope : scope.with(ANY_HOLD),
        _ -> {
          var owners = new TreeMap<>(all.subMap(scope.first(), true, scope.last(), true));
          if (scope.only() != null) {
            owners.keySet().retainAll(scope.only());
          }
          owners.keySet().removeAll(scope.except());
          return cut(owners, scope.isRange() ? duties : List.of());
        });
  }

  private static Cut cut(Map<Integer, List<Integer>> groups, List<Duty> duties) {
    List<Integer> owners = List.copyOf(groups.keySet());
    List<Range> ranges = new ArrayList<>();
    for (int i = 0, count = Math.min(duties.size(), owners.size()); i < count; i++) {
      var own = owners.subList(owners.size() * i / count, owners.size() * (i + 1) / count);
      ranges.add(new Range(duties.get(i), shares(own, groups), List.of()));
    }
    return new Cut(owners, ranges.isEmpty() ? shares(owners, groups) : List.of(), ranges, Map.of());
  }

  private static List<Share> shares(List<Integer> owners, Map<Integer, List<Integer>> groups) {
    List<Share> shares = new ArrayList<>();
    for (int owner : owners) {
      requireNonNull(groups.get(owner)).forEach(group -> shares.add(new Share(group, owner)));
    }
    return shares;
  }
}
