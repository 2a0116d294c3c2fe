package io.evenkeel.tools.corpus;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job seeker asks for, in a form that a checker can evaluate without parsing a query.
 *
 * @param must scored clauses, all of which a listing must match
 * @param should scored clauses that only add to a score; with no {@code must}, one has to match
 * @param postedBefore a paging cursor in date order, which narrows the hits but not the total
 */
public record Search(
    Spelling spelling,
    List<Text> must,
    List<Text> should,
    List<Filter> filters,
    Order order,
    int from,
    int size,
    @Nullable Long postedBefore,
    List<Facet> facets) {

  public static final int TITLE_BOOST = 3;

  /** What a page of results shows, and the revision that tells a checker which text it was. */
  public static final List<String> SHOWN_FIELDS =
      List.of("title", "employer", "city", "salary", "posted", "revision");

  /** The body of a {@code _search} request. */
  public String json() {
    return SearchJson.of(this);
  }

  /** The clauses that give a listing its score, which is the sum of theirs. */
  public List<Text> scored() {
    return should.isEmpty() ? must : Stream.concat(must.stream(), should.stream()).toList();
  }

  /** The kind of its words, such as "ALL", "ALL+should PHRASE" or "no words". */
  public String shape() {
    String shape =
        Stream.concat(
                must.stream().map(text -> text.match().name()),
                should.stream().map(text -> "should " + text.match()))
            .collect(Collectors.joining("+"));
    return shape.isEmpty() ? "no words" : shape;
  }

  Search countOnly() {
    return new Search(spelling, must, should, filters, order, 0, 0, null, facets);
  }

  Search after(long cursor) {
    return new Search(spelling, must, should, filters, order, 0, size, cursor, facets);
  }

  Search filteredBy(List<Filter> others) {
    return new Search(spelling, must, should, others, order, from, size, postedBefore, facets);
  }

  /** Scored words. Over both fields, the better field gives the score. */
  public record Text(int[] words, Match match, Fields fields) {}

  public enum Match {
    ALL,
    ANY,
    PHRASE
  }

  public enum Fields {
    BOTH,
    TITLE,
    DESCRIPTION
  }

  /** Highest first, in each case. Listings with no salary come last. */
  public enum Order {
    RELEVANCE,
    NEWEST,
    SALARY
  }

  public sealed interface Filter {
    record Within(Point centre, int kilometres) implements Filter {}

    record OneOf(Keyword keyword, List<Integer> values) implements Filter {}

    record SalaryAtLeast(int salary) implements Filter {}

    record HasSalary() implements Filter {}

    record PostedSince(long millis) implements Filter {}

    record Remote() implements Filter {}

    record Saved(List<Long> numbers) implements Filter {}

    /** Listings that the seeker has dismissed. */
    record Hidden(List<Long> numbers) implements Filter {}

    record TitleLacks(int word) implements Filter {}
  }

  public sealed interface Facet {
    String name();

    /** The {@code size} commonest values. */
    record Top(Keyword keyword, int size) implements Facet {
      @Override
      public String name() {
        return keyword.field();
      }
    }

    /** Bands keyed "0", "1" and so on, each from its floor up to the next. */
    record SalaryBands() implements Facet {
      public static final List<Integer> FLOORS = List.of(1, 40_000, 60_000, 80_000, 120_000);

      @Override
      public String name() {
        return "salary";
      }
    }
  }
}
