package io.evenkeel.search;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Hold;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Scope;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Platform;
import io.evenkeel.statistics.Statistics;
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
 * One search, from its plan to its listings. A <em>round</em> fans out, and then fetches the
 * versions that were found. One is nearly always enough. Another follows if:
 *
 * <ul>
 *   <li>the servers no longer had the map that it named;
 *   <li>asking each owner for few hits left the page short;
 *   <li>the groups of a page with {@link InnerHits} changed under it. The next round is on a {@link
 *       HeldView};
 *   <li>a version was replaced, and is no longer kept. The member that says so has first seen to it
 *       that no search finds that version again;
 *   <li>aggregations have counted a hit that cannot be fetched. Its owner is then left out.
 * </ul>
 *
 * <p>The request's premises are searched in the same frame as its plan, and so in the same view. If
 * one does not hold, it fails with {@link HeldView.Needed}.
 *
 * <p>It passes from thread to thread, and is on one at a time.
 */
final class RunningSearch {
  /** After so many rounds, servers are named where another round might have done without that. */
  private static final int HOPEFUL_ROUNDS = 4;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FETCH_PATIENCE = Duration.ofSeconds(4);

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final SearchRequest request;
  private final @Nullable Collapse collapse;
  private final @Nullable InnerHits innerHits;
  private final Cursors.Mark mark;
  private final Scope scope;
  private final Executor worker;
  private final @Nullable Duration timeout;
  private final CompletableFuture<SearchResult> result = new CompletableFuture<>();

  /** The owners that are named, and no longer asked. */
  private final Set<Integer> omitted = new TreeSet<>();

  private @Nullable HeldView view;
  private @Nullable Statistics statistics;
  private long startNanos;
  private long deadlineNanos;
  private int rounds;
  private long paidBytes;

  /** The worker does what takes too long for a shared thread. */
  RunningSearch(
      SearchService.Parts parts,
      IndexInfo index,
      SearchRequest request,
      Cursors.Mark mark,
      @Nullable Set<Integer> onlyServers,
      Executor worker) {
    this.parts = parts;
    this.index = index;
    this.request = request;
    this.mark = mark;
    this.worker = worker;
    // Steps can use the time up with no server at fault, so they end as at a client's timeout.
    boolean isStep = request.awaitsPreliminary() || !request.premises().isEmpty();
    timeout = request.timeout() == null && isStep ? FanOut.LONGEST_WAIT : request.timeout();
    scope = onlyServers == null ? Scope.ALL : Scope.of(onlyServers);
    Extras extras = request.extras();
    collapse = extras == null ? null : extras.collapse();
    innerHits =
        collapse == null || collapse.innerHits().isEmpty()
            ? null
            : new InnerHits(request, collapse);
  }

  /** Searches. All rounds share one deadline, which counts from that start. */
  CompletableFuture<SearchResult> start(
      long startNanos, @Nullable HeldView held, @Nullable Statistics used) {
    this.startNanos = startNanos;
    statistics = used;
    view = held;
    if (held != null) {
      omitted.addAll(held.omitted());
    }
    ClusterMap asOf = held == null ? parts.settled().having(index) : held.asOf();

    deadlineNanos = startNanos + requireNonNullElse(timeout, FanOut.LONGEST_WAIT).toNanos();
    if (timeout != null) {
      Loop.Timer timer =
          parts.loop().schedule(atMost(timeout), () -> result.complete(timedOut(asOf)));
      result.whenComplete((_, _) -> timer.cancel());
    }
    if (!hasTimedOut()) {
      Futures.relay(Futures.attempt(() -> round(asOf)), result);
    }
    return result;
  }

