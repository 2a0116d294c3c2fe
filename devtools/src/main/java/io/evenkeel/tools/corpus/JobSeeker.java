package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Search.Facet;
import io.evenkeel.tools.corpus.Search.Filter;
import io.evenkeel.tools.corpus.Search.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Fills in a job board's search form: what, where, refinements, order and page. A seeker has one
 * listing of the corpus in mind, and takes words, a place and most refinements from it.
 */
final class JobSeeker {
  static final int PAGE = 10;
  static final Facet CATEGORIES = new Facet.Top(Keyword.CATEGORY, 25);
  static final Facet JOB_TYPES = new Facet.Top(Keyword.JOB_TYPE, 5);

  private static final Facet SALARIES = new Facet.SalaryBands();
  private static final Facet SPECIALTIES = new Facet.Top(Keyword.SPECIALTY, 20);
  private static final Facet CITIES = new Facet.Top(Keyword.CITY, 10);
  private static final Facet EMPLOYERS = new Facet.Top(Keyword.EMPLOYER, 10);
  private static final int[] RADII_KM = {10, 25, 25, 40, 40, 40, 40, 40, 80, 160};
  private static final int[] AGES_DAYS = {1, 1, 3, 7, 7, 14, 30};
  private static final int[] LATER_PAGES = {1, 1, 1, 1, 1, 2, 2, 3, 4, 9};
  private static final int MAX_IDS = 50;

  private final Corpus corpus;
  private final Dice dice;
  private final Advert wanted;

  JobSeeker(Corpus corpus, Dice dice) {
    this.corpus = corpus;
    this.dice = dice;
    wanted = corpus.job(dice.belowLong(corpus.size()));
  }

  Search search() {
    if (dice.percent(2)) {
      return page(Wording.NONE, List.of(new Filter.Saved(ids())), Order.NEWEST, 0, List.of());
    }
    Wording wording = Wording.draw(wanted, dice);
    List<Filter> filters = filters(!wording.isEmpty());
    Order order = order(!wording.isEmpty());
    if (dice.percent(2)) {
      return page(wording, filters, Order.RELEVANCE, 0, List.of()).countOnly();
    }
    if (!dice.percent(12)) {
      return page(wording, filters, order, 0, facets());
    }
    if (order == Order.NEWEST && dice.percent(50)) {
      long cursor = Corpus.TODAY_MILLIS - dice.belowLong(3 * Corpus.DAY_MILLIS);
      return page(wording, filters, order, 0, List.of()).after(cursor);
    }
    return page(wording, filters, order, dice.oneOf(LATER_PAGES), List.of());
  }

  /** A first page that many seekers could ask for alike: it has nothing of their own. */
  Search popularSearch() {
    Wording wording = Wording.draw(wanted, dice);
    List<Filter> filters = dice.percent(68) ? List.of(aroundCity()) : List.of();
    return page(wording, filters, order(!wording.isEmpty()), 0, facets());
  }

  /** One to three words of the description, at most one filter, and no radius. */
  Search simpleSearch() {
    int[] words = Wording.fromDescription(wanted, 1 + dice.below(3), dice);
    Filter filter = sameAsWanted(dice.percent(50) ? Keyword.CATEGORY : Keyword.CITY);
    return page(
        Wording.only(new Search.Text(words, Search.Match.ALL, Search.Fields.DESCRIPTION)),
        dice.percent(50) ? List.of(filter) : List.of(),
        dice.percent(25) ? Order.NEWEST : Order.RELEVANCE,
        0,
        dice.percent(25) ? List.of(CATEGORIES, JOB_TYPES) : List.of());
  }

  private Search page(
      Wording wording, List<Filter> filters, Order order, int page, List<Facet> facets) {
    return new Search(
        corpus.spelling(),
        wording.must(),
        wording.should(),
        filters,
        order,
        page * PAGE,
        PAGE,
        null,
        facets);
  }

  /** The radius, if any, comes first. */
  private List<Filter> filters(boolean hasWords) {
    var filters = new ArrayList<Filter>();
    if (dice.percent(hasWords ? 68 : 92)) {
      filters.add(dice.percent(50) ? aroundHome() : aroundCity());
    }
    if (dice.percent(25)) {
      filters.add(new Filter.PostedSince(Corpus.TODAY_MILLIS - ageMillis()));
    }
    if (dice.percent(15)) {
      var types = IntStream.of(wanted.jobType(), Corpus.drawJobType(dice));
      filters.add(new Filter.OneOf(Keyword.JOB_TYPE, types.distinct().sorted().boxed().toList()));
    }
    if (dice.percent(10)) {
      int floor = 30_000 + 1_000 * dice.below(80);
      filters.add(dice.percent(80) ? new Filter.SalaryAtLeast(floor) : new Filter.HasSalary());
    }
    if (dice.percent(hasWords ? 5 : 35)) {
      filters.add(sameAsWanted(dice.percent(75) ? Keyword.CATEGORY : Keyword.SPECIALTY));
    }
    if (dice.percent(4)) {
      filters.add(new Filter.Remote());
    }
    if (dice.percent(1)) {
      filters.add(sameAsWanted(Keyword.EMPLOYER));
    }
    if (dice.percent(2)) {
      filters.add(new Filter.Hidden(ids()));
    }
    if (hasWords && dice.percent(3)) {
      Advert unwanted = corpus.job(dice.belowLong(corpus.size()));
      filters.add(new Filter.TitleLacks(dice.oneOf(unwanted.title())));
    }
    return List.copyOf(filters);
  }

  /** The seeker's own position, and a distance set with a slider. */
  private Filter aroundHome() {
    Point job = wanted.location();
    Point home =
        Point.of(job.latitude() + 0.04 * dice.bell(), job.longitude() + 0.05 * dice.bell());
    return new Filter.Within(home, 5 + dice.below(dice.percent(80) ? 60 : 200));
  }

  /** A city's centre, and a distance from a menu. */
  private Filter aroundCity() {
    Place city = Place.ALL.get(wanted.city());
    return new Filter.Within(Point.of(city.latitude(), city.longitude()), dice.oneOf(RADII_KM));
  }

  /** Whole days from a menu, or the time since the seeker's last visit. */
  private long ageMillis() {
    long days = dice.oneOf(AGES_DAYS) * Corpus.DAY_MILLIS;
    return dice.percent(40) ? days : days / 2 + dice.belowLong(days);
  }

  private Filter sameAsWanted(Keyword keyword) {
    return new Filter.OneOf(keyword, List.of(keyword.of(wanted)));
  }

  private List<Long> ids() {
    int count = 1 + dice.below(MAX_IDS);
    return LongStream.generate(() -> dice.belowLong(corpus.size())).limit(count).boxed().toList();
  }

  private Order order(boolean hasWords) {
    if (dice.percent(2)) {
      return Order.SALARY;
    }
    return !hasWords || dice.percent(15) ? Order.NEWEST : Order.RELEVANCE;
  }

  private List<Facet> facets() {
    int roll = dice.below(100);
    if (roll < 12) {
      return List.of(CATEGORIES, JOB_TYPES, SPECIALTIES);
    } else if (roll < 15) {
      return List.of(CATEGORIES, JOB_TYPES, CITIES);
    } else if (roll < 20) {
      return List.of(CATEGORIES, JOB_TYPES, SALARIES, EMPLOYERS);
    }
    return roll < 38 ? List.of(CATEGORIES, JOB_TYPES, SALARIES) : List.of();
  }
}
