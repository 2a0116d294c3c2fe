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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Fills in a job board's search form: what, where, refinements, order and page. */
final class JobSeeker {
  static final int PAGE = 10;
  static final Facet CATEGORIES = new Facet.Top(Keyword.CATEGORY, 25);
  static final Facet JOB_TYPES = new Facet.Top(Keyword.JOB_TYPE, 5);

  private static final Facet SALARIES = new Facet.SalaryBands();
  private static final Facet EMPLOYERS = new Facet.Top(Keyword.EMPLOYER, 10);
  private static final List<Integer> RADII_KM = List.of(10, 25, 25, 40, 40, 40, 40, 40, 80, 160);
  private static final List<Integer> AGES_DAYS = List.of(1, 1, 3, 7, 7, 14, 30);

  private final Dice dice;
  private final Topic topic;

  private JobSeeker(Dice dice) {
    this.dice = dice;
    topic = Topic.draw(dice);
  }

  static Search search(Corpus corpus, Dice dice) {
    return dice.percent(1) ? saved(corpus, dice) : new JobSeeker(dice).search();
  }

  private static Search saved(Corpus corpus, Dice dice) {
    int count = 1 + dice.below(PAGE);
    var numbers = LongStream.generate(() -> dice.belowLong(corpus.size())).limit(count).boxed();
    List<Filter> saved = List.of(new Filter.Saved(numbers.toList()));
    return new Search(null, saved, Order.NEWEST, 0, PAGE, null, List.of());
  }

  private Search search() {
    Text text = text();
    List<Filter> filters = filters(text != null);
    Order order = order(text != null);
    if (dice.percent(2)) {
      return new Search(text, filters, Order.RELEVANCE, 0, 0, null, List.of());
    }
    if (!dice.percent(10)) {
      return new Search(text, filters, order, 0, PAGE, null, facets());
    }
    if (order == Order.NEWEST && dice.percent(50)) {
      long cursor = Corpus.TODAY_MILLIS - dice.belowLong(3 * Corpus.DAY_MILLIS);
      return new Search(text, filters, order, 0, PAGE, cursor, List.of());
    }
    return new Search(
        text, filters, order, dice.percent(70) ? PAGE : 2 * PAGE, PAGE, null, List.of());
  }

  private @Nullable Text text() {
    int roll = dice.below(100);
    if (roll < 15) {
      return null;
    } else if (roll < 18) {
      int[] phrase = dice.percent(60) ? Prose.drawPhrase(dice) : topic.occupation;
      return new Text(phrase, Match.PHRASE, Fields.DESCRIPTION);
    } else if (roll < 23) {
      return new Text(topic.occupation, Match.ALL, Fields.TITLE);
    }
    return new Text(words(), roll < 38 ? Match.ANY : Match.ALL, Fields.BOTH);
  }

  private int[] words() {
    int roll = dice.below(100);
    if (roll < 40) {
      return topic.occupation;
    } else if (roll < 55) {
      return new int[] {topic.occupation[topic.occupation.length - 1]};
    } else if (roll < 72) {
      int extra = dice.percent(40) ? Prose.drawGrade(dice) : topic.drawSkill(dice);
      return IntStream.concat(IntStream.of(extra), IntStream.of(topic.occupation))
          .distinct()
          .toArray();
    } else if (roll < 85) {
      return new int[] {topic.drawSkill(dice)};
    } else if (roll < 90) {
      return Prose.drawPhrase(dice);
    }
    int count = 1 + dice.below(3);
    return IntStream.generate(() -> topic.drawWord(dice)).limit(count).distinct().toArray();
  }

  /** The radius, if any, comes first. */
  private List<Filter> filters(boolean hasWords) {
    var filters = new ArrayList<Filter>();
    if (dice.percent(hasWords ? 72 : 92)) {
      Place place = Place.ALL.get(Place.draw(dice));
      filters.add(
          new Filter.Within(Point.of(place.latitude(), place.longitude()), dice.oneOf(RADII_KM)));
    }
    if (dice.percent(18)) {
      filters.add(
          new Filter.PostedSince(Corpus.TODAY_MILLIS - dice.oneOf(AGES_DAYS) * Corpus.DAY_MILLIS));
    }
    if (dice.percent(15)) {
      var types = IntStream.of(Corpus.drawJobType(dice), Corpus.drawJobType(dice));
      filters.add(new Filter.OneOf(Keyword.JOB_TYPE, types.distinct().sorted().boxed().toList()));
    }
    if (dice.percent(10)) {
      int floor = 30_000 + 10_000 * dice.below(8);
      filters.add(dice.percent(80) ? new Filter.SalaryAtLeast(floor) : new Filter.HasSalary());
    }
    if (dice.percent(hasWords ? 5 : 35)) {
      filters.add(new Filter.OneOf(Keyword.CATEGORY, List.of(topic.category)));
    }
    if (dice.percent(4)) {
      filters.add(new Filter.Remote());
    }
    if (dice.percent(1)) {
      filters.add(new Filter.OneOf(Keyword.EMPLOYER, List.of(Corpus.drawEmployer(dice))));
    }
    if (hasWords && dice.percent(3)) {
      filters.add(new Filter.TitleLacks(Prose.drawGrade(dice)));
    }
    return List.copyOf(filters);
  }

  private Order order(boolean hasWords) {
    if (dice.percent(2)) {
      return Order.SALARY;
    }
    return !hasWords || dice.percent(15) ? Order.NEWEST : Order.RELEVANCE;
  }

  private List<Facet> facets() {
    int roll = dice.below(100);
    if (roll < 10) {
      return List.of(CATEGORIES, JOB_TYPES, SALARIES, EMPLOYERS);
    }
    return roll < 33 ? List.of(CATEGORIES, JOB_TYPES, SALARIES) : List.of();
  }
}
