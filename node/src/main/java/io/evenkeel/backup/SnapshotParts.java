package io.evenkeel.backup;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Threads;
import io.evenkeel.search.SearchService;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.LayerReader;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.snapshot.work.Compactor;
import io.evenkeel.snapshot.work.Work;
import io.evenkeel.snapshot.work.Workshop;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * What the endpoints and the jobs of one router share.
 *
 * @param namedBodies the templates and pipelines, by their paths
 */
public record SnapshotParts(
    RouterMap coordination,
    RestoreTargets restored,
    Supplier<Map<String, String>> namedBodies,
    DocumentClient documents,
    SearchService searches,
    Calls calls,
    Storage storage,
    FoundedFolders folders,
    Workshop workshop,
    RepositoryJobs jobs,
    Supplier<List<Address>> routers,
    InstantSource time) {
  static final int BATCHES_PER_ROUTER = 8;

  /** Begins to run this router's jobs, and to do its share of the others'. */
  public void start(Threads threads, Loop loop) {
    Executor pool = threads.pool("restore", BATCHES_PER_ROUTER);
    workshop.offer(Work.Fold.class, pool, new Compactor());
    workshop.offer(
        Work.Load.class,
        pool,
        new RestoreWriter(coordination, restored, documents, new LayerReader()));
    jobs.runWith(
        Map.of(
            RepositoryJob.Kind.SNAPSHOT,
            turn -> new Taking(this, turn, turn.job().repository()).run(),
            RepositoryJob.Kind.RESTORE,
            turn -> new Restoring(this, turn).run(),
            RepositoryJob.Kind.SEQUEL,
            turn -> new Sequels(this, turn).takeLate(),
            RepositoryJob.Kind.LOG,
            turn -> Shipping.run(this, turn)),
        loop);
  }

  public Archive archive(Repository repository) {
    Blobs blobs = storage.open(repository);
    folders.beforeUse(repository, blobs);
    return new Archive(blobs);
  }

  /** The snapshots in a repository. Throws if that has lost its mount. */
  public List<SnapshotId> snapshotsIn(Repository repository) {
    Archive archive = archive(repository);
    return folders.awaitsWriter(repository, archive.blobs()) ? List.of() : archive.ids();
  }

  BranchWitnesses witnesses() {
    return new BranchWitnesses(coordination, calls, CatalogHistory.endOf(coordination.map()));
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
}
