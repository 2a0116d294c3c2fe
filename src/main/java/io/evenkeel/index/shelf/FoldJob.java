package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Fold;
import io.evenkeel.index.base.FoldPace;
import io.evenkeel.index.base.Seating;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.runtime.Background;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A fold on a thread of its own. Its sources go on being searched, and losing listings. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class FoldJob {
  private static final Executor THREADS = Executors.newCachedThreadPool(Background.threads("fold"));

  private static final Counter LISTINGS =
      Counter.builder()
          .name("evenkeel_index_folded_listings_total")
          .help("Listings written to new bases. Each is written several times as bases are folded.")
          .withoutExemplars()
          .register();

  private final List<LiveSegment> sources;
  private final FoldPace pace;
  private final CompletableFuture<Fold> result = new CompletableFuture<>();

  /** Starts at once. The caller must hold the sources until it is done. */
  FoldJob(List<LiveSegment> sources, Path file, FoldPace pace, Runnable whenDone) {
    this.sources = List.copyOf(sources);
    this.pace = pace;
    THREADS.execute(
        () -> {
          try {
            result.complete(Fold.write(this.sources, file, pace));
          } catch (IOException | RuntimeException | InternalError e) {
            result.completeExceptionally(e);
          }
          whenDone.run();
        });
  }

  boolean reads(Segment segment) {
    return sources.stream().anyMatch(source -> source.segment() == segment);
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
    Fold fold;
    try {
      fold = result.join();
    } catch (CompletionException e) {
      throw new IOException("a fold failed", e.getCause());
    }
    List<LiveSegment> later = sources.stream().map(source -> now.apply(source.segment())).toList();
    fold.base().loadSoon();
    Seating seating = fold.seating();
    LISTINGS.inc(seating.size());
    return LiveSegment.of(fold.base())
        .without(slot -> !later.get(seating.source(slot)).isLive(seating.sourceSlot(slot)));
  }

  /** Stops it, and waits until it reads its sources no more. */
  void abandon() {
    pace.cancel();
    Fold fold = result.exceptionally(_ -> null).join();
    if (fold != null) {
      BaseFolder.discard(fold.base());
    }
  }
}
