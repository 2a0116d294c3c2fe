package io.evenkeel.search;

import io.evenkeel.fanout.Answer;
import io.evenkeel.index.ListingsIndex;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one request has read in its earlier rounds, and the listings that its router searches by
 * itself.
 *
 * <p>An outdated hit can be put right, but not what it added to the aggregations. Searching again
 * would meet the next edit. So the servers are asked again without those listings, and the versions
 * that were read are searched here.
 *
 * <p>A version that was read during a request may be shown by it, whatever is written afterwards.
 * So a round reads only the hits that no earlier one has confirmed, and only an edit of those can
 * cost another round. Used by one thread at a time.
 */
final class Amendments {
  /** A search is made again this often at least, and for this long, before it is refused. */
  private static final int FEWEST_ROUNDS = 5;

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Lets a feed that is editing the very listings that come first get past them. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  /** How many current listings are taken in with each outdated one, as the likeliest to be next. */
  private static final int SPARES = 4;

  private record Version(Listing listing, boolean whole) {}

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final Executor indexing;
  private final Map<String, Version> confirmed = new HashMap<>();

  /** The listings that the servers are to leave out. */
  private final Set<String> taken = new HashSet<>();

  private final Set<Integer> unconfirmedServers = new TreeSet<>();

  /** Apart, so that a facet cuts off no value that their servers would have kept. */
  private final Map<Integer, ListingsIndex> byOwner = new TreeMap<>();

  private int rounds;
  private long untilNanos;
  private boolean omitsServers;

  /** The listings are indexed and searched on the executor, which no other search may wait for. */
  Amendments(SearchService.Parts parts, IndexInfo index, Executor indexing) {
    this.parts = parts;
    this.index = index;
    this.indexing = indexing;
  }

  boolean isEmpty() {
    return taken.isEmpty();
  }

  /** Keeps confirmed hits for the next round. */
  void keep(Collection<Shown> hits) {
    hits.forEach(each -> confirmed.put(each.hit().id(), new Version(each.listing(), each.whole())));
  }

  /** What to show for a hit, if this request has already read that version. */
  @Nullable Shown recall(Hit hit) {
    Version known = confirmed.get(hit.id());
    return known == null || known.listing.seqNo() != hit.seqNo()
        ? null
        : new Shown(hit, known.listing, known.whole);
  }

  /** Has no later round count a hit that nobody could vouch for. */
  void leaveOut(Hit unconfirmed) {
    taken.add(unconfirmed.id());
    unconfirmedServers.add(unconfirmed.server());
  }

  /** Once one read has waited in vain, no other waits as long. */
  Duration readTimeout() {
    return unconfirmedServers.isEmpty() ? READ_TIMEOUT : READ_TIMEOUT.dividedBy(20);
  }

  /** The owners of the hits that were left out. */
  Set<Integer> unconfirmedServers() {
    return unconfirmedServers;
  }

  /** Those of them that are asked no more, since leaving out hit after hit has taken too long. */
  Set<Integer> omittedServers() {
    return omitsServers ? unconfirmedServers : Set.of();
  }

  /**
   * Takes in the outdated listings and some of the others, ready for the next round. Throws a 503
   * if there have been too many, and omitting servers cannot help or has not.
   */
  CompletableFuture<Void> add(List<String> outdated, List<String> others, Duration timeout) {
    if (rounds == 0) {
      untilNanos = parts.loop().nowNanos() + PATIENCE.toNanos();
    } else if (rounds >= FEWEST_ROUNDS && parts.loop().nowNanos() - untilNanos >= 0) {
      if (omitsServers || unconfirmedServers.isEmpty()) {
        throw outrun(rounds + 1);
      }
      omitsServers = true;
      untilNanos = parts.loop().nowNanos() + PATIENCE.toNanos();
    }
    rounds++;
    List<String> ids =
        Stream.concat(outdated.stream(), others.stream())
            .distinct()
            .filter(id -> !taken.contains(id))
            .limit((1L + SPARES) * outdated.size())
            .toList();
    CompletableFuture<Void> added =
        parts
            .read(index, ids, Excerpt.WHOLE, timeout)
            .thenAcceptAsync(
                reads -> IntStream.range(0, ids.size()).forEach(i -> add(ids.get(i), reads.get(i))),
                indexing);
    return rounds < FEWEST_ROUNDS ? added : added.thenCompose(_ -> parts.loop().after(PAUSE));
  }

  /** The 503 for a search that found no answer whose parts agree. */
  static ApiException outrun(int tries) {
    return new ApiException(
        503,
        "search_phase_execution_exception",
        "in each of %d tries, hits changed or went unconfirmed before they could be read. Try again, or ask for fewer hits"
            .formatted(tries));
  }

  private void add(String id, ReadResult read) {
    if (!(read instanceof ReadResult.Unconfirmed)) {
      taken.add(id);
    }
    if (read instanceof ReadResult.Found(Listing listing)) {
      confirmed.put(id, new Version(listing, true));
      long bytes =
          byOwner
              .computeIfAbsent(
                  listing.owner().server(),
                  _ -> new ListingsIndex(Schema.parse(index.definition())))
              .add(listing);
      MemoryBudget.Claim payer = parts.payer();
      if (payer != null) {
        payer.add(bytes);
      }
    }
  }

  /** The plan over all other listings. A global aggregation ignores the query, so it filters. */
  Plan forServers(Plan plan) {
    Node ids = Nodes.termSet(LuceneLayout.ID, taken);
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

  /** The answer to a plan, from the answer to {@link #forServers} of it. */
  CompletableFuture<Answer> complete(Plan plan, Answer rest) {
    return CompletableFuture.supplyAsync(() -> plusOwn(plan, rest), indexing);
  }

  private Answer plusOwn(Plan plan, Answer rest) {
    Partial theirs = rest.partial();
    long total = theirs.total();
    List<Hit> hits = new ArrayList<>(theirs.hits());
    List<AggPartial> aggs =
        IntStream.range(0, theirs.aggs().size())
            .mapToObj(i -> unfiltered(plan.aggs().get(i), theirs.aggs().get(i)))
            .toList();
    for (ListingsIndex listings : byOwner.values()) {
      Partial own = listings.search(plan.withTopN(plan.topN() == 0 ? 0 : taken.size()));
      total += own.total();
      hits.addAll(own.hits());
      aggs = Sums.plus(aggs, own.aggs());
    }
    Comparator<Hit> order = Hit.order(plan);
    if (rest.more() && !theirs.hits().isEmpty()) {
      // Beyond the servers' last hit, unseen ones may come between.
      hits.removeIf(hit -> order.compare(hit, theirs.hits().getLast()) > 0);
    }
    hits.sort(order);
    return new Answer(new Partial(total, hits, aggs), rest.more(), rest.owners(), rest.coverage());
  }

  private static AggPartial unfiltered(AggPlan agg, AggPartial result) {
    return agg instanceof AggPlan.Global
            && result instanceof AggPartial.Buckets all
            && all.counts()[0] > 0
        ? all.subs().getFirst().getFirst()
        : result;
  }
}
