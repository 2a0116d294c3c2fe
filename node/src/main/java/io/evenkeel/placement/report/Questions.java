package io.evenkeel.placement.report;

import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.tree.Question;
import io.evenkeel.wire.Since;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the steward and the balance report ask every server. */
public final class Questions {
  private Questions() {}

  /**
   * Counts a list of words, as a search that names that map version finds them.
   *
   * @param without servers that are left out of the means, as if they were draining
   */
  public record Count(long[] words, long mapVersion, List<Integer> without)
      implements Question<Counted> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * The counts of the servers that answer searches.
   *
   * @param waited how many writes have waited for balance
   * @param filling those of them that are filling
   * @param spaces the word spaces that every server counts
   * @param overlooked words that were not asked for, and of which a server has so much that they
   *     may be over their limits. Only writes that claimed no room, or a redefinition, leave any
   */
  public record Counted(
      WordTally tally,
      long moved,
      long waited,
      List<Integer> filling,
      List<Integer> spaces,
      List<Long> overlooked) {
    /**
     * The positions of the tracked words, less those of an index that some server has deleted
     * already.
     */
    public int[] tracked(long[] words, Set<Long> pinned) {
      return Arrays.stream(tally.tracked(words, pinned))
          .filter(i -> spaces.contains(WordKeys.spaceOf(words[i])))
          .toArray();
    }

    Counted merge(Counted other) {
      return new Counted(
          tally.merge(other.tally),
          moved + other.moved,
          waited + other.waited,
          Stream.concat(filling.stream(), other.filling.stream()).toList(),
          spaces.stream().filter(other.spaces::contains).toList(),
          News.inTurn(List.of(overlooked, other.overlooked)));
    }
  }

  /** Asks for a few words' counts, server by server. */
  public record CountEach(long[] words) implements Question<CountsBy> {}

  /** Asks for a few words' counts, group by group, as if some servers had none. */
  public record CountGroups(long[] words, @Since(16) List<Integer> without)
      implements Question<CountsBy> {
    public CountGroups {
      without = Objects.requireNonNullElse(without, List.of());
    }
  }

  /** Some words' counts, by server or by group. */
  public record CountsBy(Map<Integer, int[]> byId) {
    CountsBy merge(CountsBy other) {
      var both = new HashMap<>(byId);
      other.byId.forEach((id, counts) -> both.merge(id, counts, CountsBy::sum));
      return new CountsBy(both);
    }

    private static int[] sum(int[] first, int[] second) {
      return IntStream.range(0, first.length).map(i -> first[i] + second[i]).toArray();
    }
  }

  /** Asks for the steered list and the history of the worst ratio. */
  public record Describe() implements Question<Description> {}

  /**
   * What one server was last told.
   *
   * @param ageMillis how long ago that was
   * @param excusedCaps the caps of the words that neither moves nor other members can level
   */
  public record Description(
      long[] words, List<History.Sample> history, long ageMillis, Map<Long, Integer> excusedCaps) {
    private static final long SAME_ROUND_MILLIS = 500;

    /** The newer list and, of two that are as new, the longer history. */
    Description merge(Description other) {
      if (Math.abs(ageMillis - other.ageMillis) > SAME_ROUND_MILLIS) {
        return ageMillis < other.ageMillis ? this : other;
      }
      return history.size() >= other.history.size() ? this : other;
    }
  }

  /**
   * Asks the root whether the words would be level without a server that is to be drained. If not,
   * they are levelled or named, for as long as the question is repeated.
   */
  public record LevelWithout(int server) implements Question<Boolean> {}

  /** Asks for the text of tracked words. */
  public record Name(long[] words) implements Question<Names> {}

  /** Asks for the words that no move can level. */
  public record NameUnlevelable() implements Question<Names> {}

  /** Words' text, by their hashes. */
  public record Names(Map<Long, String> byHash) {
    public static final Names NONE = new Names(Map.of());

    Names merge(Names other) {
      return new Names(union(byHash, other.byHash));
    }

    /** A word that is too rare for any server to know its text is in hex. */
    public String of(long word) {
      return byHash.getOrDefault(word, "#" + Long.toHexString(word));
    }
  }

  private static <K, V> Map<K, V> union(Map<K, V> first, Map<K, V> second) {
    var both = new HashMap<>(first);
    both.putAll(second);
    return both;
  }
}
