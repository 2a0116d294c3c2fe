package io.evenkeel.corpus;

import io.evenkeel.corpus.Search.Facet;
import io.evenkeel.corpus.Search.Fields;
import io.evenkeel.corpus.Search.Filter;
import io.evenkeel.corpus.Search.Match;
import io.evenkeel.corpus.Search.Order;
import io.evenkeel.corpus.Search.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A seeded stream of searches over a corpus. The shares of each shape are in docs/bench.md. */
public record Searches(Corpus corpus, Mix mix, long seed) {
  public enum Mix {
    /** What job seekers ask. Popular searches recur, as their parts are skewed. */
    FULL,
    /** The same shapes, each altered slightly so that none of 100 million in a row recurs. */
    UNREPEATED,
    /** One to three words of one field, at most one filter, and no radius. */
    SIMPLE
  }

  public Search search(long number) {
    var dice = new Dice(seed, Dice.Purpose.SEARCH, number);
    return switch (mix) {
      case FULL -> JobSeeker.search(corpus, dice);
      case UNREPEATED -> unique(JobSeeker.search(corpus, dice), number + Dice.scramble(seed));
      case SIMPLE -> simple(dice);
    };
  }

  /**
   * Moves the centre by up to 2 km, or with no radius leaves out up to the oldest day and a half.
   * Skipping repeats instead would drift towards rare shapes, and faster for the faster engine.
   */
  private static Search unique(Search search, long number) {
    int mark = (int) (number * 0x9E37_79B1L) & ((1 << 30) - 1);
    var filters = new ArrayList<>(search.filters());
    if (!filters.isEmpty() && filters.getFirst() instanceof Filter.Within(Point at, int km)) {
      int north = (mark & 0x7FFF) - 0x4000;
      int east = (mark >> 15) - 0x4000;
      var moved = new Point(at.latitudeMicros() + north, at.longitudeMicros() + east);
      filters.set(0, new Filter.Within(moved, km));
    } else {
      filters.add(new Filter.PostedSince(Corpus.OLDEST_MILLIS + (mark & ((1 << 27) - 1))));
    }
    return new Search(
        search.text(),
        List.copyOf(filters),
        search.order(),
        search.from(),
        search.size(),
        search.postedBefore(),
        search.facets());
  }

  private static Search simple(Dice dice) {
    int count = 1 + dice.below(3);
    int[] words = IntStream.generate(() -> Vocabulary.draw(dice)).limit(count).distinct().toArray();
    Filter filter =
        dice.percent(50)
            ? new Filter.OneOf(Keyword.CATEGORY, List.of(Topic.drawCategory(dice)))
            : new Filter.OneOf(Keyword.CITY, List.of(Place.draw(dice)));
    List<Facet> facets = List.of(JobSeeker.CATEGORIES, JobSeeker.JOB_TYPES);
    return new Search(
        new Text(words, Match.ALL, Fields.DESCRIPTION),
        dice.percent(50) ? List.of(filter) : List.of(),
        dice.percent(25) ? Order.NEWEST : Order.RELEVANCE,
        0,
        JobSeeker.PAGE,
        null,
        dice.percent(25) ? facets : List.of());
  }
}
