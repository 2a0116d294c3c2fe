package io.evenkeel.query.plan;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.schema.value.VectorSpace;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query: which listings match, and with what score.
 *
 * <p>Only {@link Term}, {@link Synonyms}, {@link Phrase}, {@link PhrasePrefix}, {@link AnyPhrase},
 * {@link Fuzzy}, {@link Constant}, {@link FunctionScore}, {@link Nested}, {@link Near}, {@link
 * Listed} and {@link Blend} produce a score. Every other leaf is a pure filter that scores 0. A
 * {@code weight} is boost times idf; {@link Bm25} turns it into a score.
 */
public sealed interface Node {
  Node ALL = new All();
  Node NONE = new None();

  /** Every listing. */
  record All() implements Node {}

  /** No listing. */
  record None() implements Node {}

  /** One term, scored by BM25. Where the field has no norms, its length counts as 1. */
  record Term(String field, String text, float weight, float averageLength) implements Node {}

  /**
   * All or any of some distinct terms, with the sum of their scores as {@link Term}s. It is the
   * form in which terms reach a server, and only {@link TermPacking} makes it.
   */
  record Words(String field, boolean all, float averageLength, PackedTerms terms) implements Node {
    public static final int MOST = Long.SIZE;
  }

  /** Any of the terms, scored as one term whose frequency is the sum of theirs. */
  record Synonyms(String field, List<String> texts, float weight, float averageLength)
      implements Node {}

  /** Words in order, scored by BM25 on the phrase's frequency. */
  record Phrase(String field, List<Word> words, int slop, float weight, float averageLength)
      implements Node {
    /** Words that share a position are alternatives. */
    public record Word(String text, int position) {}
  }

  /** A phrase whose words at the last position are prefixes. */
  record PhrasePrefix(Phrase phrase) implements Node {}

  /**
   * Any of several spellings of one phrase, scored as one whose frequency is the sum of theirs.
   *
   * @param spellings each a {@link Phrase} or {@link PhrasePrefix} on the field, without slop or
   *     weight. One may be a single word
   */
  record AnyPhrase(String field, List<Node> spellings, float weight, float averageLength)
      implements Node {}

  /** Terms within a few edits. Each adds its BM25 score, lowered by its distance. */
  record Fuzzy(
      String field,
      String text,
      int maxEdits,
      int prefixLength,
      boolean transpositions,
      float weight,
      float averageLength)
      implements Node {
    /**
     * How much a near term counts, from 0 to 1, as in Lucene's fuzzy query. Lengths are in code
     * points.
     */
    public static float similarity(int edits, int shorterLength) {
      return Math.max(0, nearness(edits, shorterLength));
    }

    /** The same, but it can be negative. Lucene chooses among near terms by this. */
    public static float nearness(int edits, int shorterLength) {
      return edits == 0 ? 1 : 1 - (float) edits / shorterLength;
    }
  }

  /** Any of one or more terms, which are sorted and distinct. This is every keyword filter. */
  record TermSet(String field, List<String> texts) implements Node {}

  /** Any term between the bounds, in UTF-8 order. A null bound is open. */
  record TermRange(
      String field,
      @Nullable String lower,
      boolean includeLower,
      @Nullable String upper,
      boolean includeUpper)
      implements Node {}

  /** Any term that starts with the prefix. */
  record Prefix(String field, String prefix) implements Node {}

  /** Any term that fits a pattern with {@code *} and {@code ?}. */
  record Wildcard(String field, String pattern) implements Node {}

  /** As {@link Wildcard}, with letters in either case. */
  record Caseless(String field, String pattern) implements Node {}

  /** Any term that fits one of Lucene's regular expressions, with those of its syntax flags. */
  @Since(Regexp.LEVEL)
  record Regexp(String field, String pattern, int flags, boolean caseless) implements Node {
    public static final int LEVEL = 17;
  }

  /**
   * Any term that starts with something within a few edits of the text.
   *
   * @param inBytes whether a unit is a byte of UTF-8, or else a character
   * @param shared how many units it has just as the text starts
   * @param noMore whether the next one differs
   */
  @Since(NearPrefix.LEVEL)
  record NearPrefix(
      String field,
      String text,
      int edits,
      boolean transpositions,
      boolean inBytes,
      int shared,
      boolean noMore)
      implements Node {
    public static final int LEVEL = 17;
  }

  /** Any stored number from {@code min} to {@code max}, both included. */
  record NumberRange(String field, long min, long max) implements Node {}

  /** Any of the stored numbers, which are sorted and distinct. */
  record NumberSet(String field, List<Long> values) implements Node {}

  /** Any value in the field. */
  record Exists(String field) implements Node {}

  /** Any point within the radius, as {@code LatLonPoint.newDistanceQuery} decides it. */
  record Distance(String field, double latitude, double longitude, double meters) implements Node {}

