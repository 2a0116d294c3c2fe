package io.evenkeel.coordinator;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Recovers the newest map from the servers, when the coordinators may have lost it. A server that
 * does not answer in time offers its map later, and takes no other until that has been merged.
 */
final class Salvage {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  private record Found(Address address, long version) {}

  private Salvage() {}

  /** Of the servers that answer, the one with the newest map, unless that is no newer than this. */
  static CompletableFuture<Optional<Address>> newest(ClusterMap known, Bypass calls) {
    List<CompletableFuture<Found>> probes =
        known.servers().stream()
            .filter(server -> server.state() != ServerInfo.State.GONE)
            .map(ServerInfo::address)
            .map(
                address ->
                    calls
                        .call(address, new Probe(), PROBE_TIMEOUT)
                        .handle((r, _) -> new Found(address, r == null ? 0 : r.mapVersion())))
            .toList();
    return Futures.all(probes)
        .thenApply(
            all ->
                all.stream()
                    .filter(found -> found.version() > known.version())
                    .max(Comparator.comparingLong(Found::version))
                    .map(Found::address));
  }

  static CompletableFuture<ClusterMap> from(Address server, Bypass calls) {
    return calls.call(server, new Probe.Fetch(), FETCH_TIMEOUT);
  }
}
