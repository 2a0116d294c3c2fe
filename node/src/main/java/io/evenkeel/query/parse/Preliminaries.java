package io.evenkeel.query.parse;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The searches that must be run before another can be planned, such as that for the {@code k}
 * nearest listings of the whole index. The request is parsed again after each, and asks for them in
 * the same order every time.
 *
 * <p>Listings change between them. So whatever a plan takes from one becomes a {@link Premise},
 * which the last search checks in its own view.
 */
public final class Preliminaries {
  /** What one found. {@code listings} are those of its hits, if they were asked for. */
  public record Finding(Partial merged, List<Listing> listings) {}

  /**
   * The next one to run. {@code expands} says that it is the one for {@link Expansions}, and {@code
   * everywhere} that all servers are asked even if the search is of only some.
   */
  public record Wanted(Plan plan, boolean fetches, boolean expands, boolean everywhere) {}

  /** What a search was planned by: that the plan's answer passes the test. */
  public record Premise(Plan plan, Predicate<Partial> holds) {}

  private static final int MOST = 128;
  private static final int MOST_HITS = 100_000;
  private static final Finding NOTHING = new Finding(Partial.EMPTY, List.of());

  private final List<Finding> known;
  private final Expansions expansions;
  private final boolean onSomeServers;
  private final List<Premise> premises = new ArrayList<>(0);
  private Node scope = Node.ALL;
  private int asked;
  private long hits;
  private @Nullable Wanted next;

  Preliminaries(Circumstances circumstances, Expansions expansions) {
    onSomeServers = circumstances.onSomeServers();
    this.expansions = expansions;
    known = circumstances.findings();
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

  /** Those of the search that has been parsed. */
  public List<Premise> premises() {
    Premise words = expansions.premise();
    return words == null ? premises : Stream.concat(Stream.of(words), premises.stream()).toList();
  }

  /**
   * A reading of what a plan finds, or of nothing if it has yet to run. Readings are compared, so
   * one should hold only what the caller uses.
   */
  public <T> T run(Plan plan, Function<Partial, T> reading) {
    return reading.apply(premised(narrowed(plan), false, reading).merged());
  }

  /** The listings with those ids. As with any read by id, they need not be in the scope. */
  public List<Listing> read(Collection<String> ids) {
    record Version(String id, long term, long seqNo) {}
    return premised(
            Plan.of(Nodes.ids(ids), ids.size()),
            true,
            found -> Lists.map(found.hits(), hit -> new Version(hit.id(), hit.term(), hit.seqNo())))
        .listings();
  }

  /** The same from any server. A last search of only some servers cannot check these. */
  List<Listing> readAnywhere(Collection<String> ids) {
    return onSomeServers
        ? find(Plan.of(Nodes.ids(ids), ids.size()), true, true).listings()
        : read(ids);
  }

  /**
   * Statistics of the whole index, whatever the scope. There are none until it has run. Like the
   * terms' weights, they need not be of the last search's view.
   */
  List<AggPartial> aggregate(List<AggPlan> aggs) {
    return find(new Plan(Node.ALL, null, List.of(), List.of(), 0, false, aggs), false, true)
        .merged()
        .aggs();
  }

  private Plan narrowed(Plan plan) {
    return new Plan(
        Nodes.filtered(plan.query(), scope),
        null,
        plan.sort(),
        List.of(),
        plan.topN(),
        plan.scored(),
        plan.aggs());
  }

  private Finding premised(Plan plan, boolean fetches, Function<Partial, ?> reading) {
    Finding finding = find(plan, fetches, false);
    premises.add(
        new Premise(plan, again -> reading.apply(again).equals(reading.apply(finding.merged()))));
    return finding;
  }

  private Finding find(Plan plan, boolean fetches, boolean everywhere) {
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
      next = new Wanted(plan, fetches, false, everywhere);
    }
    return NOTHING;
  }

  record Scored(String id, float score) {}

  List<Scored> best(Node query, int count) {
    return run(
        Plan.of(query, count),
        found -> Lists.map(found.hits(), hit -> new Scored(hit.id(), hit.score())));
  }

  /** A filter for the same listings. Their order and scores may change. */
  Node amongBest(Node query, int count) {
    return run(Plan.of(query, count), found -> Nodes.ids(Lists.map(found.hits(), Hit::id)));
  }
}
