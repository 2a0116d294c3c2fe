package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Leader 0 of a cluster of three, with a small list in which word n has slot n. */
public final class Leaders {
  @SuppressWarnings("MutablePublicArray") // Candidates are arrays, and nobody changes them.
  public static final int[] SERVERS = {0, 1, 2};

  public final Loads loads = new Loads(0);

  /** The leaders of every server's groups. */
  public List<Integer> leaders = List.of(0);

  /** Starts from each server's total and then its counts of words 1, 2 and so on. */
  public Leaders(int[]... counts) {
    loads.watch(List.of(0, 1, 2), Watch.allSharing(List.of(0, 1, 2)), SERVERS.length, true);
    steer(LongStream.range(1, counts[0].length).toArray());
    report(0, 0, counts);
  }

  public static int[] counts(int... bySlot) {
    return bySlot;
  }

  public void steer(long... words) {
    SteeredWords list = SteeredWords.NONE.revised(words, new long[0]);
    loads.steer(Means.of(list, new float[list.size()], Set.of()));
  }

  /** Takes reports that include so much of group 0. */
  public void report(long position, long generation, int[]... counts) {
    IntStream.range(0, counts.length)
        .mapToObj(
            server ->
                new Report(
                    server,
                    loads.means().words().id(),
                    counts[server],
                    Map.of(0, new Report.Progress(position, generation)),
                    leaders))
        .forEach(loads::take);
  }
}
