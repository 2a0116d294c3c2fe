package io.evenkeel.rest.snapshot;

import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.snapshot.work.Work;
import io.evenkeel.snapshot.work.Workshop;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** What the endpoints and the jobs of one router share. */
record SnapshotParts(
    Coordination coordination,
    Indexes indexes,
    Refresher refresher,
    Calls calls,
    Storage storage,
    FoundedFolders folders,
    Workshop workshop,
    RepositoryJobs jobs,
    Supplier<List<Address>> routers,
    InstantSource time) {
  static final int BATCHES_PER_ROUTER = 8;

  Archive archive(Repository repository) {
    Blobs blobs = storage.open(repository);
    folders.beforeUse(repository, blobs);
    return new Archive(blobs);
  }

  /** The snapshots in a repository. Throws if that has lost its mount. */
  List<SnapshotId> snapshotsIn(Repository repository) {
    Archive archive = archive(repository);
    return folders.awaitsWriter(repository, archive.blobs()) ? List.of() : archive.ids();
  }

  Witnesses witnesses() {
    return new Witnesses(coordination, calls);
  }

  int batchesAtOnce() {
    return BATCHES_PER_ROUTER * routers.get().size();
  }

  /**
   * Has the router of that number do the work, or else the next, and so on while the turn lasts.
   */
  <R extends Work.Result> R askSomeRouter(int number, Work work, Class<R> result, Turn turn) {
    var next = new AtomicInteger(number);
    return turn.persist(
        () -> {
          List<Address> all = routers.get();
          return workshop.ask(
              all.get(Math.floorMod(next.getAndIncrement(), all.size())), work, result, turn);
        });
  }

  RestoredIndexes restored() {
    return new RestoredIndexes(indexes);
  }
}
