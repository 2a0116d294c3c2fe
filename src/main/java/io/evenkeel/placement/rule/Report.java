package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.Floors;
import java.util.List;
import java.util.Map;

/**
 * A server's counts, for the leaders that watch it. Each report is whole, so a lost one needs no
 * repair. Its arrays must not be changed.
 *
 * @param listId the steered list that the slots are of
 * @param counts by slot
 * @param unsteered the counts of the other words, from where {@code floors} would steer them
 * @param included for each group, how much of its log the counts include
 * @param leaders the leaders of the server's groups, in the order in which they may use its slack.
 *     The order changes with every report, so that each has its turn
 * @param shed the part of its even share that the server is too slow to serve
 */
public record Report(
    int server,
    long listId,
    int[] counts,
    Map<Long, Integer> unsteered,
    Floors floors,
    Map<Integer, Progress> included,
    List<Integer> leaders,
    float shed) {
  /** A position in a group's log, and a placement generation that searches see. */
  public record Progress(long position, long generation) {
    public boolean covers(Progress other) {
      return position >= other.position && generation >= other.generation;
    }
  }
}
