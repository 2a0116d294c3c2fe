package io.evenkeel.map;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Two groups exchange a member each, so that every server keeps its number of groups.
 *
 * @param leaver goes from {@code group} to {@code partner}
 * @param joiner goes the other way
 */
public record MemberSwap(int group, int leaver, int partner, int joiner) {
  /** Whether both groups would keep their numbers of machines and zones. Members are by group. */
  public boolean isSafe(ClusterMap map, List<List<Integer>> members) {
    return mayReplace(map, members.get(group), leaver, joiner)
        && mayReplace(map, members.get(partner), joiner, leaver);
  }

  /** Whether these members would keep theirs, with another server in place of one of them. */
  public static boolean mayReplace(ClusterMap map, List<Integer> members, int out, int in) {
    if (!members.contains(out) || members.contains(in)) {
      return false;
    }
    List<Integer> next = replaced(members, out, in);
    return map.machinesOf(next) == next.size() && zonesOf(map, next) >= zonesOf(map, members);
  }

  /** What the coordinators must do to that map to make these swaps, in order. */
  public static List<Command> commands(List<MemberSwap> swaps, ClusterMap map) {
    List<List<Integer>> members =
        new ArrayList<>(map.groups().stream().map(Group::members).toList());
    swaps.forEach(swap -> swap.applyTo(members));
    return map.groups().stream()
        .filter(group -> !group.members().equals(members.get(group.id())))
        .<Command>map(
            group -> new Command.SetMembers(group.id(), group.members(), members.get(group.id())))
        .toList();
  }

  public void applyTo(List<List<Integer>> members) {
    members.set(group, replaced(members.get(group), leaver, joiner));
    members.set(partner, replaced(members.get(partner), joiner, leaver));
  }

  private static List<Integer> replaced(List<Integer> members, int out, int in) {
    return Stream.concat(members.stream().filter(each -> each != out), Stream.of(in)).toList();
  }

  private static long zonesOf(ClusterMap map, List<Integer> servers) {
    return servers.stream().map(id -> map.server(id).zone()).distinct().count();
  }
}
