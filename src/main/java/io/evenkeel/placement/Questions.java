package io.evenkeel.placement;

import io.evenkeel.runtime.Message;
import io.evenkeel.tree.Question;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What placement sends between nodes. */
final class Questions {
  private Questions() {}

  /** Asks for a report soon, because writes are waiting for it. */
  record Hurry() implements Message {}

  /**
   * A server's counts, by slot of the list with that id, for the leaders of its groups.
   *
   * @param positions for each group, the last entry of its log that changed the counts
   */
  record Report(int server, long listId, int[] counts, Map<Integer, Long> positions)
      implements Message {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** The root's census. It takes the servers' news away with it. */
  record Census(WordList.Question asked) implements Question<CensusAnswer> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  record CensusAnswer(Counted counted, News news) {
    CensusAnswer merge(CensusAnswer other) {
      return new CensusAnswer(counted.merge(other.counted), news.merge(other.news));
    }
  }

  /** Spreads the list and its means. The answer is the number of servers that took them. */
  record Steer(long[] words, float[] means, float worstRatio, long moved)
      implements Question<Integer> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** Counts words for a report. It changes nothing. */
  record Count(long[] words) implements Question<Counted> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * The counts of the servers that are up.
   *
   * @param filling how many listings each filling server serves
   */
  record Counted(Tally tally, long moved, Map<Integer, Integer> filling) {
    Counted merge(Counted other) {
      return new Counted(
          tally.merge(other.tally), moved + other.moved, union(filling, other.filling));
    }
  }

  /** Asks for a few words' counts, server by server. */
  record CountEach(long[] words) implements Question<ServerCounts> {}

  record ServerCounts(Map<Integer, int[]> byServer) {
    ServerCounts merge(ServerCounts other) {
      return new ServerCounts(union(byServer, other.byServer));
    }
  }

  /** Asks for the steered list and the history of the worst ratio. */
  record Describe() implements Question<Description> {}

  /**
   * What one server was last told.
   *
   * @param settled the mean number of listings a server that sets the {@link Floor}
   * @param ageMillis how long ago that was
   */
  record Description(long[] words, double settled, List<Balance.Sample> history, long ageMillis) {
    private static final long SAME_ROUND_MILLIS = 500;

    /** The newer list and, of two that are as new, the longer history. */
    Description merge(Description other) {
      if (Math.abs(ageMillis - other.ageMillis) > SAME_ROUND_MILLIS) {
        return ageMillis < other.ageMillis ? this : other;
      }
      return history.size() >= other.history.size() ? this : other;
    }
  }

  /** Asks for the text of tracked words. */
  record Name(long[] words) implements Question<Names> {}

  record Names(Map<Long, String> byHash) {
    Names merge(Names other) {
      return new Names(union(byHash, other.byHash));
    }
  }

  private static <K, V> Map<K, V> union(Map<K, V> first, Map<K, V> second) {
    var both = new HashMap<>(first);
    both.putAll(second);
    return both;
  }
}
