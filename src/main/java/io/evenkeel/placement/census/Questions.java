package io.evenkeel.placement.census;

import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.limits.Stake;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.runtime.Message;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.tree.Question;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the census and the balance report ask every server. */
public final class Questions {
  private Questions() {}

  /** A list of words, as its difference from a list that the servers have, or from none. */
  public record Revision(long fromListId, long[] joining, long[] leaving) {
    public static Revision between(SteeredWords from, SteeredWords to) {
      return new Revision(from.id(), to.notIn(from), from.notIn(to));
    }

    /** The list, or null if this is a revision of another than the one given. */
    public @Nullable SteeredWords applyTo(SteeredWords own) {
      SteeredWords from = fromListId == own.id() ? own : SteeredWords.NONE;
      return fromListId == from.id() ? from.revised(joining, leaving) : null;
    }
  }

  /** Asks the root for a census soon, because writes are waiting. */
  public record HurryCensus() implements Message {}

  /** Takes the servers' news away with it. */
  public record Poll(long listId) implements Question<Polled> {}

  /**
   * The answer to a {@link Poll}.
   *
   * @param otherList whether some server has another list than the root
   * @param lacksRoom whether some server has had to refuse a claim
   */
  public record Polled(News news, boolean otherList, boolean lacksRoom) {
    Polled merge(Polled other) {
      return new Polled(
          news.merge(other.news), otherList || other.otherList, lacksRoom || other.lacksRoom);
    }
  }

  /**
   * The writes that wait for room.
   *
   * @param stillNanos for how long none has begun or ceased to wait
   * @param stuck the words that have held one up for long
   */
  public record Waiting(long stillNanos, List<Long> stuck) {
    public static final Waiting NONE = new Waiting(Long.MAX_VALUE, List.of());

    Waiting merge(Waiting other) {
      return new Waiting(
          Math.min(stillNanos, other.stillNanos),
          Stream.concat(stuck.stream(), other.stuck.stream()).distinct().toList());
    }
  }

  /**
   * Counts words, as a search that names that map version finds them.
   *
   * @param round null if no new means or deal will follow
   */
  public record Count(Revision words, long mapVersion, @Nullable Round round)
      implements Question<Counted> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * The counts of the servers that are up.
   *
   * @param waited how many writes have waited for balance
   * @param filling how many listings each filling server serves
   * @param spaces the word spaces of the indexes that every server has
   * @param overlooked words that were not asked for, and of which a server has so much that they
   *     may be over their limits. Only writes that claimed no room, or a redefinition, leave any
   * @param common in a census, the words that were not asked for and should be in the next
   */
  public record Counted(
      Tally tally,
      Stake stake,
      long moved,
      long waited,
      Map<Integer, Integer> filling,
      List<Integer> spaces,
      List<Long> overlooked,
      List<Long> common,
      Waiting waiting) {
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
          stake.merge(other.stake),
          moved + other.moved,
          waited + other.waited,
          union(filling, other.filling),
          spaces.stream().filter(other.spaces::contains).toList(),
          News.inTurn(List.of(overlooked, other.overlooked)),
          News.inTurn(List.of(common, other.common)),
          waiting.merge(other.waiting));
    }
  }

  /**
   * Spreads the list, its means and the deal.
   *
   * @param deal null if the servers are to go on within the bounds that they have
   * @param unlevelable the text of each word that no move can level, by its hash
   * @param continues whether the next census follows at once
   */
  public record Steer(
      Revision words,
      float[] means,
      @Nullable Deal deal,
      Map<Long, Aim> aims,
      Map<Long, String> unlevelable,
      float worstRatio,
      long moved,
      boolean continues)
      implements Question<Boolean> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** Asks for a few words' counts, server by server. */
  public record CountEach(long[] words) implements Question<CountsBy> {}

  /** Asks for a few words' counts, group by group. */
  public record CountGroups(long[] words) implements Question<CountsBy> {}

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
   * @param excusedCaps the caps of the words that moves cannot keep within their limits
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
