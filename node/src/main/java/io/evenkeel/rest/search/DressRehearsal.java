package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.HttpSecurity;
import io.evenkeel.http.HttpWarmUp;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.RecentSearches;
import io.evenkeel.query.SearchParser;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.Futures;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import io.evenkeel.vitals.SlowLog;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once in a router's life, sends made-up searches through the whole cluster, so that Java has
 * compiled every step of a search, here and on the servers, before clients come. Until then a
 * search costs five times as much, and half of the cluster's usual load would drown it.
 *
 * <p>It waits until an index is large, and gives way to clients, whose searches do the same job. A
 * small index gets a brief one meanwhile, since the very first searches load so much code that they
 * take seconds. A router that finds an index when it starts is not green until it is over.
 */
public final class DressRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(DressRehearsal.class);

  /** How far it has gone, or is to go, in rising order. */
  private enum Extent {
    NONE(0, 0, Duration.ZERO),
    BRIEF(500, 500, Duration.ofSeconds(5)),
    FULL(20_000, 30_000, Duration.ofSeconds(20));

    final int listingsPerServer;
    final int searches;
    final Duration longest;

    Extent(int listingsPerServer, int searches, Duration longest) {
      this.listingsPerServer = listingsPerServer;
      this.searches = searches;
      this.longest = longest;
    }

    static Extent of(long listings, long servers) {
      long each = listings / Math.max(1, servers);
      return each >= FULL.listingsPerServer ? FULL : each >= BRIEF.listingsPerServer ? BRIEF : NONE;
    }
  }

  private static final int SAMPLED_LISTINGS = 100;
  private static final Duration LONGEST = Extent.FULL.longest;
  private static final int DISTINCT_SEARCHES = 4_000;

  /** More searches than this within a pause are clients' load, and not just a look. */
  private static final int FEW_SEARCHES = 200;

  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final Duration RETRY = Duration.ofMillis(250);

  private final Searcher searcher;
  private final Coordination coordination;
  private final Traffic clients;
  private final @Nullable HttpSecurity security;
  private Extent done = Extent.NONE;

  /** {@code clients} counts the real searches. */
  public DressRehearsal(Searcher searcher, Traffic clients, @Nullable HttpSecurity security) {
    this.searcher = searcher;
    this.clients = clients;
    this.security = security;
    coordination = searcher.coordination();
  }

  public void start() {
    coordination.checkups().warmingUp(true);
    Thread.ofPlatform().name("rehearsal").daemon().start(this::run);
  }

  private void run() {
    try {
      for (long before = clients.total(); rehearse(before) != Extent.FULL; ) {
        coordination.checkups().warmingUp(false);
        long listings;
        do {
          before = clients.total();
          listings = mostListings();
          Thread.sleep(PAUSE);
          if (hasClients(before)) {
            return;
          }
        } while (!isDue(listings));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      LOG.warn("The rehearsal of searches failed", e);
    } finally {
      coordination.checkups().warmingUp(false);
    }
  }

  /** A search would tell for sure, but makes a load dearer for as long as searches go on. */
  private long mostListings() {
    return coordination.map().indexes().stream()
        .mapToLong(searcher.service()::roughSize)
        .max()
        .orElse(0);
  }

  /** An index that is still growing may soon be large, so a brief one waits. */
  private boolean isDue(long listingsBefore) {
    ClusterMap map = coordination.map();
    long serving =
        map.groups().stream().flatMap(group -> map.serving(group).stream()).distinct().count();
    long listings = mostListings();
    Extent due = Extent.of(listings, serving);
    return due == Extent.FULL || (due.compareTo(done) > 0 && listings == listingsBefore);
  }

  /** Rehearses on the largest index that it finds in time, if that takes it further. */
  private Extent rehearse(long clientsBefore) throws IOException, InterruptedException {
    while (!coordination.map().laidOut()) {
      Thread.sleep(RETRY);
    }
    long deadlineNanos = System.nanoTime() + LONGEST.toNanos();
    BooleanSupplier wanted =
        () -> System.nanoTime() - deadlineNanos < 0 && !hasClients(clientsBefore);
    OpenIndex largest = null;
    Extent extent = done;
    for (IndexInfo info : coordination.map().indexes()) {
      var index = new OpenIndex(info, Schema.parse(info.definition()));
      SearchResult size = searchWhole(index, "{\"size\":0,\"track_total_hits\":true}", wanted);
      Extent its = size == null ? Extent.NONE : Extent.of(size.merged().total(), size.servers());
      if (its.compareTo(extent) > 0) {
        largest = index;
        extent = its;
      }
      if (extent == Extent.FULL) {
        break;
      }
    }
    if (largest != null) {
      int hits = Math.min(SAMPLED_LISTINGS, largest.schema().resultWindow());
      SearchResult sample = searchWhole(largest, "{\"size\":" + hits + "}", wanted);
      if (sample != null && !sample.page().isEmpty()) {
        rehearse(largest, sample, extent, clientsBefore);
        done = extent;
      }
    }
    return done;
  }

  /** Until then the servers need their cores to open their indexes. */
  private boolean takesWrites() {
    return Health.of(coordination.map(), 0).unwritableGroups() == 0;
  }

  private boolean hasClients(long clientsBefore) {
    return clients.total() - clientsBefore > FEW_SEARCHES;
  }

  /** Tries until every server is answered for, while that is wanted and the index is unchanged. */
  private @Nullable SearchResult searchWhole(OpenIndex index, String body, BooleanSupplier wanted)
      throws InterruptedException {
    while (wanted.getAsBoolean() && searcher.indexes().isCurrent(index)) {
      SearchResult result =
          Futures.attempt(
                  () ->
                      searcher.search(
                          index,
                          0,
                          null,
                          null,
                          parser -> parser.search(body.getBytes(UTF_8), Map.of()),
                          searcher.service().nowNanos(),
                          Runnable::run))
              .exceptionally(_ -> null)
              .join();
      if (result != null && result.missing().isEmpty() && takesWrites()) {
        return result;
      }
      Thread.sleep(RETRY);
    }
    return null;
  }

  private void rehearse(OpenIndex index, SearchResult sample, Extent extent, long clientsBefore)
      throws IOException {
    Map<String, JsonNode> listings = new LinkedHashMap<>();
    for (SearchResult.Shown shown : sample.page()) {
      Listing listing = shown.listing();
      listings.put(listing.id(), StrictJson.MAPPER.readTree(requireNonNull(listing.source())));
    }
    var likely = new LikelySearches(index.schema(), listings);
    List<String> bodies =
        Stream.generate(likely::next).limit(Math.min(DISTINCT_SEARCHES, extent.searches)).toList();
    var unheard = new SlowLog(LONGEST.multipliedBy(2));
    var log = new SearchLog("", new Traffic("rehearsal"), unheard, coordination, searcher.clock());
    String secret = "/" + UUID.randomUUID() + "/";
    var endpoints =
        new SearchEndpoints(
            searcher, log, new RecentSearches(), _ -> CompletableFuture.completedFuture(List.of()));
    Route route =
        Route.of(
                "rehearsal",
                Role.READ,
                request -> searcher.service().rehearse(() -> endpoints.search(request)))
            .on("POST", secret + "{index}")
            .body(SearchParser.MAX_BODY_BYTES);
    var script =
        new HttpWarmUp.Script(
            route,
            secret + URLEncoder.encode(index.name(), UTF_8),
            extent.searches,
            number -> bodies.get(number % bodies.size()),
            () -> hasClients(clientsBefore));
    LOG.info(
        "Rehearsed {} searches of {}",
        HttpWarmUp.run(security, script, extent.longest),
        index.name());
  }
}
