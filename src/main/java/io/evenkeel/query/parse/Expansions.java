package io.evenkeel.query.parse;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AggPartial.Expanded.Choice;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms that a search's fuzzy and unfinished words stand for under a low {@code
 * max_expansions}. They are the first of the whole index, so one preliminary search finds them for
 * all its words.
 */
public final class Expansions {
  /** What was found for one word. */
  public record Known(AggPlan.Expand asked, List<Choice> terms) {}

  private final Schema schema;
  private final List<Known> known;
  private final List<AggPlan> unknown = new ArrayList<>(0);

  Expansions(Schema schema, List<Known> known) {
    this.schema = schema;
    this.known = known;
  }

  /** Null if the word stands for every term that fits, as it does until its terms are known. */
  @Nullable List<Choice> of(String field, Node word, int most) {
    if (most >= Fuzziness.ALL_TERMS) {
      return null;
    }
    var asked = new AggPlan.Expand(field, word, most);
    for (Known each : known) {
      if (each.asked.equals(asked)) {
        return each.terms.stream().limit(most).toList(); // They may come from a scroll id.
      }
    }
    List<String> paths = schema.nestedAbove(field);
    unknown.add(paths.isEmpty() ? asked : new AggPlan.Nested(paths, List.of(asked)));
    return null;
  }

  /** The search for those that are not known. As in OpenSearch, no alias's filter narrows it. */
  Preliminaries.@Nullable Wanted wanted() {
    return unknown.isEmpty()
        ? null
        : new Preliminaries.Wanted(
            new Plan(Node.ALL, null, List.of(), List.of(), 0, false, List.copyOf(unknown)),
            false,
            true);
  }

  /** What that search found. */
  public static List<Known> foundBy(Plan plan, Partial merged) {
    List<Known> found = new ArrayList<>();
    collect(plan.aggs(), merged.aggs(), found);
    return found;
  }

  /** There are no results where there was no listing. */
  private static void collect(List<AggPlan> plans, List<AggPartial> results, List<Known> found) {
    for (int i = 0; i < plans.size(); i++) {
      AggPartial result = results.isEmpty() ? null : results.get(i);
      if (plans.get(i) instanceof AggPlan.Expand asked) {
        found.add(
            new Known(asked, result instanceof AggPartial.Expanded own ? own.terms() : List.of()));
      } else if (plans.get(i) instanceof AggPlan.Nested nested) {
        collect(
            nested.subs(),
            result instanceof AggPartial.Buckets one ? one.subs().getFirst() : List.of(),
            found);
      }
    }
  }
}
