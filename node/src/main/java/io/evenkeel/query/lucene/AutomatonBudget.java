package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/**
 * Bounds the automata of one search, which every server may build and hold while it runs. A
 * pattern's length says little: each {@code ?} after {@code *a} doubles its automaton. So the
 * router builds each one and weighs it. Building takes time in step with size, but for regular
 * expressions, which share an allowance of work. Those of prefixes and fuzzy terms, whose lengths
 * do bound them, are built only once the bounds are past the limit. For one thread.
 */
public final class AutomatonBudget {
  /** Enough for about 70 fuzzy words of ten letters, or 500 ordinary wildcards. */
  private static final int MAX_MIB = 8;

  private final Set<NearTerms> nearTerms = new HashSet<>();
  private final RegexpBuilder regexps = new RegexpBuilder();
  private final Runnable beforeBuilding;
  private final List<LongSupplier> unweighed = new ArrayList<>(0);
  private long unweighedBound;
  private long bytes;

  public AutomatonBudget(Runnable beforeBuilding) {
    this.beforeBuilding = beforeBuilding;
  }

  /** Counts a prefix, a wildcard or a range of terms, and returns it. */
  public Node count(Node pattern) {
    beforeBuilding.run();
    if (pattern instanceof Node.Prefix prefix) {
      defer(
          prefix.prefix(), () -> ((AutomatonQuery) LuceneQueries.matching(prefix)).ramBytesUsed());
      return pattern;
    }
    try {
      Query query =
          pattern instanceof Node.Regexp regexp
              ? Patterns.regularExpression(regexp, regexps)
              : LuceneQueries.matching(pattern);
      add(((AutomatonQuery) query).ramBytesUsed());
      return pattern;
    } catch (TooComplexToDeterminizeException _) {
      throw tooComplex();
    }
  }

  /** Counts a regular expression, and returns it. */
  public String count(String regularExpression) {
    beforeBuilding.run();
    try {
      add(Patterns.regularExpression(regularExpression, regexps).ramBytesUsed());
      return regularExpression;
    } catch (TooComplexToDeterminizeException _) {
      throw tooComplex();
    }
  }

  /** Counts a fuzzy term. Fields that are searched for the same one share it. */
  public void count(NearTerms near) {
    if (nearTerms.add(near)) {
      beforeBuilding.run();
      defer(near.text(), () -> near.automaton().ramBytesUsed());
    }
  }

  /** The most that the automaton of a prefix or a fuzzy term takes. */
  static long boundFor(String text) {
    long length = new BytesRef(text).length;
    return 1024 * (length + 4) * (length + 12);
  }

  private void defer(String text, LongSupplier weight) {
    unweighed.add(weight);
    unweighedBound += boundFor(text);
    add(0);
  }

  private void add(long more) {
    bytes += more;
    if (bytes + unweighedBound > MAX_MIB << 20) {
      unweighed.forEach(weight -> bytes += weight.getAsLong());
      unweighed.clear();
      unweighedBound = 0;
    }
    if (bytes > MAX_MIB << 20) {
      throw tooComplex();
    }
  }

  private static ApiException tooComplex() {
    return new ApiException(
        400,
        "too_complex_to_determinize_exception",
        "the search is too complex: its wildcards, prefixes, keyword ranges and fuzzy terms are limited to "
            + MAX_MIB
            + " MiB of automata; use fewer, or fewer [?] after a [*]");
  }
}
