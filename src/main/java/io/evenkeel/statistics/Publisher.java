package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.ServedListings;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A server's part for one index: it counts its own terms when asked and, while it is the root, has
 * the whole cluster count again when that is due. Confined to a loop.
 */
public final class Publisher {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);
  private static final int VERSIONS_KEPT = 16;

  /** Lends out the listings of an index that this server serves. */
  public interface ServingIndex {
    <T> T read(long indexId, Function<ServedListings, T> reading);
  }

  record AskSize(long indexId) implements Question<Size> {}

  /** The stamp differs whenever any server's index does. */
  record Size(long listings, long stamp) {
    Size plus(Size other) {
      return new Size(listings + other.listings, stamp + other.stamp);
    }
  }

  record AskCounts(long indexId) implements Question<TermCounts> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  private final long indexId;
  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Deque<Published> versions = new ArrayDeque<>();
  private CompletableFuture<Void> lastReview = completedFuture(null);
  private final Recounts recounts;
  private final Mirror mirror;
  private boolean askedReviewWaits;

  private Publisher(long indexId, Loop loop, Calls calls, Tree tree, MapSource maps) {
    this.indexId = indexId;
    mirror = new Mirror(indexId, loop, calls, tree);
    this.loop = loop;
    this.tree = tree;
    this.maps = maps;
    recounts = new Recounts(loop.nowNanos());
  }

  /**
   * Starts one for each index, now and later. Counting runs on the executor, and may take a second.
   */
  public static void start(
      Loop loop, Calls calls, Tree tree, MapSource maps, ServingIndex index, Executor counting) {
    tree.register(
        AskSize.class,
        loop,
        ask ->
            completedFuture(
                index.read(ask.indexId, served -> new Size(served.count(), served.revision()))),
        Size::plus);
    tree.register(
        AskCounts.class,
        counting,
        ask -> completedFuture(index.read(ask.indexId, served -> TermCounts.of(served.segments()))),
        TermCounts::plus);
    var byIndex = new TreeMap<Long, Publisher>();
    Supplier<Map<Long, Publisher>> current =
        () -> {
          ClusterMap map = maps.current();
          byIndex.keySet().removeIf(map::hasDeleted);
          map.indexes()
              .forEach(
                  each ->
                      byIndex.computeIfAbsent(
                          each.id(), id -> new Publisher(id, loop, calls, tree, maps)));
          return byIndex;
        };
    calls.serve(
        Fetch.class,
        loop,
        fetch -> {
          Publisher publisher = current.get().get(fetch.indexId());
          return publisher == null ? completedFuture(Fetch.Found.NONE) : publisher.fetch(fetch);
        });
    loop.every(PERIOD, () -> current.get().values().forEach(Publisher::tick));
  }

  private void tick() {
    if (lastReview.isDone() && tree.isRoot()) {
      lastReview = review(false);
    }
  }

  private CompletableFuture<Fetch.Found> fetch(Fetch fetch) {
    return switch (fetch) {
      case Fetch.Earlier(_, int version) ->
          completedFuture(
              Fetch.Found.of(
                  versions.stream()
                      .filter(each -> each.version() == version)
                      .findFirst()
                      .orElse(null)));
      case Fetch.Newest(_, int held, boolean recount) when recount -> {
        // A review under way may have looked before the caller's writes were searchable.
        if (!askedReviewWaits) {
          askedReviewWaits = true;
          lastReview = lastReview.thenComposeAsync(_ -> review(true), loop);
        }
        yield lastReview.thenApplyAsync(_ -> newestUnless(held), loop);
      }
      case Fetch.Poll(_, int held) -> mirror.poll(held);
      case Fetch.Newest newest -> completedFuture(newestUnless(newest.held()));
    };
  }

  private Fetch.Found newestUnless(int held) {
    return Fetch.Found.unless(held, versions.peekLast());
  }

  private CompletableFuture<Void> review(boolean asked) {
    askedReviewWaits = askedReviewWaits && !asked;

    return tree.gather(new AskSize(indexId), SIZE_TIMEOUT)
        .thenComposeAsync(
            gathered -> {
              Size size = gathered.answer();
              return size != null && isDue(size, gathered.missing(), asked)
                  ? recount(size)
                  : completedFuture(null);
            },
            loop);
  }

  private boolean isDue(Size size, List<Integer> missing, boolean asked) {
    boolean whole =
        missing.isEmpty()
            && maps.current().servers().stream()
                .noneMatch(server -> server.state() == ServerInfo.State.DOWN);
    return recounts.isDue(size, whole, asked, loop.nowNanos()) || versions.isEmpty();
  }

  private CompletableFuture<Void> recount(Size size) {
    long startNanos = loop.nowNanos();
    return tree.gather(new AskCounts(indexId), COUNT_TIMEOUT)
        .thenAcceptAsync(
            gathered -> {
              recounts.ended(startNanos, loop.nowNanos());
              TermCounts counts = gathered.answer();
              if (counts != null) {
                recounts.counted(size);
                keep(Published.of(indexId, counts));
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
