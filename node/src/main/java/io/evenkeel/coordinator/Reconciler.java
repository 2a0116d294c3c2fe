package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a leader does about a node that knows a map which its own may not cover. It merges one of
 * the same history. Of a fork it takes nothing, and names the server for the operator.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final Duration NAME_TIMEOUT = Duration.ofSeconds(2);

  private static final CompletableFuture<CoordinatorCalls.Reply> NOTHING_DONE =
      completedFuture(new CoordinatorCalls.Done(List.of()));

  /** A forked server's map is fetched again this often, for as long as it is heard from. */
  private static final long RECHECK_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long FORGET_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * A server that has a fork.
   *
   * @param listedAs its number in the leader's map at the time, or -1 if it was gone or unknown
   */
  private record Forked(ServerInfo server, int listedAs, long foundNanos) {}

  private final Supplier<ClusterMap> map;
  private final CommandBatcher batcher;
  private final Loop loop;
  private final Bypass calls;
  private final Map<Address, Forked> forked = new HashMap<>();
  private boolean salvaging;
  private boolean weighingOffer;

  Reconciler(Supplier<ClusterMap> map, CommandBatcher batcher, Loop loop, Bypass calls) {
    this.map = map;
    this.batcher = batcher;
    this.loop = loop;
    this.calls = calls;
  }

  /** Whether it is getting ahead of a version that some node has. */
  boolean isSalvaging() {
    return salvaging;
  }

  /** Whether every coordinator's store was lost, and no server has offered its map yet. */
  boolean awaitsMap() {
    return map.get().lineage().equals(Lineage.LOST);
  }

  /** The servers that were lately found to have a fork, each as that fork lists it. */
  List<ServerInfo> forkedServers() {
    return forked.values().stream()
        .filter(this::stands)
        .map(Forked::server)
        .sorted(Comparator.comparing(ServerInfo::name))
        .toList();
  }

  private boolean isKnownToBeForked(Address node) {
    Forked known = forked.get(node);
    return known != null && stands(known);
  }

  private boolean stands(Forked finding) {
    return loop.nowNanos() - finding.foundNanos < FORGET_NANOS
        && finding.listedAs == numberOf(finding.server.name());
  }

  private int numberOf(String name) {
    ServerInfo server = map.get().serverNamed(name);
    return server == null || server.state() == ServerInfo.State.GONE ? -1 : server.id();
  }

  /** Merges the newest map that any server has, and in any case skips ahead. */
  void salvage() {
    long version = map.get().version();
    salvage(
        Salvage.newest(map.get(), calls)
            .thenComposeAsync(
                newest ->
                    newest
                        .map(this::examine)
                        .orElseGet(() -> completedFuture(Optional.of(map.get()))),
                loop)
            .thenComposeAsync(
                found -> found.map(this::merge).orElseGet(() -> skipPast(version)), loop));
  }

  /** A node has a version beyond the leader's. */
  void heard(Address from, long version) {
    if (isKnownToBeForked(from)) {
      consider(from, false);
    } else {
      LOG.warn("{} has map version {}, which the coordinators' disks lack.", from, version);
      salvage(overtake(from, version));
    }
  }

  private void salvage(CompletableFuture<?> work) {
    salvaging = true;
    Replies.onLoop(work, loop, _ -> salvaging = false);
  }

  /**
   * A router gives no map, and another cluster's is of no use, so those are only passed. A fork is
   * not, or two leaders would pass each other for ever.
   */
  private CompletableFuture<?> overtake(Address node, long version) {
    return examine(node)
        .thenComposeAsync(
            found -> {
              if (found.isPresent()) {
                return merge(found.get());
              }
              return isKnownToBeForked(node) ? NOTHING_DONE : skipPast(version);
            },
            loop);
  }

  /**
   * Merges the server's map if it adds anything. A cluster that is being founded takes none, or a
   * folder left from an earlier one would take it over.
   *
   * @param anyway its map differs from the leader's of the same version. A merge skips ahead, so
   *     that every node takes a whole one
   */
  void consider(Address server, boolean anyway) {
    Forked known = forked.get(server);
    if (weighingOffer
        || !(map.get().laidOut() || awaitsMap())
        || (known != null && loop.nowNanos() - known.foundNanos < RECHECK_NANOS)) {
      return;
    }
    weighingOffer = true;
    Replies.onLoop(
        examine(server)
            .thenComposeAsync(
                found ->
                    found
                        .filter(each -> adds(each, anyway))
                        .map(each -> mergeFrom(server, each))
                        .orElse(NOTHING_DONE),
                loop),
        loop,
        _ -> weighingOffer = false);
  }

  private boolean adds(ClusterMap found, boolean anyway) {
    return found.laidOut() && (anyway || !MapMerger.covers(map.get(), found));
  }

  private CompletableFuture<CoordinatorCalls.Reply> mergeFrom(Address server, ClusterMap found) {
    LOG.warn("Adding what {} knows of the map, which the coordinators' disks lack.", server);
    return merge(found);
  }

  /** The node's map, if it gives one that may be merged. */
  private CompletableFuture<Optional<ClusterMap>> examine(Address node) {
    return Salvage.from(node, calls)
        .thenCombineAsync(
            calls.call(node, new Probe.Compare(0, 0), NAME_TIMEOUT),
            (found, print) -> judge(node, print.server(), found),
            loop)
        .exceptionally(_ -> Optional.empty());
  }

  private Optional<ClusterMap> judge(Address node, String name, ClusterMap found) {
    ClusterMap own = map.get();
    ServerInfo server = found.serverNamed(name);
    if (server == null || !MapMerger.isFork(own, found, name)) {
      forked.remove(node);
      return MapMerger.conflict(own, found) == null ? Optional.of(found) : Optional.empty();
    }
    if (forked.put(node, new Forked(server, numberOf(name), loop.nowNanos())) == null) {
      LOG.error("{} has a fork of the map. Nothing of it is merged.", name);
    }
    return Optional.empty();
  }

  private CompletableFuture<CoordinatorCalls.Reply> merge(ClusterMap found) {
    return batcher.submit(List.of(new Command.Merge(found)));
  }

  /** A map that is not laid out stays behind, since a running server may yet be heard. */
  private CompletableFuture<CoordinatorCalls.Reply> skipPast(long version) {
    ClusterMap own = map.get();
    return own.laidOut() ? merge(own.withVersion(version)) : NOTHING_DONE;
  }
}
