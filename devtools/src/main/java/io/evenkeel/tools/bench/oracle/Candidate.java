package io.evenkeel.tools.bench.oracle;

import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Keyword;
import io.evenkeel.tools.corpus.Lazy;
import io.evenkeel.tools.corpus.Point;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Search.Fields;
import io.evenkeel.tools.corpus.Search.Filter;
import io.evenkeel.tools.corpus.Search.Text;
import java.util.List;

/** One revision of a listing, ready to be held against searches. */
record Candidate(Advert job, FieldText title, Lazy<FieldText> prose) {
  private static final double EARTH_RADIUS_METRES = 6_371_008.8;
  private static final double METRES_PER_DEGREE = Math.toRadians(EARTH_RADIUS_METRES);

  /** Engines round positions and distances, so this close to a circle's edge either is right. */
  private static final double EDGE_METRES = 2;

  Candidate(Advert job) {
    this(job, new FieldText(job.title()), new Lazy<>(() -> new FieldText(job.description())));
  }

  FieldText description() {
    return prose.get();
  }

  boolean mayMatch(Search search) {
    return matches(search, EDGE_METRES);
  }

  boolean mustMatch(Search search) {
    return matches(search, -EDGE_METRES);
  }

  /** Whether the paging cursor, if any, lets this listing be a hit. */
  boolean followsCursor(Search search) {
    return search.postedBefore() == null || job.postedMillis() < search.postedBefore();
  }

  boolean titleMatches(Text text) {
    return text.fields() != Fields.DESCRIPTION && title.matches(text);
  }

  boolean descriptionMatches(Text text) {
    return text.fields() != Fields.TITLE && description().matches(text);
  }

  private boolean matches(Search search, double marginMetres) {
    for (Filter filter : search.filters()) {
      if (!passes(filter, marginMetres)) {
        return false;
      }
    }
    for (Text text : search.must()) {
      if (!matches(text)) {
        return false;
      }
    }
    boolean needsAShould = search.must().isEmpty() && !search.should().isEmpty();
    return !needsAShould || search.should().stream().anyMatch(this::matches);
  }

  private boolean matches(Text text) {
    return titleMatches(text) || descriptionMatches(text);
  }

  private boolean passes(Filter filter, double marginMetres) {
    return switch (filter) {
      case Filter.Within(Point centre, int km) -> isWithin(centre, km * 1_000.0 + marginMetres);
      case Filter.OneOf(Keyword keyword, List<Integer> values) -> values.contains(keyword.of(job));
      case Filter.SalaryAtLeast(int salary) -> job.salary() >= salary;
      case Filter.HasSalary _ -> job.salary() > 0;
      case Filter.PostedSince(long millis) -> job.postedMillis() >= millis;
      case Filter.Remote _ -> job.remote();
      case Filter.Saved(List<Long> numbers) -> numbers.contains(job.number());
      case Filter.Hidden(List<Long> numbers) -> !numbers.contains(job.number());
      case Filter.TitleLacks(int word) -> title.countPhrase(word) == 0;
    };
  }

  /** By the haversine formula. */
  private boolean isWithin(Point centre, double metres) {
    Point here = job.location();
    double degreesNorth = (here.latitudeMicros() - centre.latitudeMicros()) * 1e-6;
    if (Math.abs(degreesNorth) * METRES_PER_DEGREE > metres) {
      return false;
    }
    double north = Math.sin(Math.toRadians(degreesNorth) / 2);
    double east = Math.sin(Math.toRadians(here.longitude() - centre.longitude()) / 2);
    double narrowing =
        Math.cos(Math.toRadians(here.latitude())) * Math.cos(Math.toRadians(centre.latitude()));
    double halfChord = Math.sqrt(north * north + narrowing * east * east);
    return 2 * EARTH_RADIUS_METRES * Math.asin(halfChord) <= metres;
  }
}