  /** With no timeout of its own there is no timer, since each wait ends at the deadline. */
  private CompletableFuture<SearchResult> timeOut(ClusterMap asOf) {
    return CompletableFuture.supplyAsync(() -> timedOut(asOf), parts.loop());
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

  /** That long, or until the deadline if that is sooner. */
  private Duration atMost(Duration wait) {
    return Duration.ofNanos(Math.min(wait.toNanos(), leftNanos()));
  }

  private long leftNanos() {
    return deadlineNanos - parts.loop().nowNanos();
  }

  /** Once it has, nothing more is asked of any server, and the timer gives the result. */
  private boolean hasTimedOut() {
    return timeout != null && leftNanos() <= 0;
  }

  private boolean isHopeful() {
    return rounds < HOPEFUL_ROUNDS && leftNanos() > 0;
  }

  /** Tries again on a newer view, which is held if the last was or if that is asked for. */
  private CompletableFuture<SearchResult> again(boolean held) {
    if (hasTimedOut()) {
      return result;
    }
    view = held || view != null ? newView() : null;
    return round(view == null ? parts.settled().having(index) : view.asOf());
  }

  private HeldView newView() {
    return new HeldView(
        Platform.random().nextLong(),
        parts.settled().having(index),
        Set.copyOf(omitted),
        statistics);
  }

  private CompletableFuture<SearchResult> round(ClusterMap asOf) {
    if (!SettledMap.has(asOf, index)) {
      throw asOf.index(index.id()) == null
          ? ApiException.noSuchIndex(index.name())
          : ApiException.blocked("the index has just been redefined");
    } else if (!asOf.laidOut()) {
      throw ApiException.blocked("the cluster is waiting for its first servers");
    } else if (rounds++ == HeldView.MOST_TRIES) {
      throw HeldView.neverSteady();
    }
    InnerHits inner = innerHits;
    CompletableFuture<List<Answer>> found =
        inner == null
            ? withPremises(request.plan().withTopN(neededHits()), asOf)
            : fanOut(List.of(job(inner.scout())), asOf, false)
                .thenCompose(scout -> withPremises(inner.expansion(scout.getFirst()), asOf));
    return found.thenCompose(answers -> answered(asOf, answers));
  }

  /** A collapsed page comes from an aggregation. */
  private int neededHits() {
    return request.size() == 0 || collapse != null ? 0 : request.plan().topN();
  }

  /** The plan's answer, and then one for each premise. */
  private CompletableFuture<List<Answer>> withPremises(Plan plan, ClusterMap asOf) {
    List<Job> jobs = new ArrayList<>(1 + request.premises().size());
    jobs.add(job(plan));
    request.premises().forEach(premise -> jobs.add(job(premise.plan())));
    return fanOut(jobs, asOf, !request.awaitsPreliminary());
  }

  /** A held view is gone after its last frame, so that must not fall short. */
  private Job job(Plan marked) {
    Plan plan = Cursors.unmarked(marked);
    return rounds == 1 && view == null && plan.topN() > 0
        ? Job.sparing(plan, plan.topN(), asked(parts.fanOut().lastOwners()))
        : Job.inFull(plan);
  }

  private CompletableFuture<List<Answer>> fanOut(List<Job> jobs, ClusterMap asOf, boolean last) {
    Scope asked = view == null ? scope : scope.with(new Hold(view.holdId(), last));
    long untilNanos = parts.loop().nowNanos() + atMost(FanOut.LONGEST_WAIT).toNanos();
    return parts
        .fanOut()
        .search(jobs, index.id(), asOf, asked.without(omitted), untilNanos, this::payForAnswer);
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

  private CompletableFuture<SearchResult> answered(ClusterMap asOf, List<Answer> answers) {
    Answer answer = answers.getFirst();
    ClusterMap newest = parts.maps().current();
    long redefinedBy = answer.coverage().redefinedBy();
    if (hasTimedOut()) {
      return result;
    } else if (leftNanos() <= 0 && !answer.coverage().missing().isEmpty()) {
      return timeOut(asOf);
    } else if (redefinedBy > newest.version()) {
      return catchUp(redefinedBy).thenComposeAsync(_ -> answered(asOf, answers), parts.loop());
    }
    // Owners that are missing for any other reason would be missing again, at twice the cost.
    boolean outdated =
        !answer.coverage().missing().isEmpty()
            && newest.version() > asOf.version()
            && (answer.coverage().outdated() || !SettledMap.has(newest, index));
    if (outdated
        ? rounds < HeldView.MOST_TRIES && leftNanos() > 0
        : anyIsShort(answers) && isHopeful()) {
      return round(outdated ? newest : asOf);
    }
    checkPremises(answers);
    Found found = read(answer);
    if (found == null) {
      return again(true);
    }
    // Once one fetch has waited in vain, no other waits as long.
    Duration patience = omitted.isEmpty() ? FETCH_PATIENCE : FETCH_PATIENCE.dividedBy(20);
    var fetch = new VersionFetch(parts, index.id(), patience, deadlineNanos);
    return fetch.run(request, found, worker).thenCompose(_ -> fetched(asOf, answer, found, fetch));
  }

  private void checkPremises(List<Answer> answers) {
    for (int i = 1; i < answers.size(); i++) {
      if (!request.premises().get(i - 1).holds().test(answers.get(i).partial())) {
        throw new HeldView.Needed(newView());
      }
    }
  }

  private boolean anyIsShort(List<Answer> answers) {
    for (int i = 1; i < answers.size(); i++) {
      if (isShort(answers.get(i), request.premises().get(i - 1).plan().topN())) {
        return true;
      }
    }
    return isShort(answers.getFirst(), neededHits());
  }

  private static boolean isShort(Answer answer, int needed) {
    int hits = answer.partial().hits().size();
    return answer.more() && hits > 0 && hits < needed;
  }

  private @Nullable Found read(Answer answer) {
    if (innerHits != null) {
      return innerHits.read(answer);
    }
    return collapse == null
        ? Found.plain(request, answer.partial())
        : Found.collapsed(request, collapse, answer.partial());
  }

  private CompletableFuture<SearchResult> fetched(
      ClusterMap asOf, Answer answer, Found found, VersionFetch fetch) {
    if (!fetch.lacking.isEmpty()) {
      if (leftNanos() <= 0) {
        return timeOut(asOf);
      } else if (!fetch.unanswered && isHopeful()) {
        return again(false);
      } else if (!request.plan().aggs().isEmpty()) {
        omitted.addAll(fetch.lacking);
        return again(false);
      }
    }
    parts.fanOut().searched(answer, parts.loop().nowNanos() - startNanos, fetch.pageNanos);
    return completedFuture(result(answer, found, fetch));
  }

  private SearchResult result(Answer answer, Found found, VersionFetch fetch) {
    var missing = new TreeSet<>(answer.coverage().missing());
    missing.addAll(omitted);
    missing.addAll(fetch.lacking);
    Partial merged = found.merged();
    if (isShort(answer, neededHits())) {
      missing.add(merged.hits().getLast().server());
    }
    Plan plan = request.plan();
    int dropped = found.page().size() - fetch.page.size();
    return new SearchResult(
        request,
        new Partial(merged.total() - dropped, merged.hits(), merged.aggs()),
        collapse == null && Cursors.hasScores(plan)
            ? fetch.page.stream().map(each -> each.marked(plan, mark)).toList()
            : fetch.page,
        found.maxScore(),
        Math.max(asked(answer.owners() + omitted.size()), missing.size()),
        named(missing),
        false,
        answer.coverage().slowest(),
        fetch.inner);
  }
}
