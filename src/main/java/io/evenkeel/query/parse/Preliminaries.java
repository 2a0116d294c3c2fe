package io.evenkeel.query.parse;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The searches that must be run before another can be planned, such as that for the {@code k}
 * nearest listings of the whole index. The request is parsed again after each, and asks for them in
 * the same order every time.
 */
public final class Preliminaries {
  /** What one found. {@code listings} are those of its hits, if they were asked for. */
  public record Finding(Partial merged, List<Source> listings) {}

  /** A listing's id and its whole source. */
  public record Source(String id, byte[] json) {}

  /** The next one to run. {@code expands} says that it is the one for {@link Expansions}. */
  public record Wanted(Plan plan, boolean fetches, boolean expands) {}

  private static final int MOST = 128;
  private static final int MOST_HITS = 100_000;
  private static final Finding NOTHING = new Finding(Partial.EMPTY, List.of());

  private final List<Finding> known;
  private final Expansions expansions;
  private Node scope = Node.ALL;
  private int asked;
  private long hits;
  private @Nullable Wanted next;

  Preliminaries(List<Finding> known, Expansions expansions) {
    this.expansions = expansions;
    this.known = known;
  }

  /** Narrows them all, as an alias does the search itself. */
  public void narrowTo(Node filter) {
    scope = filter;
  }

  public Node scope() {
    return scope;
  }

  /** The first that has yet to run. If there is one, the plan that has been parsed is of no use. */
  public @Nullable Wanted next() {
    // The others may be made of expanded words.
    Wanted first = expansions.wanted();
    return first != null ? first : next;
  }

  /** What a plan finds, or nothing if it has yet to run. */
  public Finding run(Plan plan, boolean fetches) {
    return run(plan, scope, fetches);
  }

  /** The listings with those ids. As with any read by id, they need not be in the scope. */
  List<Source> read(List<String> ids) {
    return run(Plan.of(Nodes.ids(ids), ids.size()), Node.ALL, true).listings();
  }

  /** The results over the whole index, whatever the scope. There are none until it has run. */
  List<AggPartial> aggregate(List<AggPlan> aggs) {
    return run(new Plan(Node.ALL, null, List.of(), List.of(), 0, false, aggs), Node.ALL, false)
        .merged()
        .aggs();
  }

  private Finding run(Plan plan, Node within, boolean fetches) {
    hits += plan.topN();
    if (asked == MOST || hits > MOST_HITS) {
      throw ApiException.badRequest(
          "a search is limited to %d preliminary searches, with %d hits in all, for its [knn], [hybrid], [rescore], [more_like_this] and [completion]"
              .formatted(MOST, MOST_HITS));
    }
    if (asked++ < known.size()) {
      return known.get(asked - 1);
    }
    if (next == null) {
      next =
          new Wanted(
              new Plan(
                  Nodes.filtered(plan.query(), within),
                  null,
                  plan.sort(),
                  List.of(),
                  plan.topN(),
                  plan.scored(),
                  plan.aggs()),
              fetches,
              false);
    }
    return NOTHING;
  }

  List<Hit> best(Node query, int count) {
    return run(Plan.of(query, count), false).merged().hits();
  }

  static Node idsOf(List<Hit> hits) {
    return Nodes.ids(hits.stream().map(Hit::id).toList());
  }
}
