package io.evenkeel.query.parse;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AggPartial.Expanded.Choice;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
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
  private final List<AggPlan.Expand> unknown = new ArrayList<>(0);
  private final List<Known> used = new ArrayList<>(0);

  /**
   * Whether they stay as first found. A later page must not check them, and a few servers cannot.
   */
  private final boolean fixed;

  private final boolean paged;

  Expansions(Schema schema, Circumstances circumstances) {
    this.schema = schema;
    known = circumstances.expansions();
    fixed =
        circumstances.purpose() != Circumstances.Purpose.SEARCH || circumstances.onSomeServers();
    paged = circumstances.purpose() == Circumstances.Purpose.SCROLL;
  }

  /**
   * A word that had fewer terms than its limit would stand for a further one too. So its pages keep
   * a listing that is edited to such a term, which adds to no score.
   */
  Node withLaterTerms(Node ofKnownTerms, int found, int most, Supplier<Node> ofAllTerms) {
    return paged && found < most
        ? Nodes.anyOf(List.of(ofKnownTerms, Nodes.unscored(ofAllTerms.get())))
        : ofKnownTerms;
  }

  /** Null if the word stands for every term that fits, as it does until its terms are known. */
  @Nullable List<Choice> of(String field, Node word, int most) {
    if (most >= Fuzziness.ALL_TERMS) {
      return null;
    }
    var asked = new AggPlan.Expand(field, word, most);
    for (Known each : known) {
      if (each.asked.equals(asked)) {
        used.add(each);
        return each.terms.stream().limit(most).toList(); // They may come from a scroll id.
      }
    }
    unknown.add(asked);
    return null;
  }

  private Plan search(List<AggPlan.Expand> words) {
    List<AggPlan> aggs = new ArrayList<>();
    for (AggPlan.Expand word : words) {
      List<String> paths = schema.nestedAbove(word.field());
      aggs.add(paths.isEmpty() ? word : new AggPlan.Nested(paths, List.of(word)));
    }
    return new Plan(Node.ALL, null, List.of(), List.of(), 0, false, aggs);
  }

  /** That the words still stand for the same terms, or null if nothing rests on that. */
  Preliminaries.@Nullable Premise premise() {
    if (fixed || used.isEmpty()) {
      return null;
    }
    Plan plan = search(Lists.map(used, Known::asked));
    return new Preliminaries.Premise(plan, again -> foundBy(plan, again).equals(used));
  }

  /** The search for those that are not known. As in OpenSearch, no alias's filter narrows it. */
  Preliminaries.@Nullable Wanted wanted() {
    return unknown.isEmpty() ? null : new Preliminaries.Wanted(search(unknown), false, true, true);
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
