package io.evenkeel.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Scope;
import io.evenkeel.index.Recheck;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One search from plan to confirmed page, with the second tries that it may need. It passes from
 * thread to thread, and is on one at a time.
 */
final class Search {
  /** Spare hits, so that a few deleted ones need no second search. */
  private static final int SPARE_HITS = 2;

  private static final int MAX_SPARE_HITS = 2000;
  private static final int MAP_RETRIES = 2;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(30);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

  /**
   * From the first short page. By then every delete that emptied the page has reached the indexes.
   */
  private static final Duration REFILL_TIMEOUT = Duration.ofSeconds(3);

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final SearchRequest request;
  private final Plan plan;
  private final int mark;
  private final Amendments amendments;
  private final Scope scope;
  private final Executor worker;
  private final CompletableFuture<SearchResult> result = new CompletableFuture<>();
  private long deadlineNanos;
  private long refillUntilNanos;
  private int spareHits = SPARE_HITS;
  private int mapRetries;
  private int refills;
  private int amended;
  private long paidBytes;

  /** Edited hits are checked again on the worker, because that takes too long for a loop. */
  Search(
      SearchService.Parts parts,
      IndexInfo index,
      SearchRequest request,
      int mark,
      Amendments amendments,
      @Nullable Set<Integer> onlyServers,
      Executor worker) {
    this.parts = parts;
    this.index = index;
    this.request = request;
    this.mark = mark;
    this.amendments = amendments;
    this.worker = worker;
    scope = onlyServers == null ? Scope.ALL : Scope.of(onlyServers);
    plan = Cursors.unmarked(request.plan());
  }

  /** Searches, for no longer than the request allows from its start. */
  CompletableFuture<SearchResult> start(long startNanos) {
    ClusterMap asOf = parts.settled().having(index);
    Duration timeout = request.timeout();
    if (timeout != null) {
      deadlineNanos = startNanos + timeout.toNanos();
      Duration left = atMost(timeout);
      if (!left.isPositive()) {
        return completedFuture(timedOut(asOf));
      }
      Loop.Timer timer = parts.loop().schedule(left, () -> result.complete(timedOut(asOf)));
      result.whenComplete((_, _) -> timer.cancel());
    }
    Futures.relay(Futures.attempt(() -> run(asOf)), result);
    return result;
  }

  private SearchResult timedOut(ClusterMap asOf) {
    List<Integer> owners = parts.fanOut().owners(asOf, scope);
    return new SearchResult(
        request,
        Partial.EMPTY,
        List.of(),
        Float.NaN,
        asked(owners.size()),
        named(owners),
        true,
        -1,
        SearchResult.Inner.NONE);
  }

  /** A server that was asked for by name counts even if it owns nothing. */
  private int asked(int owners) {
    Set<Integer> only = scope.only();
    return only == null ? owners : only.size();
  }

  private List<ServerInfo> named(Collection<Integer> servers) {
    return servers.isEmpty()
        ? List.of()
        : servers.stream().map(parts.maps().current()::server).toList();
  }

  /** That long, or until the request's own timeout if that is sooner. */
  private Duration atMost(Duration wait) {
    return request.timeout() == null
        ? wait
        : Duration.ofNanos(Math.min(wait.toNanos(), deadlineNanos - parts.loop().nowNanos()));
  }

  /** Once it has, nothing more is asked of any server, and the timer gives the result. */
  private boolean hasTimedOut() {
    return request.timeout() != null && parts.loop().nowNanos() - deadlineNanos >= 0;
  }

  private CompletableFuture<SearchResult> run(ClusterMap asOf) {
    if (!SettledMap.has(asOf, index)) {
      throw asOf.index(index.id()) == null
          ? ApiException.noSuchIndex(index.name())
          : ApiException.blocked("the index has just been redefined");
    } else if (!asOf.laidOut()) {
      throw ApiException.blocked("the cluster is waiting for its first servers");
    }
    Plan deeper = plan.withTopN(request.size() == 0 ? 0 : plan.topN() + spareHits);
    Plan sent = amendments.isEmpty() ? deeper : amendments.forServers(deeper);
    Job job =
        spareHits == SPARE_HITS && deeper.topN() > 0
            ? Job.sparing(sent, plan.topN(), asked(parts.fanOut().lastOwners()))
            : Job.inFull(sent);
    long waitNanos = atMost(FanOut.LONGEST_WAIT).toNanos();
    CompletableFuture<Answer> found =
        parts
            .fanOut()
            .search(
                job,
                index.id(),
                asOf,
                scope.without(amendments.omittedServers()),
                parts.loop().nowNanos() + waitNanos,
                this::payForAnswer);
    return (amendments.isEmpty()
            ? found
            : found.thenCompose(rest -> amendments.complete(deeper, rest)))
        .thenCompose(answer -> answered(asOf, answer));
  }

  /** Each answer takes the place of the one before. */
  private void payForAnswer(long bytes) {
    MemoryBudget.Claim payer = parts.payer();
    if (payer != null) {
      payer.add(bytes - paidBytes);
      paidBytes = bytes;
    }
  }

  /**
   * Waits for a map with a change to the index, so that the caller can see that it planned too
   * soon.
   */
  private CompletableFuture<ClusterMap> catchUp(long version) {
    CompletableFuture<ClusterMap> map = parts.maps().atLeast(version);
    parts
        .loop()
        .schedule(
            CATCH_UP_TIMEOUT,
            () ->
                map.completeExceptionally(
                    ApiException.blocked(
                        "the index has changed, and this router has yet to hear how")));
    return map;
  }

