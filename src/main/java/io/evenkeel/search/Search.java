package io.evenkeel.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.Job;
import io.evenkeel.index.Recheck;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One search from plan to confirmed page, with the second tries that it may need. */
final class Search {
  /** Spare hits, so that a few deleted ones need no second search. */
  private static final int SPARE_HITS = 2;

  private static final int MAX_SPARE_HITS = 2000;
  private static final int MAP_RETRIES = 2;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(30);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(4);

  /**
   * From the first short page. By then every delete that emptied the page has reached the indexes.
   */
  private static final Duration REFILL_TIMEOUT = Duration.ofSeconds(3);

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final SearchRequest request;
  private final Plan plan;
  private final int statisticsVersion;
  private final @Nullable Set<Integer> onlyServers;
  private long refillUntilNanos;
  private int spareHits = SPARE_HITS;
  private int mapRetries;

  Search(
      SearchService.Parts parts,
      IndexInfo index,
      SearchRequest request,
      int statisticsVersion,
      @Nullable Set<Integer> onlyServers) {
    this.parts = parts;
    this.index = index;
    this.request = request;
    this.statisticsVersion = statisticsVersion;
    this.onlyServers = onlyServers;
    plan = Cursors.unmarked(request.plan());
  }

  /** Searches, for no longer than the request allows. */
  CompletableFuture<SearchResult> start() {
    ClusterMap asOf = parts.settled().having(index);
    CompletableFuture<SearchResult> result = run(asOf);
    Duration timeout = request.timeout();
    if (timeout != null) {
      Loop.Timer timer = parts.loop().schedule(timeout, () -> result.complete(timedOut(asOf)));
      result.whenComplete((_, _) -> timer.cancel());
    }
    return result;
  }

  private SearchResult timedOut(ClusterMap asOf) {
    Set<Integer> asked = asked(asOf);
    return new SearchResult(
        request, Partial.EMPTY, List.of(), Float.NaN, asked.size(), named(asked), true);
  }

  private Set<Integer> asked(ClusterMap asOf) {
    return onlyServers == null ? parts.fanOut().owners(asOf) : onlyServers;
  }

  private List<ServerInfo> named(Set<Integer> servers) {
    return servers.stream().map(parts.maps().current()::server).toList();
  }

  private CompletableFuture<SearchResult> run(ClusterMap asOf) {
    if (!SettledMap.has(asOf, index)) {
      throw ApiException.noSuchIndex(index.name());
    } else if (!asOf.laidOut()) {
      throw ApiException.blocked("the cluster is waiting for its first servers");
    }
    Plan deeper = plan.withTopN(request.size() == 0 ? 0 : plan.topN() + spareHits);
    Job job =
        spareHits == SPARE_HITS && deeper.topN() > 0
            ? Job.sparing(deeper, plan.topN(), asked(asOf).size())
            : Job.inFull(deeper);
    return fanOut(job, asOf).thenCompose(answer -> answered(asOf, answer));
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

  private CompletableFuture<Answer> fanOut(Job job, ClusterMap asOf) {
    if (onlyServers == null) {
      return parts.fanOut().search(job, asOf, 0, Integer.MAX_VALUE);
    }
    var answers =
        onlyServers.stream()
            .map(server -> parts.fanOut().search(job, asOf, server, server))
            .toList();
    return Futures.all(answers).thenApply(all -> Answer.merge(job.plan(), all, List.of()));
  }

  private CompletableFuture<SearchResult> answered(ClusterMap asOf, Answer answer) {
    Answer.Problem problem = answer.problem();
    if (problem != null) {
      throw problem.toException();
    } else if (answer.redefinedBy() > parts.maps().current().version()) {
      return catchUp(answer.redefinedBy())
          .thenComposeAsync(_ -> answered(asOf, answer), parts.loop());
    }
    if (answer.missing().isEmpty() || mapRetries++ >= MAP_RETRIES) {
      return confirm(asOf, answer);
    }
    // The servers may have refused an old map version, and their replies make this node catch up.
    return pause()
        .thenCompose(
            _ -> {
              ClusterMap newest = parts.maps().current();
              return newest.version() > asOf.version() ? run(newest) : confirm(asOf, answer);
            });
  }

  private CompletableFuture<SearchResult> confirm(ClusterMap asOf, Answer answer) {
    List<Hit> hits = answer.partial().hits();
    var page = new Page(plan, hits, answer.more(), request.from(), request.size(), this::recheck);
    return fill(page)
        .thenCompose(
            _ -> {
              boolean refill = page.isShort() && page.unconfirmedServers().isEmpty() && mayRefill();
              return refill ? searchDeeper() : completedFuture(result(asOf, answer, page));
            });
  }

  /** The first round asks each owner for few hits, so however long it took, a full one follows. */
  private boolean mayRefill() {
    long now = parts.loop().nowNanos();
    if (spareHits == SPARE_HITS) {
      refillUntilNanos = now + REFILL_TIMEOUT.toNanos();
    }
    return now - refillUntilNanos < 0;
  }

  private CompletableFuture<SearchResult> searchDeeper() {
    CompletableFuture<Void> ready = spareHits > plan.topN() * 4 ? pause() : completedFuture(null);
    spareHits = Math.min(MAX_SPARE_HITS, 2 * spareHits + plan.topN());
    return ready.thenCompose(_ -> run(parts.settled().having(index)));
  }

  private CompletableFuture<Void> fill(Page page) {
    List<Hit> hits = page.unconfirmed();
    if (hits.isEmpty()) {
      return completedFuture(null);
    }
    Duration timeout =
        page.unconfirmedServers().isEmpty() ? CONFIRM_TIMEOUT : CONFIRM_TIMEOUT.dividedBy(20);
    boolean whole =
        request.highlighter() != null
            || page.needsWholeListings()
            || request.source().equals(SourceFilter.ALL);
    return parts
        .documents()
        .read(
            index.id(),
            hits.stream().map(Hit::id).toList(),
            whole ? Excerpt.WHOLE : request.source(),
            timeout)
        .thenComposeAsync(
            reads -> {
              for (int i = 0; i < hits.size(); i++) {
                page.accept(hits.get(i), reads.get(i), whole);
              }
              return fill(page);
            },
            parts.loop());
  }

  private @Nullable Hit recheck(Listing listing) {
    return Recheck.hit(Schema.parse(index.definition()), plan, listing);
  }

  private SearchResult result(ClusterMap asOf, Answer answer, Page page) {
    var missing = new TreeSet<>(answer.missing());
    missing.addAll(page.unconfirmedServers());
    if (page.isShort() && page.unconfirmedServers().isEmpty()) {
      missing.addAll(page.shortOf());
    }
    List<Shown> shown =
        page.shown().stream()
            .map(
                each ->
                    new Shown(
                        Cursors.marked(plan, each.hit(), statisticsVersion),
                        each.listing(),
                        each.whole()))
            .toList();
    List<Hit> best =
        request.from() == 0 ? shown.stream().map(Shown::hit).toList() : answer.partial().hits();
    float maxScore = (float) best.stream().mapToDouble(Hit::score).max().orElse(Double.NaN);
    int servers = Math.max(asked(asOf).size(), missing.size());
    return new SearchResult(
        request, answer.partial(), shown, maxScore, servers, named(missing), false);
  }

  private CompletableFuture<Void> pause() {
    return parts.loop().after(RETRY_PAUSE);
  }
}
