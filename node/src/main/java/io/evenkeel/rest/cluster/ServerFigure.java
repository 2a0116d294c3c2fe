package io.evenkeel.rest.cluster;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.StoreFigures;
import io.evenkeel.vitals.Delay;
import io.evenkeel.vitals.Vitals;
import io.evenkeel.vitals.VitalsClient.Overview;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One number about each server, under the name that it has in the status and in the metrics. */
record ServerFigure(
    String name, String help, BiFunction<Overview, ServerInfo, @Nullable Number> read) {
  static final List<ServerFigure> ALL =
      List.of(
          seen("late_ms", "How long after the median server it answers", Delay::lateMillis),
          seen("overdue_per_s", "Frames that it took too long over", Delay::overduePerSecond),
          seen("covered_per_s", "Frames that neighbours answered for it", Delay::coveredPerSecond),
          own("searches_per_s", "Searches that it answered", Vitals::searchesPerSecond),
          own("covers_per_s", "Searches that it answered for neighbours", Vitals::coversPerSecond),
          own("cpu_us_per_search", "CPU for one cheap search", Vitals::cpuMicrosPerSearch),
          own("costly_cores", "CPU that goes to costly searches", Vitals::costlyCores),
          own("dropped_per_s", "Frames that it had no time for", Vitals::droppedFramesPerSecond),
          own("stalled_share", "The part of the time that it was stopped", Vitals::stalledShare),
          own("heap_used_bytes", "Heap in use", vitals -> vitals.resources().heapUsedBytes()),
          own("heap_max_bytes", "The heap's limit", vitals -> vitals.resources().heapMaxBytes()),
          own(
              "vector_bits",
              "The width of its vector instructions",
              vitals -> vitals.resources().hardware().vectorBits()),
          own(
              "huge_page_share",
              "The part of its memory in 2 MiB pages",
              vitals -> vitals.resources().hardware().hugePageShare()),
          store(
              "write_stall_seconds",
              "How long writes have waited for its record store's flushes and compactions",
              StoreFigures::stalledSeconds),
          store("blob_bytes", "Its files of listings", StoreFigures::blobBytes),
          store(
              "blob_garbage_bytes",
              "The part of those that is known to be replaced or deleted",
              StoreFigures::garbageBytes),
          disk("disk_free_bytes", "Room on its disk", DiskSpace::freeBytes),
          disk("disk_size_bytes", "Its disk's size", DiskSpace::sizeBytes));

  /** Null if the server has not said. */
  @Nullable Number of(Overview overview, ServerInfo server) {
    return read.apply(overview, server);
  }

  private static ServerFigure seen(String name, String help, Function<Delay, Number> figure) {
    return new ServerFigure(name, help, (all, server) -> figure.apply(all.delay(server.id())));
  }

  /** A server that cannot open its record store still tells of its disk. */
  private static ServerFigure disk(String name, String help, Function<DiskSpace, Number> figure) {
    ServerFigure working = own(name, help, vitals -> figure.apply(vitals.resources().disk()));
    return new ServerFigure(
        name,
        help,
        (all, server) ->
            all.waiting().stream()
                .filter(report -> report.server().equals(server.name()))
                .map(report -> figure.apply(report.space()))
                .findAny()
                .orElse(working.of(all, server)));
  }

  private static ServerFigure store(
      String name, String help, Function<StoreFigures, Number> figure) {
    return own(name, help, vitals -> vitals.store() == null ? null : figure.apply(vitals.store()));
  }

  private static ServerFigure own(
      String name, String help, Function<Vitals, @Nullable Number> figure) {
    return new ServerFigure(
        name,
        help,
        (all, server) ->
            all.vitals().containsKey(server.id())
                ? figure.apply(all.vitals().get(server.id()))
                : null);
  }
}