  private CompletableFuture<SearchResult> answered(ClusterMap asOf, Answer answer) {
    ClusterMap newest = parts.maps().current();
    long redefinedBy = answer.coverage().redefinedBy();
    if (hasTimedOut()) {
      return result;
    } else if (redefinedBy > newest.version()) {
      return catchUp(redefinedBy).thenComposeAsync(_ -> answered(asOf, answer), parts.loop());
    }
    // Owners that are missing for any other reason would be missing again, at twice the cost.
    boolean outdated =
        !answer.coverage().missing().isEmpty()
            && newest.version() > asOf.version()
            && (answer.coverage().outdated() || !SettledMap.has(newest, index));
    return outdated && mapRetries++ < MAP_RETRIES ? run(newest) : confirm(answer);
  }

  private CompletableFuture<SearchResult> confirm(Answer answer) {
    List<Hit> hits = answer.partial().hits();
    var page = new Page(plan, hits, answer.more(), request.from(), request.size(), this::recheck);
    for (Hit hit : page.hits()) {
      Shown known = amendments.recall(hit);
      if (known != null) {
        page.accept(hit, new ReadResult.Found(known.listing()), known.whole());
      }
    }
    return fill(answer, page);
  }

  private CompletableFuture<SearchResult> fill(Answer answer, Page page) {
    List<Hit> hits = page.unconfirmed();
    if (hasTimedOut()) {
      return result;
    } else if (!plan.aggs().isEmpty() && page.hasDropped()) {
      return amend(page);
    } else if (hits.isEmpty()) {
      boolean refill = page.isShort() && !page.lacksAnUnconfirmedHit() && mayRefill();
      return refill ? searchDeeper(page) : completedFuture(result(answer, page));
    }
    boolean whole =
        request.needsWholeListings()
            || page.needsWholeListings()
            || request.source().equals(SourceFilter.ALL);
    List<String> ids = new ArrayList<>(hits.size());
    hits.forEach(hit -> ids.add(hit.id()));
    return parts
        .read(
            index, ids, whole ? Excerpt.WHOLE : request.source(), atMost(amendments.readTimeout()))
        .thenCompose(
            reads ->
                whole && hasAnEdit(hits, reads)
                    ? completedFuture(reads)
                        .thenComposeAsync(_ -> accept(answer, page, hits, reads, true), worker)
                    : accept(answer, page, hits, reads, whole));
  }

  private static boolean hasAnEdit(List<Hit> hits, List<ReadResult> reads) {
    for (int i = 0; i < hits.size(); i++) {
      if (reads.get(i) instanceof ReadResult.Found(Listing listing)
          && listing.seqNo() != hits.get(i).seqNo()) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<SearchResult> accept(
      Answer answer, Page page, List<Hit> hits, List<ReadResult> reads, boolean whole) {
    for (int i = 0; i < hits.size(); i++) {
      page.accept(hits.get(i), reads.get(i), whole);
      if (reads.get(i) instanceof ReadResult.Unconfirmed) {
        amendments.leaveOut(hits.get(i));
      }
    }
    return fill(answer, page);
  }

  /**
   * Searches again, because the aggregations have counted a hit that cannot be shown. A feed may be
   * working its way down the hits, so later rounds go deeper and take in listings ahead of it.
   */
  private CompletableFuture<SearchResult> amend(Page page) {
    amendments.keep(page.shown());
    if (amended++ > 0) {
      deepen();
    }
    return amendments
        .add(
            page.staleIds(),
            page.candidates().reversed().stream().map(Hit::id).toList(),
            atMost(amendments.readTimeout()))
        .thenCompose(_ -> hasTimedOut() ? result : run(parts.settled().having(index)));
  }

  /** The first round asks each owner for few hits, so however long it took, a full one follows. */
  private boolean mayRefill() {
    long now = parts.loop().nowNanos();
    if (refills++ == 0) {
      refillUntilNanos = now + REFILL_TIMEOUT.toNanos();
    }
    return now - refillUntilNanos < 0;
  }

  private CompletableFuture<SearchResult> searchDeeper(Page page) {
    amendments.keep(page.shown());
    CompletableFuture<Void> ready =
        spareHits > plan.topN() * 4 ? parts.loop().after(RETRY_PAUSE) : completedFuture(null);
    deepen();
    return ready.thenCompose(_ -> run(parts.settled().having(index)));
  }

  private void deepen() {
    spareHits = Math.min(MAX_SPARE_HITS, 2 * spareHits + plan.topN());
  }

  /** Without the cursor, since a listing that has moved before it is still in the total. */
  private @Nullable Hit recheck(Listing listing) {
    return Recheck.hit(Schema.parse(index.definition()), plan.withAfter(List.of()), listing);
  }

  private SearchResult result(Answer answer, Page page) {
    var missing = new TreeSet<>(answer.coverage().missing());
    missing.addAll(amendments.unconfirmedServers());
    if (page.isShort() && !page.lacksAnUnconfirmedHit()) {
      missing.addAll(page.shortOf());
    }
    List<Shown> shown = page.shown();
    float maxScore = request.bestScore(answer.partial());
    for (Hit hit : request.from() == 0 ? page.hits() : answer.partial().hits()) {
      maxScore = Hit.better(maxScore, hit.score());
    }
    if (!plan.sort().isEmpty()) {
      shown.replaceAll(each -> each.marked(plan, mark));
    }
    Partial merged = answer.partial();
    return new SearchResult(
        request,
        new Partial(merged.total() - page.uncounted(), merged.hits(), merged.aggs()),
        shown,
        maxScore,
        Math.max(asked(answer.owners() + amendments.omittedServers().size()), missing.size()),
        named(missing),
        false,
        answer.coverage().slowest(),
        SearchResult.Inner.NONE);
  }
}
