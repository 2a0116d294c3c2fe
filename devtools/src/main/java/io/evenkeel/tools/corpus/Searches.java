package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Search.Filter;
import java.util.ArrayList;
import java.util.List;

/** A seeded stream of searches over a corpus. The shares of each shape are in docs/bench.md. */
public record Searches(Corpus corpus, Mix mix, long seed) {
  private static final int POPULAR_PERCENT = 30;
  private static final Zipf POPULAR = new Zipf(20_000, 0.8);

  public enum Mix {
    /** What job seekers ask, in the listings' own words. The plainest searches recur. */
    FULL,
    /** The same shapes, each altered slightly so that no search recurs. */
    UNREPEATED,
    /** The full mix, with three in ten drawn by Zipf's law from a list of popular searches. */
    REPEATED,
    /** One to three words of one field, at most one filter, and no radius. */
    SIMPLE
  }

  public Search search(long number) {
    var seeker = new JobSeeker(corpus, new Dice(seed, Dice.Purpose.SEARCH, number));
    return switch (mix) {
      case FULL -> seeker.search();
      case UNREPEATED -> unique(seeker.search(), number + Dice.scramble(seed));
      case REPEATED -> popularOr(seeker, new Dice(seed, Dice.Purpose.POPULARITY, number));
      case SIMPLE -> seeker.simpleSearch();
    };
  }

  private Search popularOr(JobSeeker seeker, Dice dice) {
    if (!dice.percent(POPULAR_PERCENT)) {
      return seeker.search();
    }
    var ofRank = new Dice(seed, Dice.Purpose.POPULAR_SEARCH, POPULAR.draw(dice));
    return new JobSeeker(corpus, ofRank).popularSearch();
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
    return search.filteredBy(List.copyOf(filters));
  }
}
