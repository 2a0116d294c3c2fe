package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** A router's statistics, for each edition that is searched or being built. Thread-safe. */
public final class StatisticsClients {
  private final Map<Edition, StatisticsClient> byEdition = new ConcurrentHashMap<>();
  private final Function<Edition, StatisticsClient> start;
  private final MapSource maps;
  private final KeptNotes notes;
  private final OtherRouters others;

  /** A new version is unpacked on the executor, which takes too long for the loop. */
  public StatisticsClients(
      Loop loop, Calls calls, MapSource maps, Supplier<Set<Address>> routers, Executor unpacking) {
    others = new OtherRouters(calls, routers);
    this.maps = maps;
    var keepers = new Keepers(maps);
    notes = new KeptNotes(loop, calls, keepers);
    start = id -> new StatisticsClient(id, loop, calls, maps, keepers, others::running, unpacking);
    maps.subscribe(
        loop,
        map -> {
          byEdition.keySet().removeIf(each -> each.hasEnded(map));
          Edition.all(map).forEach(this::of);
        });
    new Announcements.Watcher(loop, calls, keepers, this::announced).start();
    calls.serve(OtherRouters.CatchUp.class, loop, this::catchUp);
    calls.serve(Fetch.class, loop, fetch -> completedFuture(lend(fetch)));
    calls.serve(
        Downloads.AskPart.class,
        loop,
        ask -> completedFuture(ask.in(held(ask.edition()).stream())));
  }

  /** For a router that has started while the servers have only partial counts. */
  private Fetch.Found lend(Fetch fetch) {
    return fetch instanceof Fetch.Newest(Edition edition, int version, _)
        ? Fetch.Found.unless(version, held(edition).orElse(null))
        : Fetch.Found.NONE;
  }

  private Optional<Published> held(Edition edition) {
    return Optional.ofNullable(byEdition.get(edition))
        .map(client -> client.newest().published())
        .filter(published -> published.version() != 0);
  }

  private CompletableFuture<Boolean> catchUp(OtherRouters.CatchUp request) {
    return Futures.all(
            request.versions().entrySet().stream()
                .filter(each -> byEdition.containsKey(each.getKey()))
                .map(each -> of(each.getKey()).catchUp(each.getValue()))
                .toList())
        .thenApply(_ -> true);
  }

  private void announced(Edition edition, int version) {
    StatisticsClient client = byEdition.get(edition);
    if (client != null) {
      client.announced(version);
    }
  }

  public StatisticsClient of(Edition edition) {
    return byEdition.computeIfAbsent(edition, start);
  }

  public KeptNotes notes() {
    return notes;
  }

  /** As {@link StatisticsClient#refresh}, for every index and at every router. */
  public CompletableFuture<?> refresh() {
    List<Edition> editions = maps.current().indexes().stream().map(Edition::searched).toList();
    return Futures.all(editions.stream().map(each -> of(each).refresh()).toList())
        .thenCompose(
            _ -> {
              var versions = new LinkedHashMap<Edition, Integer>();
              editions.forEach(each -> versions.put(each, of(each).newest().version()));
              return others.tell(versions);
            });
  }
}
