package io.evenkeel.vitals;

import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.vitals.Logbook.Contents;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the cluster's vitals from any router. It never fails. Thread-safe. */
public final class VitalsClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * The maps are by server id. A server that did not answer has no vitals, and {@code waiting} has
   * those of them that cannot open their record stores.
   */
  public record Overview(
      Map<Integer, Vitals> vitals,
      Map<Integer, Delay> delays,
      List<Sample> history,
      List<DiskReport> waiting) {
    public Delay delay(int server) {
      return delays.getOrDefault(server, Delay.NONE);
    }
  }

  private final Calls calls;
  private final SharedWork shared;
  private final MapSource maps;
  private final SharedCall<Overview> overviews = new SharedCall<>(this::gather);

  public VitalsClient(Calls calls, SharedWork shared, MapSource maps) {
    this.calls = calls;
    this.shared = shared;
    this.maps = maps;
  }

  public CompletableFuture<Overview> overview() {
    return overviews.get();
  }

  /** The slowest searches of the last ten minutes, slowest first. */
  public CompletableFuture<List<SlowSearch>> slowSearches() {
    return logbook().thenApply(Contents::slow);
  }

  private CompletableFuture<Overview> gather() {
    CompletableFuture<Contents> logbooks = logbook();
    return shared
        .ask(new VitalsMeter.Ask(), TIMEOUT)
        .thenApply(VitalsMeter.Answer::in)
        .thenCompose(
            servers ->
                DiskReport.ofWaiting(
                        calls, maps.current(), each -> !servers.vitals().containsKey(each.id()))
                    .thenCombine(
                        logbooks,
                        (waiting, logbook) ->
                            new Overview(
                                servers.vitals(), logbook.delays(), logbook.history(), waiting)));
  }

  /** Of the keepers' logbooks, the one with the fewest gaps. */
  private CompletableFuture<Contents> logbook() {
    List<CompletableFuture<Contents>> all =
        Logbook.keepers(maps.current()).stream()
            .map(keeper -> calls.call(keeper, new Logbook.Read(), TIMEOUT))
            .map(reply -> reply.exceptionally(_ -> Contents.EMPTY))
            .toList();
    return Futures.all(all)
        .thenApply(
            books ->
                books.stream()
                    .max(
                        Comparator.<Contents>comparingInt(book -> book.history().size())
                            .thenComparingInt(book -> book.slow().size()))
                    .orElse(Contents.EMPTY));
  }
}
