package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A server's part for one edition of an index: it counts its own terms when asked and, while it is
 * the root, has the whole cluster count again when that is due. Confined to a loop.
 */
public final class Publisher {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MOST_VERSIONS = 16;

  /** One server keeps the versions of every index, and each holds the index's whole vocabulary. */
  private static final int VERSIONS_OF_ALL_INDEXES = 32;

  /** Lends out the listings of an index that this server serves. */
  public interface ServingIndex {
    <T> T read(Edition edition, Function<ServedListings, T> reading);
  }

  record AskSize(Edition edition) implements Question<Size> {}

  /** The stamp differs whenever any server's index does. */
  record Size(long listings, long stamp) {
    Size plus(Size other) {
      return new Size(listings + other.listings, stamp + other.stamp);
    }
  }

  record AskCounts(Edition edition) implements Question<TermCounts> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  private final Edition edition;
  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Deque<Published> versions = new ArrayDeque<>();
  private CompletableFuture<Void> lastReview = completedFuture(null);
  private final Recounts recounts;
  private final Mirror mirror;
  private boolean askedReviewWaits;

  private Publisher(Edition edition, Loop loop, Calls calls, Tree tree, MapSource maps) {
    this.edition = edition;
    mirror = new Mirror(edition, loop, calls, tree);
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
                index.read(ask.edition, served -> new Size(served.count(), served.revision()))),
        Size::plus);
    tree.register(
        AskCounts.class,
        counting,
        ask -> completedFuture(index.read(ask.edition, served -> TermCounts.of(served.segments()))),
        TermCounts::plus);
    var byEdition = new LinkedHashMap<Edition, Publisher>();
    Supplier<Map<Edition, Publisher>> current =
        () -> {
          ClusterMap map = maps.current();
          byEdition.keySet().removeIf(each -> each.hasEnded(map));
          Edition.all(map)
              .forEach(
                  each ->
                      byEdition.computeIfAbsent(
                          each, _ -> new Publisher(each, loop, calls, tree, maps)));
          return byEdition;
        };
    calls.serve(
        Fetch.class,
        loop,
        fetch -> {
          Publisher publisher = current.get().get(fetch.edition());
          return publisher == null ? completedFuture(Fetch.Found.NONE) : publisher.fetch(fetch);
        });
    loop.every(PERIOD, () -> current.get().values().forEach(Publisher::tick));
  }

  /**
   * Has the root, which may be this server, bring an edition's counts up to date. Completes with
   * whether it has any.
   */
  public static CompletableFuture<Boolean> count(Edition edition, Calls calls, Address root) {
    return calls
        .call(root, new Fetch.Newest(edition, 0, true), COUNT_TIMEOUT)
        .thenApply(found -> !found.none());
  }

  private void tick() {
    // An edition that is being built is counted only when that is asked for.
    if (lastReview.isDone() && tree.isRoot() && edition.isSearched(maps.current())) {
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

    return tree.gather(new AskSize(edition), SIZE_TIMEOUT)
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
    ClusterMap map = maps.current();
    // A server that is gone has listings too, until they have moved.
    boolean whole =
        missing.isEmpty()
            && map.servers().stream().noneMatch(server -> server.state() == ServerInfo.State.DOWN)
            && map.groups().stream()
                .flatMap(group -> group.owners().stream())
                .allMatch(owner -> map.server(owner).live());
    return recounts.isDue(size, whole, asked, loop.nowNanos()) || versions.isEmpty();
  }

  private CompletableFuture<Void> recount(Size size) {
    long startNanos = loop.nowNanos();
    return tree.gather(new AskCounts(edition), COUNT_TIMEOUT)
        .thenAcceptAsync(
            gathered -> {
              recounts.ended(startNanos, loop.nowNanos());
              TermCounts counts = gathered.answer();
              if (counts != null) {
                recounts.counted(size);
                keep(Published.of(edition, counts));
              }
            },
            loop);
  }

  private void keep(Published published) {
    versions.removeIf(version -> version.version() == published.version());
    versions.addLast(published);
    int indexes = Math.max(1, maps.current().indexes().size());
    while (versions.size() > Math.clamp(VERSIONS_OF_ALL_INDEXES / indexes, 2, MOST_VERSIONS)) {
      versions.removeFirst();
    }
  }
}