  /** Any point in the box, which crosses the date line if {@code left > right}. */
  record Box(String field, double bottom, double top, double left, double right) implements Node {}

  /** The filter's listings, all with one score. */
  record Constant(Node filter, float score) implements Node {}

  /**
   * All of {@code must} and {@code filter}, none of {@code mustNot}, and at least {@code
   * minimumShould} of {@code should}. The score is the sum over {@code must} and the matching
   * {@code should}. Without {@code must} and {@code filter}, {@code minimumShould} is at least 1.
   */
  record Bool(
      List<Node> must, List<Node> should, List<Node> filter, List<Node> mustNot, int minimumShould)
      implements Node {
    public Bool {
      if (must.isEmpty() && filter.isEmpty() && minimumShould < 1) {
        throw new IllegalArgumentException("a bool needs a positive clause");
      }
    }
  }

  /** Any choice. The score is the best one's plus {@code tieBreaker} times the others'. */
  record DisMax(List<Node> choices, float tieBreaker) implements Node {}

  /** The query's listings, with scores changed by functions of their fields. */
  record FunctionScore(Node query, Rescoring rescoring) implements Node {}

  /** The query's listings that score at least that much. */
  record MinScore(Node query, float least) implements Node {}

  /**
   * Those with a nested object that the query matches.
   *
   * @param paths each nested object on the way down to those that the query is about
   */
  record Nested(List<String> paths, Node query, Mode mode) implements Node {
    /** How the scores of the matching objects make their holder's. {@code NONE} gives 0. */
    public enum Mode {
      AVG,
      MAX,
      MIN,
      SUM,
      NONE
    }
  }

  /** Those whose smallest keyword, in UTF-8 order, is this one. */
  record Smallest(String field, String text) implements Node {}

  /** Any point within a polygon, whose last corner is its first. */
  record Polygon(String field, List<Double> latitudes, List<Double> longitudes) implements Node {}

  /** Any point that is at least one number of metres from a place, and less than another. */
  record Ring(String field, double latitude, double longitude, double fromMeters, double toMeters)
      implements Node {}

  /** As its ring, but measured as by {@link SortKey.OnPlane}. */
  @Since(SortKey.OnPlane.LEVEL)
  record PlaneRing(Ring ring) implements Node {}

  /** Those with a vector, scored by its nearness to this one, times a boost. */
  record Near(String field, float[] vector, VectorSpace space, float boost) implements Node {}

  /**
   * Those whose vector is at most that far from the one of a {@link Near}.
   *
   * @param ranked whether it scores {@link VectorSpace#rank}, and not 0
   */
  @Since(Within.LEVEL)
  record Within(Near near, double maxDistance, boolean ranked) implements Node {
    public static final int LEVEL = 16;
  }

  /** Those that were created before a checkpoint and, if {@code unedited}, not written since. */
  @Since(Checkpoint.LEVEL)
  record Before(Checkpoint checkpoint, boolean unedited) implements Node {}

  /**
   * The filter's listings. As a plan's whole post filter, it also leaves those that do not follow
   * the cursor out of the total. Only a scroll that 0.3.0 continues from the release before has it.
   */
  @Since(Checkpoint.LEVEL)
  record PastCursor(Node filter) implements Node {}

  /**
   * As a plan's whole post filter, it leaves only the listings that also matched in a view, and
   * gives each the score and sort values that it had there.
   *
   * @param search a hash of all else in the plan that decides its matches and their order
   * @param filter the plan's own post filter
   * @param byPosition whether the matches of the view that have been written since are also given,
   *     and counted, as vacancies. A listing can then be both a hit and a vacancy
   */
  @Since(PinnedView.LEVEL)
  record Pinned(PinnedView view, long search, Node filter, boolean byPosition) implements Node {}

  /**
   * As the whole filter of a {@link Pinned}, it gives the versions in the view a query of their
   * own, in place of the plan's.
   */
  @Since(InView.LEVEL)
  record InView(Node query, Node filter) implements Node {
    public static final int LEVEL = 18;
  }

  /** One of so many parts of all listings, by a hash of their ids. */
  @Since(PinnedView.LEVEL)
  record Slice(int number, int count) implements Node {}

  /** Those for which the script is true. */
  @Since(Script.LEVEL)
  record Scripted(Script script) implements Node {}

  /** The query's listings whose scores reach the whole number that a script gives each. */
  @Since(Script.LEVEL)
  record AtLeast(Node query, Script required) implements Node {}

  /** Those with these ids, each with its own score. */
  record Listed(Map<String, Float> scores) implements Node {}

  /**
   * The query's listings, with its scores times a weight. Where the other matches too, its score
   * times its weight is joined to that.
   */
  record Blend(Node query, float weight, Node other, float otherWeight, Rescoring.BoostMode mode)
      implements Node {}
}
