package io.evenkeel.coordinator;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Catalog;
import io.evenkeel.map.ClusterMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This coordinator's store, and the Raft node that runs on it, if any does. A method that writes
 * throws {@link java.io.UncheckedIOException} when the disk fails.
 */
final class Seat {
  private final RaftRunner.Parts parts;
  private final DurableFile disk;
  private final RecordFile file;
  private @Nullable LogStore store;
  private @Nullable RaftRunner runner;

  /** A node that was stopped only to be started again, as soon as the disk can be written. */
  private @Nullable RaftRunner interrupted;

  Seat(RaftRunner.Parts parts, int index, DurableFile disk) {
    this.parts = parts;
    this.disk = disk;
    file = new RecordFile(disk, parts.network().level());
    store = LogStore.open(file, parts.cluster().clusterId(), index);
    if (store != null) {
      store.dropFutileOrders(parts.cluster().groupSize());
    }
  }

  @Nullable RaftRunner runner() {
    return runner;
  }

  /** The store, which must exist. */
  LogStore store() {
    return requireNonNull(store);
  }

  /** Whether there is a store, and it is one of those members'. */
  boolean isAmong(List<RaftMember> members) {
    return store != null && members.contains(store.self());
  }

  /** What the store holds, or null if there is none. */
  Survey.@Nullable Holding holding() {
    if (store == null) {
      return null;
    }
    if (!store.needsRewrite()) {
      store.flush();
    }
    return new Survey.Holding(
        store.self(),
        store.term(),
        store.last(),
        store.roster(),
        store.origin(parts.cluster().groupSize()));
  }

  void start(Position floor) {
    runner = new RaftRunner(parts, store(), floor);
  }

  /** A store of another Raft group may have a fork of the map, which no server need know. */
  void saveCatalogUnlessOf(Roster founders) {
    if (store != null && !store.founders().equals(founders)) {
      ClusterMap map = store.replayAll(parts.cluster().groupSize()).map();
      if (map.laidOut()) {
        disk.saveBeside(Catalog.fileName(map), Catalog.fileContents(map));
      }
    }
  }

  /** Replaces the store with that of a new member, and starts a node on it. */
  void startFresh(RaftMember self, Roster founders, List<Stored> records) {
    stop();
    var identity = new Stored.Identity(parts.cluster().clusterId(), self, founders);
    store = LogStore.create(file, identity, records);
    start(Position.START);
  }

  void stop() {
    if (runner != null) {
      runner.stop();
    }
    runner = null;
  }

  /** The store has been in this process's hands throughout, so no survey is needed. */
  void restart() {
    interrupt();
    mend();
  }

  /** Stops the node until {@link #mend} succeeds. */
  void interrupt() {
    if (runner != null) {
      interrupted = runner;
      stop();
    }
  }

  /** Rewrites a store that needs it, and starts a node that was interrupted. */
  void mend() {
    if (store != null && store.needsRewrite()) {
      interrupt();
      store.rewrite();
    }
    RaftRunner earlier = interrupted;
    if (earlier != null) {
      store().flush();
      start(earlier.floor());
      interrupted = null;
    }
  }
}
