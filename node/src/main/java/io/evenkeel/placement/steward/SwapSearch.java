package io.evenkeel.placement.steward;

import static java.util.Comparator.comparingInt;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MemberSwap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.steering.Spread;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Looks for swaps of groups' members after which moves can level a word. Each step gives one of the
 * fullest groups of the bottleneck a server outside it, and is the one that lets most listings in.
 */
final class SwapSearch {
  private static final int GROUPS_TRIED = 8;
  private static final int JOINERS_TRIED = 3;

  /** It runs on the bank's thread, so all its searches together look at only so many groups. */
  private static final int MOST_WORK = 200_000;

  /**
   * A word's listings, and the most that a server may have.
   *
   * @param byGroup lacks the groups that have none
   * @param leaving the servers that are about to be drained, and may have none
   */
  record Word(SortedMap<Integer, Integer> byGroup, int limit, List<Integer> leaving) {
    List<Integer> staying(List<Integer> members) {
      return members.stream().filter(member -> !leaving.contains(member)).toList();
    }

    Spread over(List<List<Integer>> members) {
      return Spread.upTo(
          byGroup.entrySet().stream()
              .map(each -> new Spread.Holding(each.getValue(), staying(members.get(each.getKey()))))
              .toList(),
          limit);
    }

    boolean isNoWorse(List<List<Integer>> before, List<List<Integer>> after) {
      return over(after).leftOver() <= over(before).leftOver();
    }

    /** Whether one group has more than its members could serve, whoever they are. */
    boolean overfillsAGroup(ClusterMap map) {
      return byGroup.keySet().stream()
          .anyMatch(group -> in(group) > (long) limit * map.group(group).members().size());
    }

    int in(int group) {
      return byGroup.getOrDefault(group, 0);
    }
  }

  private final ClusterMap map;
  private final IntPredicate hasRoom;
  private final Collection<Word> kept;
  private long work;

  /** Only servers that have room get other groups, and no word of {@code kept} may get worse. */
  SwapSearch(ClusterMap map, IntPredicate hasRoom, Collection<Word> kept) {
    this.map = map;
    this.hasRoom = hasRoom;
    this.kept = kept;
  }

  /** Whether it has done too much to start on another word. */
  boolean isSpent() {
    return work > MOST_WORK / 4;
  }

  /** The swaps in order, or none if it finds no way to level the word. */
  List<MemberSwap> level(Word word) {
    List<List<Integer>> members =
        new ArrayList<>(map.groups().stream().map(Group::members).toList());
    work += members.size();
    var swaps = new ArrayList<MemberSwap>();
    for (Spread spread = word.over(members); spread.leftOver() > 0; spread = word.over(members)) {
      Optional<MemberSwap> next = work < MOST_WORK ? best(word, spread, members) : Optional.empty();
      if (next.isEmpty()) {
        return List.of();
      }
      next.get().applyTo(members);
      swaps.add(next.get());
    }
    return swaps;
  }

  private Optional<MemberSwap> best(Word word, Spread spread, List<List<Integer>> members) {
    Optional<MemberSwap> best = Optional.empty();
    long least = spread.leftOver();
    for (MemberSwap swap : candidates(word, spread, members)) {
      var next = new ArrayList<>(members);
      swap.applyTo(next);
      work += members.size();
      long leftOver = word.over(next).leftOver();
      if (leftOver < least && kept.stream().allMatch(other -> other.isNoWorse(members, next))) {
        least = leftOver;
        best = Optional.of(swap);
      }
    }
    return best;
  }

  private List<MemberSwap> candidates(Word word, Spread spread, List<List<Integer>> members) {
    List<Integer> emptiestFirst =
        map.servers().stream()
            .filter(each -> each.state() == ServerInfo.State.UP && hasRoom.test(each.id()))
            .map(ServerInfo::id)
            .filter(id -> !spread.isBottleneck(id) && !word.leaving.contains(id))
            .sorted(comparingInt(spread::listingsOn))
            .toList();
    List<Integer> fullest =
        word.byGroup.keySet().stream()
            .filter(
                group -> word.staying(members.get(group)).stream().allMatch(spread::isBottleneck))
            .sorted(comparingInt(group -> -word.in(group)))
            .limit(GROUPS_TRIED)
            .toList();
    var swaps = new ArrayList<MemberSwap>();
    for (int group : fullest) {
      for (int leaver : members.get(group).stream().filter(hasRoom::test).toList()) {
        emptiestFirst.stream()
            .filter(joiner -> MemberSwap.mayReplace(map, members.get(group), leaver, joiner))
            .flatMap(
                joiner ->
                    IntStream.range(0, members.size())
                        .filter(partner -> members.get(partner).contains(joiner))
                        .mapToObj(partner -> new MemberSwap(group, leaver, partner, joiner))
                        .filter(swap -> swap.isSafe(map, members))
                        .min(comparingInt(swap -> listingsIn(swap.partner(), word)))
                        .stream())
            .limit(JOINERS_TRIED)
            .forEach(swaps::add);
      }
    }
    return swaps;
  }

  private int listingsIn(int group, Word word) {
    return word.in(group) + kept.stream().mapToInt(other -> other.in(group)).sum();
  }
}
