package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A router's copy of one index's statistics. When no keeper can be reached, it keeps what it has.
 */
public final class StatisticsClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration EAGER_PERIOD = Duration.ofMillis(100);
  private static final Duration SECOND_LOOK = Duration.ofMillis(500);

  /** Long enough to outwait a frozen root, and ask the next. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(10);

  /** A partial version keeps its number if a whole count bears it out. */
  private static final Duration LONGEST_DECLINED = Duration.ofSeconds(10);

  private static final int VERSIONS_KEPT = 4;
  private static final int MOST_LENDERS = 3;
  private static final int MOST_SERVERS_WITHOUT_MIRRORS = 64;
  private static final int MIRRORS = 4;

  /** Close ids tend to share a machine. */
  private static final int MIRRORS_APART = 4;

  private final Edition edition;
  private final Loop loop;
  private final Calls calls;
  private final Downloads downloads;
  private final MapSource maps;
  private final Keepers keepers;
  private final Supplier<List<Address>> otherRouters;
  private final Executor unpacking;
  private final Cache<Integer, Statistics> seen =
      Caffeine.newBuilder().maximumSize(VERSIONS_KEPT).build();
  private volatile Statistics newest = Statistics.NONE;
  private CompletableFuture<Void> sharedRefresh = completedFuture(null);
  private CompletableFuture<Void> lastFetch = completedFuture(null);
  private int announced;
  private int declined;
  private long declinedNanos;
  private long fetchesBegun;
  private long newestFetch;

  /** The routers that were asked for fuller counts than the first here, unless one was silent. */
  private volatile List<Address> lenders = List.of();

  StatisticsClient(
      Edition edition,
      Loop loop,
      Calls calls,
      MapSource maps,
      Keepers keepers,
      Supplier<List<Address>> otherRouters,
      Executor unpacking) {
    this.edition = edition;
    this.maps = maps;
    this.keepers = keepers;
    this.otherRouters = otherRouters;
    this.unpacking = unpacking;
    this.calls = calls;
    downloads = new Downloads(edition, calls);
    this.loop = loop;
    fetch();
  }

  /** The newest statistics, which know nothing if none have arrived. */
  public Statistics newest() {
    return newest;
  }

  /**
   * The newest statistics, once there are any. Without them every word would weigh the same, so
   * this fails with a 503 if no root gives some in time.
   */
  public CompletableFuture<Statistics> first() {
    return first(loop.nowNanos() + FIRST_TIMEOUT.toNanos());
  }

  private CompletableFuture<Statistics> first(long untilNanos) {
    Statistics found = newest;
    if (found.version() != 0) {
      return completedFuture(found);
    }
    if (loop.nowNanos() - untilNanos >= 0 || edition.hasEnded(maps.current())) {
      return CompletableFuture.failedFuture(
          ApiException.unanswered("no server has given the term statistics that scores need"));
    }
    return sharedRefresh().thenComposeAsync(_ -> first(untilNanos), unpacking);
  }

  /** Waiting searches share one request, with a pause after one that brought nothing. */
  private synchronized CompletableFuture<Void> sharedRefresh() {
    if (sharedRefresh.isDone()) {
      Statistics before = newest;
      sharedRefresh =
          refresh()
              .thenCompose(
                  _ -> newest.equals(before) ? loop.after(EAGER_PERIOD) : completedFuture(null));
    }
    return sharedRefresh;
  }

  /** That version, or nothing if no keeper has it. Fails with a 503 if one did not say. */
  public CompletableFuture<Optional<Statistics>> pinned(int version) {
    Statistics current = newest;
    Statistics held = version == current.version() ? current : seen.getIfPresent(version);
    return held != null
        ? completedFuture(Optional.of(held))
        : askInTurn(keepers.now(), new Fetch.Earlier(edition, version), true);
  }

  private CompletableFuture<Optional<Statistics>> askInTurn(
      List<ServerInfo> left, Fetch.Earlier request, boolean allAnswered) {
    if (left.isEmpty()) {
      return allAnswered
          ? completedFuture(Optional.empty())
          : CompletableFuture.failedFuture(
              ApiException.unanswered(
                  "no server has given the term statistics of the page before"));
    }
    return downloads
        .call(left.getFirst().address(), request, TIMEOUT)
        .exceptionally(_ -> null)
        .thenComposeAsync(
            found -> {
              Published published = found == null ? null : found.published();
              return published != null
                  ? completedFuture(Optional.of(unpack(published)))
                  : askInTurn(left.subList(1, left.size()), request, allAnswered && found != null);
            },
            unpacking);
  }

  /**
   * Has the terms recounted if the index has changed enough, and adopts the result. Never fails.
   */
  public CompletableFuture<Void> refresh() {
    return unpacked(askRoot(new Fetch.Newest(edition, newest.version(), true)))
        .thenAccept(found -> found.ifPresent(this::adoptRecount));
  }

  /** It is taken to be as new as its arrival. If a newer one came first, that is fetched again. */
  private synchronized void adoptRecount(Statistics statistics) {
    adopt(statistics, nextTicket());
    loop.schedule(SECOND_LOOK, this::fetchIfBehind);
  }

  /** Notes a keeper's newest version, and fetches it if this router has another. */
  synchronized void announced(int version) {
    boolean isNews = version != announced;
    announced = version;
    boolean isDeclined =
        version == declined && loop.nowNanos() - declinedNanos < LONGEST_DECLINED.toNanos();
    if (version != newest.version() && !isDeclined && (isNews || lastFetch.isDone())) {
      fetch();
    } else if (newest.isPartial() && lenders.isEmpty() && lastFetch.isDone()) {
      // It may have started before it knew of the other routers, or could reach them.
      long begun = nextTicket();
      lastFetch = fullest(newest).thenAccept(statistics -> adopt(statistics, begun));
    }
  }

  /** Completes once it has the version that another router has, or a newer one. Never fails. */
  synchronized CompletableFuture<Void> catchUp(int version) {
    if (version == 0 || version == newest.version()) {
      return completedFuture(null);
    }
    declined = 0;
    announced(version);
    return lastFetch;
  }

  private synchronized void fetchIfBehind() {
    announced(announced);
  }

  private synchronized void fetch() {
    long begun = nextTicket(); // Its result may be overtaken on the way.
    lastFetch =
        unpacked(askUnless(newest.version()))
            .thenAccept(found -> found.ifPresent(statistics -> adopt(statistics, begun)));
  }

  private CompletableFuture<Fetch.Found> askUnless(int held) {
    Address mirror = mirror();
    var direct = new Fetch.Newest(edition, held, false);
    return mirror == null
        ? askRoot(direct)
        : downloads
            .call(mirror, new Fetch.Poll(edition, held), TIMEOUT)
            .exceptionallyCompose(_ -> askRoot(direct));
  }

  /** In a large cluster, one of a few servers that follow the root. */
  private @Nullable Address mirror() {
    ClusterMap map = maps.current();
    if (map.servers().size() <= MOST_SERVERS_WITHOUT_MIRRORS) {
      return null;
    }
    int turn = Math.floorMod(calls.self().host().hashCode() + calls.self().port(), MIRRORS);
    return map.servers().stream()
        .filter(ServerInfo::live)
        .skip((1L + turn) * MIRRORS_APART)
        .map(ServerInfo::address)
        .findFirst()
        .orElse(null);
  }

  private synchronized long nextTicket() {
    return ++fetchesBegun;
  }

  private synchronized void adopt(Statistics statistics, long ticket) {
    if (statistics.fallShortOf(newest)) {
      declined = statistics.version(); // Its root has lost the counts, and most servers are away.
      declinedNanos = loop.nowNanos();
    } else if (ticket > newestFetch) {
      newestFetch = ticket;
      newest = statistics;
    }
  }

  private CompletableFuture<Fetch.Found> askRoot(Fetch.Newest request) {
    return askFirstToAnswer(keepers.now(), request);
  }

  /** Only the root is asked to count. The others give what they have from it. */
  private CompletableFuture<Fetch.Found> askFirstToAnswer(
      List<ServerInfo> left, Fetch.Newest request) {
    return left.isEmpty()
        ? completedFuture(Fetch.Found.NONE)
        : downloads
            .call(left.getFirst().address(), request, TIMEOUT)
            .exceptionallyCompose(
                _ ->
                    askFirstToAnswer(
                        left.subList(1, left.size()),
                        new Fetch.Newest(edition, request.held(), false)));
  }

  private CompletableFuture<Optional<Statistics>> unpacked(CompletableFuture<Fetch.Found> reply) {
    return reply
        .thenApplyAsync(
            found -> Optional.ofNullable(found.published()).map(this::unpack), unpacking)
        .thenCompose(
            found ->
                found.filter(each -> each.isPartial() && newest.version() == 0).isPresent()
                    ? fullest(found.orElseThrow()).thenApply(Optional::of)
                    : completedFuture(found))
        .exceptionally(_ -> Optional.empty());
  }

  /**
   * Those partial counts, or fuller ones that another router has from before the servers went away.
   * Never fails.
   */
  private CompletableFuture<Statistics> fullest(Statistics partial) {
    List<Address> asked = otherRouters.get().stream().limit(MOST_LENDERS).toList();
    lenders = asked;
    CompletableFuture<Statistics> best = completedFuture(partial);
    for (Address router : asked) {
      best =
          best.thenCompose(
              held -> held.equals(partial) ? borrow(router, partial) : completedFuture(held));
    }
    return best;
  }

  private CompletableFuture<Statistics> borrow(Address router, Statistics partial) {
    return downloads
        .call(router, new Fetch.Newest(edition, partial.version(), false), OtherRouters.TIMEOUT)
        .thenApplyAsync(
            found ->
                Optional.ofNullable(found.published())
                    .map(this::unpack)
                    .filter(partial::fallShortOf)
                    .orElse(partial),
            unpacking)
        .exceptionally(
            _ -> {
              lenders = List.of();
              return partial;
            });
  }

  private Statistics unpack(Published published) {
    var statistics = new Statistics(published);
    seen.put(statistics.version(), statistics);
    return statistics;
  }
}
