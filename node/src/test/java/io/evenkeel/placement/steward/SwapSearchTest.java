package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.MemberSwap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lopsided words in eight groups of two copies, on six servers in three zones. */
class SwapSearchTest {
  private static final int SERVERS = 6;
  private static final int GROUPS = 8;

  @Test
  void itLevelsEveryWordThatSomeChoiceOfMembersLevels() {
    var missed = new ArrayList<Integer>();
    int levelled = 0;
    for (int seed = 1; seed <= 400; seed++) {
      ClusterMap map = FirstAssignment.example(SERVERS, GROUPS, 2, seed);
      var members = new ArrayList<>(map.groups().stream().map(Group::members).toList());
      int[] counts =
          new SplittableRandom(seed).doubles(GROUPS).mapToInt(x -> (int) (400 * x * x)).toArray();
      int limit = (int) (1.29 * Arrays.stream(counts).sum() / SERVERS);
      var byGroup = new TreeMap<Integer, Integer>();
      IntStream.range(0, GROUPS)
          .filter(id -> counts[id] > 0)
          .forEach(id -> byGroup.put(id, counts[id]));

      List<MemberSwap> swaps =
          new SwapSearch(map, _ -> true, List.of())
              .level(new SwapSearch.Word(byGroup, limit, List.of()));
      for (MemberSwap swap : swaps) {
        assertThat(swap.isSafe(map, members)).isTrue();
        swap.applyTo(members);
      }

      if (fits(members, counts, limit)) {
        levelled += swaps.isEmpty() ? 0 : 1;
      } else if (someChoiceFits(new ArrayList<>(), seats(members), counts, limit)) {
        missed.add(seed);
      }
    }
    assertThat(missed).as("seeds whose words were given up needlessly").isEmpty();
    assertThat(levelled).isGreaterThan(50);
  }

  private static int[] seats(List<List<Integer>> members) {
    int[] seats = new int[SERVERS];
    members.stream().flatMap(List::stream).forEach(server -> seats[server]++);
    return seats;
  }

  /** Tries every pair in two zones for each group, within the servers' numbers of groups. */
  private static boolean someChoiceFits(
      List<List<Integer>> chosen, int[] seats, int[] counts, int limit) {
    if (!fits(chosen, counts, limit)) {
      return false;
    }
    boolean found = chosen.size() == GROUPS;
    for (int pair = 0; !found && pair < SERVERS * SERVERS; pair++) {
      int one = pair / SERVERS;
      int other = pair % SERVERS;
      if (one < other && one % 3 != other % 3 && seats[one] > 0 && seats[other] > 0) {
        int[] left = seats.clone();
        left[one]--;
        left[other]--;
        chosen.add(List.of(one, other));
        found = someChoiceFits(chosen, left, counts, limit);
        chosen.removeLast();
      }
    }
    return found;
  }

  /** Each set of servers must have room for the groups that have no other member. */
  private static boolean fits(List<List<Integer>> members, int[] counts, int limit) {
    int[] sets =
        members.stream().mapToInt(pair -> (1 << pair.getFirst()) | (1 << pair.getLast())).toArray();
    for (int set = 1; set < 1 << SERVERS; set++) {
      int confined = 0;
      for (int group = 0; group < sets.length; group++) {
        confined += (sets[group] & ~set) == 0 ? counts[group] : 0;
      }
      if (confined > limit * Integer.bitCount(set)) {
        return false;
      }
    }
    return true;
  }
}
