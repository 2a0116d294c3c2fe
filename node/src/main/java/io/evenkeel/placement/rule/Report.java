package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.SteeredWords;
import java.util.List;
import java.util.Map;

/**
 * A server's counts, for the leaders that watch it. Each report is whole, so a lost one needs no
 * repair. Its arrays must not be changed.
 *
 * @param listId the steered list that the slots are of
 * @param counts by slot
 * @param included for each group, how much of its log the counts include
 * @param leaders the leaders of the server's groups
 */
public record Report(
    int server, long listId, int[] counts, Map<Integer, Progress> included, List<Integer> leaders) {

  /** A position in a group's log, and a placement generation that searches see. */
  public record Progress(long position, long generation) {
    public boolean covers(Progress other) {
      return position >= other.position && generation >= other.generation;
    }
  }

  /** The same, with so many listings taken out of the total. */
  public Report without(int listings) {
    if (listings == 0) {
      return this;
    }
    int[] rest = counts.clone();
    rest[SteeredWords.TOTAL] -= listings;
    return new Report(server, listId, rest, included, leaders);
  }

  public boolean isBy(SteeredWords list) {
    return listId == list.id() && counts.length == list.size();
  }
}
