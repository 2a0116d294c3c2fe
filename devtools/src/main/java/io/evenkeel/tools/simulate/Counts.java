package io.evenkeel.tools.simulate;

import io.evenkeel.placement.steering.WordTally;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Every server's true count of every counted word. Changes may come from any thread. */
final class Counts {
  private static final int BLOCK = 1_024;

  private int[][] byServer;

  Counts(int servers) {
    byServer = new int[servers][Texts.COUNTED];
  }

  Counts copy() {
    var copy = new Counts(0);
    copy.byServer = Arrays.stream(byServer).map(int[]::clone).toArray(int[][]::new);
    return copy;
  }

  void growTo(int servers) {
    int before = byServer.length;
    byServer = Arrays.copyOf(byServer, servers);
    for (int server = before; server < servers; server++) {
      byServer[server] = new int[Texts.COUNTED];
    }
  }

  void add(int server, int[] ranks, int amount) {
    int[] counts = byServer[server];
    synchronized (counts) {
      for (int rank : ranks) {
        if (rank < Texts.COUNTED) {
          counts[rank] += amount;
        }
      }
    }
  }

  int listingsOn(int server) {
    return byServer[server][Texts.EVERY];
  }

  int of(int server, int rank) {
    return rank < Texts.COUNTED ? byServer[server][rank] : 0;
  }

  /** One server's counts of these ranks. */
  int[] of(int server, int[] ranks) {
    int[] counts = new int[ranks.length];
    for (int i = 0; i < ranks.length; i++) {
      counts[i] = of(server, ranks[i]);
    }
    return counts;
  }

  /** Picks words out of a tally by rank. One too rare to be counted has a count of 0. */
  static WordTally select(WordTally byRank, long[] words) {
    int size = words.length;
    var picked = new WordTally(byRank.servers(), new long[size], new int[size], new int[size]);
    for (int i = 0; i < size; i++) {
      int rank = Texts.rankOf(words[i]);
      if (rank < Texts.COUNTED) {
        picked.sums()[i] = byRank.sums()[rank];
        picked.max()[i] = byRank.max()[rank];
      }
    }
    return picked;
  }

  /** All the counted words over these servers, by rank. */
  WordTally tally(int[] servers) {
    long[] sums = new long[Texts.COUNTED];
    int[] max = new int[Texts.COUNTED];
    IntStream.range(0, Texts.COUNTED / BLOCK)
        .parallel()
        .forEach(
            block -> {
              for (int server : servers) {
                int[] counts = byServer[server];
                for (int rank = block * BLOCK; rank < (block + 1) * BLOCK; rank++) {
                  sums[rank] += counts[rank];
                  max[rank] = Math.max(max[rank], counts[rank]);
                }
              }
            });
    return new WordTally(servers.length, sums, max, new int[Texts.COUNTED]);
  }
}
