package io.evenkeel.search;

import static java.util.Objects.requireNonNull;

import io.evenkeel.fanout.Answer;
import io.evenkeel.index.Recheck;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The listings that a router searches by itself, for one request with aggregations.
 *
 * <p>An outdated hit can be put right, but not what it added to the aggregations. Searching again
 * would meet the next edit. So the servers are asked again without the listings that were read, and
 * the versions that were read are searched here. Used by one thread at a time.
 */
final class Amendments {
  /** How often a search is made again, before the owners of outdated hits are named. */
  static final int MOST_ROUNDS = 20;

  /** About what a listing takes when it is indexed, for each byte of its source. */
  private static final int INDEXED_BYTES_PER_BYTE = 8;

  private final IndexInfo index;
  private final MemoryBudget.@Nullable Claim payer;
  private final Map<String, ReadResult> byId = new HashMap<>();
  private final List<Listing> listings = new ArrayList<>();

  Amendments(IndexInfo index, MemoryBudget.@Nullable Claim payer) {
    this.index = index;
    this.payer = payer;
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Takes reads of whole listings. The first of an id that is confirmed stands. */
  void add(List<String> ids, List<ReadResult> reads) {
    for (int i = 0; i < ids.size(); i++) {
      add(ids.get(i), reads.get(i));
    }
  }

  private void add(String id, ReadResult read) {
    if (!(read instanceof ReadResult.Unconfirmed)
        && byId.putIfAbsent(id, read) == null
        && read instanceof ReadResult.Found(Listing listing)) {
      listings.add(listing);
      if (payer != null) {
        payer.add((long) INDEXED_BYTES_PER_BYTE * requireNonNull(listing.source()).length);
      }
    }
  }

  /** The whole version that this request shows, or null if that is left to the servers. */
  @Nullable ReadResult get(String id) {
    return byId.get(id);
  }

  /** The plan over all other listings. A global aggregation ignores the query, so it filters. */
  Plan forServers(Plan plan) {
    Node ids = Nodes.termSet(LuceneLayout.ID, byId.keySet());
    List<AggPlan> aggs =
        plan.aggs().stream()
            .map(
                agg ->
                    agg instanceof AggPlan.Global(List<AggPlan> subs)
                        ? new AggPlan.Global(
                            List.of(new AggPlan.Filters(List.of(Nodes.not(ids)), subs)))
                        : agg)
            .toList();
    return new Plan(
        Nodes.bool(List.of(plan.query()), List.of(), List.of(), List.of(ids), 0),
        plan.postFilter(),
        plan.sort(),
        plan.after(),
        plan.topN(),
        plan.scored(),
        aggs);
  }

  /** The answer to a plan, from the answer to {@link #forServers} of it. Takes long for a loop. */
  Answer complete(Plan plan, Answer rest) {
    Partial theirs = rest.partial();
    Partial own =
        Recheck.search(
            Schema.parse(index.definition()),
            plan.withTopN(plan.topN() == 0 ? 0 : listings.size()),
            listings);
    Comparator<Hit> order = Hit.order(plan);
    // Beyond the servers' last hit, unseen ones may come between.
    Hit horizon = rest.more() && !theirs.hits().isEmpty() ? theirs.hits().getLast() : null;
    List<Hit> hits =
        Stream.concat(theirs.hits().stream(), own.hits().stream())
            .filter(hit -> horizon == null || order.compare(hit, horizon) <= 0)
            .sorted(order)
            .toList();
    List<AggPartial> aggs =
        IntStream.range(0, theirs.aggs().size())
            .mapToObj(i -> unfiltered(plan.aggs().get(i), theirs.aggs().get(i)))
            .toList();
    return new Answer(
        new Partial(theirs.total() + own.total(), hits, Sums.plus(aggs, own.aggs())),
        rest.more(),
        rest.owners(),
        rest.coverage());
  }

  private static AggPartial unfiltered(AggPlan agg, AggPartial result) {
    return agg instanceof AggPlan.Global
            && result instanceof AggPartial.Buckets all
            && all.counts()[0] > 0
        ? all.subs().getFirst().getFirst()
        : result;
  }
}
