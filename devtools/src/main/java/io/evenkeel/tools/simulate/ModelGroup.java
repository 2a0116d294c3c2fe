package io.evenkeel.tools.simulate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Who holds one group. The first of its candidates leads it. */
final class ModelGroup {
  final List<Integer> members;

  /** The members that are running and have a copy, in the order in which they got it. */
  final List<Integer> candidates;

  /** Former members that still serve listings. */
  final List<Integer> leaving = new ArrayList<>();

  /** The tick at which the members that are being copied to have their copies. */
  int copiedAt;

  ModelGroup(List<Integer> members) {
    this.members = new ArrayList<>(members);
    this.candidates = new ArrayList<>(members);
  }

  boolean isSettled() {
    return leaving.isEmpty() && candidates.size() == members.size();
  }

  /** Every server that serves listings of the group, or may. */
  Stream<Integer> servers() {
    return Stream.concat(members.stream(), leaving.stream());
  }

  int[] sortedCandidates() {
    return candidates.stream().mapToInt(Integer::intValue).sorted().toArray();
  }
}
