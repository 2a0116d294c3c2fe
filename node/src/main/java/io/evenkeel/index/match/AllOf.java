package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import org.jspecify.annotations.Nullable;

/** The slots that match every clause. Each is asked only about what the cheaper ones left. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class AllOf extends Clause {

  private final Clause[] required;

  private AllOf(Clause[] required, float cost) {
    super(cost, 0);
    this.required = required;
  }

  /** Its scores mean nothing. The clauses that these require are ordered together. */
  static Clause of(Clause... clauses) {
    int count = 0;
    Clause only = ALL;
    for (Clause clause : clauses) {
      Clause matcher = clause.matcher;
      if (matcher == NONE) {
        return NONE;
      } else if (matcher != ALL) {
        count += matcher instanceof AllOf all ? all.required.length : 1;
        only = only == ALL ? matcher : NONE;
      }
    }
    if (only != NONE) {
      return only;
    }
    var required = new Clause[count];
    count = 0;
    for (Clause clause : clauses) {
      if (clause.matcher instanceof AllOf all) {
        for (Clause part : all.required) {
          insert(part, required, count++);
        }
      } else if (clause.matcher != ALL) {
        insert(clause.matcher, required, count++);
      }
    }
    float dearest = required[required.length - 1].cost;
    float cost = dearest < READS_SOME_VALUES ? required[0].cost : dearest;
    return new AllOf(required, cost);
  }

  /** The slots, of that many, that have all of one or more terms. */
  static Clause terms(Postings[] terms, int slots) {
    if (terms.length == 1) {
      return new PostingsClause(terms[0], slots);
    }
    var required = new Clause[terms.length];
    for (int i = 0; i < terms.length; i++) {
      insert(new PostingsClause(terms[i], slots), required, i);
    }
    return new AllOf(required, required[0].cost);
  }

  private static void insert(Clause clause, Clause[] byCost, int count) {
    int at = count;
    for (; at > 0 && byCost[at - 1].cost > clause.cost; at--) {
      byCost[at] = byCost[at - 1];
    }
    byCost[at] = clause;
  }

  @Override
  public void match(Slots in, Slots out) {
    Slots left = in;
    for (int i = 0; i < required.length && (i == 0 || !out.isEmpty()); i++, left = out) {
      long first = i + 1 < required.length ? required[i].bitmap() : 0;
      long second = first == 0 ? 0 : required[i + 1].bitmap();
      if (second == 0) {
        required[i].match(left, out);
      } else {
        out.setAndBoth(left, first, second);
        i++;
      }
    }
  }

  @Override
  public Bins.@Nullable Span spanOfMatches(Bins bins) {
    for (Clause clause : required) {
      Bins.Span span = clause.spanOfMatches(bins);
      if (span != null) {
        return span;
      }
    }
    return null;
  }
}
