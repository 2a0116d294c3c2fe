package io.evenkeel.placement.bank;

import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some servers say of themselves, besides their figures for each word.
 *
 * @param servers how many the sums are over. A leaving server is only in the maxima
 * @param leftOut how many more they should be of
 * @param late how many have not answered in time, whether or not they are left out
 * @param acknowledged the version of the terms that all of them obey
 * @param departedBy a map version. The figures lack every listing that had moved away by then
 * @param moved the listings that their groups have moved
 * @param mostUnlisted by word space, the most that any has of a word that is not listed
 * @param lateHosts those of the late ones that hold up a branch
 * @param laggards a few of the servers that have themselves failed to answer
 */
public record Summary(
    int servers,
    int leftOut,
    int late,
    int acknowledged,
    long departedBy,
    long moved,
    int[] mostUnlisted,
    List<Integer> lateHosts,
    List<Integer> laggards) {
  private static final int MOST_LAGGARDS = 10;

  /** Of servers that add nothing to the figures. */
  static Summary absent(int leftOut) {
    return absent(leftOut, 0, List.of(), List.of());
  }

  private static Summary absent(
      int leftOut, int late, List<Integer> lateHosts, List<Integer> laggards) {
    return new Summary(
        0,
        leftOut,
        late,
        Integer.MAX_VALUE,
        Long.MAX_VALUE,
        0,
        new int[WordKeys.SPACES],
        lateHosts,
        laggards);
  }

  /** Of so many servers that are late because that one is. */
  static Summary lateBehind(int server, boolean hostsBranch, int late, int leftOut) {
    return absent(leftOut, late, hostsBranch ? List.of(server) : List.of(), List.of(server));
  }

  Summary merge(Summary other) {
    int[] most = new int[WordKeys.SPACES];
    Arrays.setAll(most, space -> Math.max(mostUnlisted[space], other.mostUnlisted[space]));
    return new Summary(
        servers + other.servers,
        leftOut + other.leftOut,
        late + other.late,
        Math.min(acknowledged, other.acknowledged),
        Math.min(departedBy, other.departedBy),
        moved + other.moved,
        most,
        Stream.concat(lateHosts.stream(), other.lateHosts.stream()).toList(),
        Stream.concat(laggards.stream(), other.laggards.stream()).limit(MOST_LAGGARDS).toList());
  }
}
