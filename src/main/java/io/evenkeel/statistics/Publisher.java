package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;

/**
 * A server's part: it counts its own terms when asked and, while it is the root, decides when to
 * recount. Recounts are kept rare, because they cost CPU and change every plan. Confined to a loop.
 */
public final class Publisher {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration MAX_AGE = Duration.ofMinutes(10);
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);
  private static final int VERSIONS_KEPT = 16;

  /** Below this many listings a recount is so cheap that any change earns one. */
  private static final int SMALL_INDEX = 10_000;

  private static final double DRIFT_UNDER_WRITES = 0.05;
  private static final double DRIFT_AT_REST = 0.002;

  /** Under writes, recounts take at most one part in this many of the time. */
  private static final int REST_FACTOR = 10;

  /** Lends out the index of the listings that this server serves. */
  public interface ServingIndex {
    <T> T read(Function<IndexReader, T> reading);
  }

  record AskSize() implements Question<Size> {}

  /** The stamp differs whenever any server's index does. */
  record Size(long listings, long stamp) {
    Size plus(Size other) {
      return new Size(listings + other.listings, stamp + other.stamp);
    }
  }

  record AskCounts() implements Question<TermCounts> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Deque<Published> versions = new ArrayDeque<>();
  private CompletableFuture<Void> lastReview = completedFuture(null);
  private Size lastSeen = new Size(0, 0);
  private Size lastCounted = lastSeen;
  private boolean askedReviewWaits;
  private long countedAtNanos;
  private long restUntilNanos;

  private Publisher(Loop loop, Tree tree, MapSource maps) {
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    restUntilNanos = loop.nowNanos();
  }

  /** Counting runs on the executor, and may take a second. */
  public static void start(
      Loop loop, Calls calls, Tree tree, MapSource maps, ServingIndex index, Executor counting) {
    tree.register(
        AskSize.class,
        loop,
        _ ->
            completedFuture(
                index.read(reader -> new Size(reader.numDocs(), System.identityHashCode(reader)))),
        Size::plus);
    tree.register(
        AskCounts.class,
        counting,
        _ -> completedFuture(index.read(TermCounts::of)),
        TermCounts::plus);
    var publisher = new Publisher(loop, tree, maps);
    calls.serve(Fetch.class, loop, publisher::fetch);
    loop.every(PERIOD, publisher::tick);
  }

  private void tick() {
    if (lastReview.isDone() && tree.isRoot()) {
      lastReview = review(false);
    }
  }

  private CompletableFuture<Fetch.Found> fetch(Fetch fetch) {
    return switch (fetch) {
      case Fetch.Earlier(int version) ->
          completedFuture(
              new Fetch.Found(
                  versions.stream()
                      .filter(each -> each.version() == version)
                      .findFirst()
                      .orElse(null)));
      case Fetch.Newest(int held, boolean recount) when recount -> {
        // A review under way may have looked before the caller's writes were searchable.
        if (!askedReviewWaits) {
          askedReviewWaits = true;
          lastReview = lastReview.thenComposeAsync(_ -> review(true), loop);
        }
        yield lastReview.thenApplyAsync(_ -> newestUnless(held), loop);
      }
      case Fetch.Newest newest -> completedFuture(newestUnless(newest.held()));
    };
  }

  private Fetch.Found newestUnless(int held) {
    Published newest = versions.peekLast();
    return new Fetch.Found(newest == null || newest.version() == held ? null : newest);
  }

  private CompletableFuture<Void> review(boolean asked) {
    askedReviewWaits = askedReviewWaits && !asked;
    IndexInfo index = maps.current().index();
    if (index == null) {
      return completedFuture(null);
    }
    versions.removeIf(version -> version.indexId() != index.id());
    return tree.gather(new AskSize(), SIZE_TIMEOUT)
        .thenComposeAsync(
            gathered -> {
              Size size = gathered.answer();
              return size != null && isDue(size, asked)
                  ? recount(index, size)
                  : completedFuture(null);
            },
            loop);
  }

  private boolean isDue(Size size, boolean asked) {
    boolean atRest = asked || size.equals(lastSeen);
    lastSeen = size;
    double drift = Math.abs(size.listings - lastCounted.listings) / (size.listings + 1.0);
    // Resting is for a load under way. Once it ends, the last count is not left standing.
    boolean rested = atRest || loop.nowNanos() - restUntilNanos >= 0;
    return versions.isEmpty()
        || (rested
            && !size.equals(lastCounted)
            && (size.listings < SMALL_INDEX
                || drift >= (atRest ? DRIFT_AT_REST : DRIFT_UNDER_WRITES)
                || loop.nowNanos() - countedAtNanos > MAX_AGE.toNanos()));
  }

  private CompletableFuture<Void> recount(IndexInfo index, Size size) {
    long startNanos = loop.nowNanos();
    return tree.gather(new AskCounts(), COUNT_TIMEOUT)
        .thenAcceptAsync(
            gathered -> {
              countedAtNanos = loop.nowNanos();
              restUntilNanos =
                  countedAtNanos
                      + Math.min(
                          REST_FACTOR * (countedAtNanos - startNanos), COUNT_TIMEOUT.toNanos());
              TermCounts counts = gathered.answer();
              if (counts != null) {
                lastCounted = size;
                keep(Published.of(index.id(), counts));
              }
            },
            loop);
  }

  private void keep(Published published) {
    versions.removeIf(version -> version.version() == published.version());
    versions.addLast(published);
    if (versions.size() > VERSIONS_KEPT) {
      versions.removeFirst();
    }
  }
}
