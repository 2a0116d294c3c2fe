package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.Fold;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.base.PagedOutBase;
import io.evenkeel.index.base.Seating;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SystemThreads;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A fold on a thread of its own. Its sources go on being searched, and losing listings. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class FoldJob {
  private static final Executor BACKGROUND =
      Executors.newCachedThreadPool(Background.threads("fold"));

  /** These are other threads, because a thread cannot get its priority back. */
  private static final Executor URGENT =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("fold-urgent").daemon().factory());

  /** What any fold needs for its buffers. */
  static final long LEAST_HEAP_BYTES = 16 << 20;

  /**
   * The folds of all indexes together may need as much as the largest and a few small ones, and as
   * much again for each further GiB of the heap, as far as an int can count.
   */
  private static final Semaphore HEAP_BYTES =
      new Semaphore(
          Math.toIntExact(
              (FoldPolicy.MOST_HEAP_BYTES
                      + Math.max(2 * LEAST_HEAP_BYTES, FoldPolicy.MOST_HEAP_BYTES / 3))
                  * Math.min(7, 1 + (Runtime.getRuntime().maxMemory() >> 30))));

  /** A fold of up to this many listings may run beside a large one. */
  static final int MOST_IN_SMALL_FOLD = 40_000;

  /** Each takes the memory of its new base, so they take turns unless there are cores to spare. */
  private static final Semaphore LARGE_FOLDS = new Semaphore(Math.ceilDiv(SystemThreads.CORES, 3));

  private static final Counter LISTINGS =
      Counter.builder()
          .name("evenkeel_index_folded_listings_total")
          .help("Listings written to new bases. Each is written several times as bases are folded.")
          .withoutExemplars()
          .register();

  private final List<LiveSegment> sources;
  private final Cancellation cancellation = new Cancellation();
  private final boolean urgent;
  private final CompletableFuture<Fold> result = new CompletableFuture<>();

  FoldJob(
      List<LiveSegment> sources,
      BaseFolder folder,
      boolean urgent,
      boolean pagedOut,
      Runnable whenDone) {
    this(sources, folder, urgent, _ -> pagedOut, whenDone);
  }

  /**
   * Starts at once. The caller must hold the sources until it is done.
   *
   * @param urgent whether writes may come to wait for it, so that it must not give way
   * @param leavesOnDisk whether a base of so many listings is to be paged out. It is asked again at
   *     the end
   */
  FoldJob(
      List<LiveSegment> sources,
      BaseFolder folder,
      boolean urgent,
      IntPredicate leavesOnDisk,
      Runnable whenDone) {
    Path file = folder.newFile();
    this.urgent = urgent;
    this.sources = List.copyOf(sources);
    Platform.threads(urgent ? URGENT : BACKGROUND)
        .execute(
            () -> {
              try {
                result.complete(synced(write(file, folder.layout(), leavesOnDisk)));
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                result.completeExceptionally(lackedRoom(e, folder) ? new NoRoomException(e) : e);
              }
              whenDone.run();
            });
  }

  /**
   * Other folds that failed with it may have freed some room again, so the disk need only be low.
   */
  private boolean lackedRoom(Throwable failure, BaseFolder folder) {
    return failure instanceof IOException
        && (failure instanceof NoMemoryException
            || folder.isLow()
            || !folder.hasRoomToFold(sources))
        && sources.stream()
            .noneMatch(
                live -> live.segment() instanceof Base base && !base.isIntact(new Cancellation()));
  }

  private Fold write(Path file, Layout layout, IntPredicate leavesOnDisk)
      throws IOException, InterruptedException {
    long needed = sources.stream().mapToLong(FoldPolicy::heapToFold).sum();
    int bytes = (int) Math.clamp(needed, LEAST_HEAP_BYTES, FoldPolicy.MOST_HEAP_BYTES);
    int listings = sources.stream().mapToInt(LiveSegment::liveCount).sum();
    int large = listings > MOST_IN_SMALL_FOLD ? 1 : 0;
    acquire(LARGE_FOLDS, large);
    try {
      acquire(HEAP_BYTES, bytes);
      HeapShare.FOLDS.add(bytes);
      try {
        boolean pagedOut = leavesOnDisk.test(listings) || !BaseFolder.fitsBeside(sources);
        Fold fold = Fold.write(sources, layout, pagedOut, file, cancellation);
        if (fold.base() instanceof PagedOutBase base
            && !leavesOnDisk.test(listings)
            && !mustReplaceSources(base)) {
          pageIn(base);
        }
        return fold;
      } finally {
        HeapShare.FOLDS.add(-bytes);
        HEAP_BYTES.release(bytes);
      }
    } finally {
      LARGE_FOLDS.release(large);
    }
  }

  /** Its sources' files are deleted next, and that can reach the disk first. */
  private static Fold synced(Fold fold) throws IOException {
    try {
      DurableFiles.keep(fold.base().path());
      return fold;
    } catch (IOException e) {
      fold.base().discard();
      throw e;
    }
  }

  /** Whether memory has room for it, but only once they have gone. */
  private boolean mustReplaceSources(Base base) {
    return !Base.fits(base.bytes()) && Base.fits(base.bytes(), BaseFolder.freedBy(sources));
  }

  /** Searches are to find it in memory. If it does not fit, its sources stay. */
  private static void pageIn(PagedOutBase base) throws IOException {
    try {
      base.pageIn();
    } catch (IOException e) {
      base.discard();
      throw e;
    }
  }

  private void acquire(Semaphore room, int permits) throws InterruptedException {
    while (!room.tryAcquire(permits, 100, TimeUnit.MILLISECONDS)) {
      cancellation.check();
    }
  }

  boolean reads(Segment segment) {
    return sources.stream().anyMatch(source -> source.segment() == segment);
  }

  boolean isUrgent() {
    return urgent;
  }

  boolean isDone() {
    return result.isDone();
  }

  /**
   * Waits for the new base, in which the listings that have died since the start are dead too.
   *
   * @param now gives a source as it is now
   */
  LiveSegment finish(Function<Segment, LiveSegment> now) throws IOException {
    Fold fold = await();
    List<LiveSegment> later = sources.stream().map(source -> now.apply(source.segment())).toList();
    Seating seating = fold.seating();
    return LiveSegment.of(fold.base())
        .without(slot -> !later.get(seating.source(slot)).isLive(seating.sourceSlot(slot)));
  }

  /** Waits for the new base, which the caller then holds. */
  Fold await() throws IOException {
    try {
      Fold fold = result.join();
      LISTINGS.inc(fold.base().size());
      return fold;
    } catch (CompletionException e) {
      throw e.getCause() instanceof NoRoomException noRoom
          ? noRoom
          : new IOException("a fold failed", e.getCause());
    }
  }

  /** Stops it, and waits until it reads its sources no more. */
  void abandon() {
    cancellation.cancel();
    Fold fold = result.exceptionally(_ -> null).join();
    if (fold != null) {
      fold.base().discard();
    }
  }
}
