package io.evenkeel.placement.steward;

import static java.util.Comparator.comparingInt;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MemberSwap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.Trios;
import io.evenkeel.placement.steering.Spread;
import io.evenkeel.placement.steward.SwapSearch.Word;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Breaks up the {@link Trios} that confine a word. That can take hundreds of swaps, too many for a
 * {@link SwapSearch} to weigh one by one. So they come in rounds, in which each crowded trio gives
 * one seat to a server that has room, and only a round as a whole is weighed.
 */
final class Widening {
  private final ClusterMap map;
  private final IntPredicate hasRoom;
  private final Word word;
  private final List<List<Integer>> members;
  private final List<List<Integer>> groupsOf = new ArrayList<>();
  private final Spread spread;

  /** By server, the listings of its groups that have no member with room. */
  private final int[] confined;

  /** The servers and groups that the round has a swap for. */
  private final BitSet takenServers = new BitSet();

  private final BitSet takenGroups = new BitSet();

  private Widening(ClusterMap map, IntPredicate hasRoom, Word word) {
    this.map = map;
    this.hasRoom = hasRoom;
    this.word = word;
    members = map.groups().stream().map(Group::members).toList();
    spread = word.over(members);
    confined = new int[map.servers().size()];
    map.servers().forEach(_ -> groupsOf.add(new ArrayList<>()));
    for (Group group : map.groups()) {
      for (int member : group.members()) {
        groupsOf.get(member).add(group.id());
        confined[member] += isConfined(group.id()) ? word.in(group.id()) : 0;
      }
    }
  }

  /**
   * Swaps that can all be made at once. There are none unless they let more of the word's listings
   * in, and no fewer of any word that is {@code kept}. Only servers with room get other groups.
   */
  static List<MemberSwap> round(
      ClusterMap map, IntPredicate hasRoom, Collection<Word> kept, Word word) {
    var widening = new Widening(map, hasRoom, word);
    List<MemberSwap> swaps = widening.swaps();
    var next = new ArrayList<>(widening.members);
    swaps.forEach(swap -> swap.applyTo(next));
    boolean better =
        word.over(next).leftOver() < widening.spread.leftOver()
            && kept.stream().allMatch(other -> other.isNoWorse(widening.members, next));
    return better ? swaps : List.of();
  }

  private boolean isConfined(int group) {
    return word.in(group) > 0
        && word.staying(members.get(group)).stream().allMatch(spread::isBottleneck);
  }

  private List<MemberSwap> swaps() {
    List<Integer> emptiestFirst =
        new ArrayList<>(
            map.servers().stream()
                .filter(each -> each.state() == ServerInfo.State.UP && hasRoom.test(each.id()))
                .map(ServerInfo::id)
                .filter(id -> spread.listingsOn(id) < word.limit() && !word.leaving().contains(id))
                .sorted(comparingInt(spread::listingsOn))
                .toList());
    List<Integer> mostCrowdedFirst =
        word.byGroup().keySet().stream()
            .filter(this::isConfined)
            .sorted(comparingInt(group -> -crowding(group)))
            .toList();
    var swaps = new ArrayList<MemberSwap>();
    long left = spread.leftOver();
    for (int group : mostCrowdedFirst) {
      if (left > 0 && !takenGroups.get(group) && isUntouched(group)) {
        for (MemberSwap swap : swapFor(group, emptiestFirst).stream().toList()) {
          swaps.add(swap);
          left -= Math.min(word.in(group), word.limit() - spread.listingsOn(swap.joiner()));
          emptiestFirst.remove(Integer.valueOf(swap.joiner()));
          members.get(group).forEach(takenServers::set);
          takenGroups.set(group);
          takenGroups.set(swap.partner());
        }
      }
    }
    return swaps;
  }

  private boolean isUntouched(int group) {
    return members.get(group).stream().noneMatch(takenServers::get);
  }

  private int crowding(int group) {
    return members.get(group).stream().mapToInt(member -> confined[member]).sum();
  }

  /** The member that the word's other groups need most leaves, for a seat with little of it. */
  private Optional<MemberSwap> swapFor(int group, List<Integer> joiners) {
    List<Integer> leavers =
        members.get(group).stream()
            .filter(hasRoom::test)
            .sorted(comparingInt(member -> -confined[member]))
            .toList();
    for (int leaver : leavers) {
      for (int joiner : joiners) {
        Optional<MemberSwap> swap =
            groupsOf.get(joiner).stream()
                .filter(partner -> !takenGroups.get(partner))
                .map(partner -> new MemberSwap(group, leaver, partner, joiner))
                .filter(each -> each.isSafe(map, members))
                .min(comparingInt(each -> word.in(each.partner())));
        if (swap.isPresent()) {
          return swap;
        }
      }
    }
    return Optional.empty();
  }
}
