package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A server's part for one edition of an index: it counts its own terms when asked and, while it is
 * the root, has the whole cluster count again when that is due. Confined to a loop.
 */
public final class Publisher {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);

  /** Lends out the listings of an index that this server serves. */
  public interface ServingIndex {
    <T> T read(Edition edition, Function<ServedListings, T> reading);
  }

  record AskSize(Edition edition) implements Question<Size> {}

  /**
   * The stamp differs whenever any server's index does.
   *
   * @param ready whether every index that answered has read all its listings
   */
  record Size(long listings, long stamp, boolean ready) {
    /** One that equals no answer. */
    static Size of(long listings) {
      return new Size(listings, -1, false);
    }

    Size plus(Size other) {
      return new Size(listings + other.listings, stamp + other.stamp, ready && other.ready);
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
  private final Keepers keepers;
  private final Calls calls;
  private final Versions versions = new Versions();

  /** The version that each other keeper has been sent. */
  private final Map<Replica, Integer> shared = new HashMap<>();

  private CompletableFuture<Void> lastReview = completedFuture(null);
  private final Recounts recounts;
  private final Mirror mirror;
  private boolean askedReviewWaits;

  private Publisher(
      Edition edition, Loop loop, Calls calls, Tree tree, MapSource maps, Keepers keepers) {
    this.keepers = keepers;
    this.edition = edition;
    mirror = new Mirror(edition, loop, calls, tree);
    this.loop = loop;
    this.calls = calls;
    this.tree = tree;
    this.maps = maps;
    recounts = new Recounts(loop.nowNanos());
  }

  /**
   * Starts one for each index, now and later. Counting runs on the executor, and may take a second.
   *
   * @param ready whether this server's index has read all the listings that it serves
   */
  public static void start(
      Loop loop,
      Calls calls,
      Tree tree,
      MapSource maps,
      ServingIndex index,
      Predicate<Edition> ready,
      Executor counting) {
    tree.register(
        AskSize.class,
        loop,
        ask -> {
          boolean isReady = ready.test(ask.edition);
          return completedFuture(
              index.read(
                  ask.edition, served -> new Size(served.count(), served.revision(), isReady)));
        },
        Size::plus);
    Supplier<Limit> passedUp = () -> Limit.passedUp(maps.current().indexes().size());
    tree.register(
        AskCounts.class,
        counting,
        ask ->
            completedFuture(
                index.read(
                    ask.edition, served -> TermCounts.of(served.segments(), passedUp.get()))),
        (some, more) -> some.plus(more, passedUp.get()));
    var keepers = new Keepers(maps);
    var byEdition = new LinkedHashMap<Edition, Publisher>();
    Supplier<Map<Edition, Publisher>> current =
        () -> {
          ClusterMap map = maps.current();
          byEdition.keySet().removeIf(each -> each.hasEnded(map));
          Edition.all(map)
              .forEach(
                  each ->
                      byEdition.computeIfAbsent(
                          each, _ -> new Publisher(each, loop, calls, tree, maps, keepers)));
          return byEdition;
        };
    KeptNotes.serve(calls);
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
    if (tree.isRoot()) {
      share();
    }
    // An edition that is being built is counted only when that is asked for.
    if (lastReview.isDone() && tree.isRoot() && edition.isSearched(maps.current())) {
      lastReview = review(false);
    }
  }

  private CompletableFuture<Fetch.Found> fetch(Fetch fetch) {
    return switch (fetch) {
      case Fetch.Earlier(_, int version) -> completedFuture(Fetch.Found.of(versions.find(version)));
      case Fetch.Keep(_, Published published) -> {
        adopt(published);
        yield completedFuture(newestUnless(published.version()));
      }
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
    return Fetch.Found.unless(held, versions.newest());
  }

  private CompletableFuture<Void> review(boolean asked) {
    askedReviewWaits = askedReviewWaits && !asked;
    CompletableFuture<?> inherited = versions.newest() == null ? inherit() : completedFuture(null);
    return tree.gather(new AskSize(edition), SIZE_TIMEOUT)
        .thenCombine(inherited, (gathered, _) -> gathered)
        .thenComposeAsync(
            gathered -> {
              Size size = gathered.answer();
              boolean due =
                  size != null
                      && (recounts.isDue(
                              size, isWhole(size, gathered.missing()), asked, loop.nowNanos())
                          || versions.newest() == null);
              return size != null && due
                  ? recount(size, gathered.missing())
                  : completedFuture(null);
            },
            loop);
  }

  /** A root that has restarted goes on from what another keeper has. */
  private CompletableFuture<?> inherit() {
    return Futures.all(
        otherKeepers().stream()
            .map(
                keeper ->
                    calls
                        .call(keeper.address(), new Fetch.Newest(edition, 0, false), SIZE_TIMEOUT)
                        .handleAsync(
                            (found, _) -> {
                              Published published = found == null ? null : found.published();
                              if (published != null && versions.newest() == null) {
                                adopt(published);
                              }
                              return found;
                            },
                            loop))
            .toList());
  }

  /** Whether every listing is in the answer. An owner that is gone has some until they move. */
  private boolean isWhole(Size size, List<Integer> missing) {
    ClusterMap map = maps.current();
    Set<Integer> absent = Set.copyOf(missing);
    return size.ready()
        && map.groups().stream()
            .allMatch(
                group ->
                    group.owners().stream()
                        .allMatch(owner -> map.serves(owner, group) && !absent.contains(owner)));
  }

  private CompletableFuture<Void> recount(Size size, List<Integer> silent) {
    // A server that has not given its size would hold the count up for all of the longer time.
    boolean anyIsSilent = silent.stream().anyMatch(id -> maps.current().server(id).live());
    long startNanos = loop.nowNanos();
    return tree.gather(new AskCounts(edition), anyIsSilent ? SIZE_TIMEOUT : COUNT_TIMEOUT)
        .thenAcceptAsync(
            gathered -> {
              recounts.ended(startNanos, loop.nowNanos());
              TermCounts counts = gathered.answer();
              if (counts != null
                  && tree.succession().isMostlyHeard(gathered.missing())
                  && (isWhole(size, gathered.missing())
                      || recounts.hasOutgrown(size)
                      || versions.newest() == null)) {
                // A count that lacks a server is none of this size, so it is made again.
                recounts.counted(
                    isWhole(size, gathered.missing()) ? size : Size.of(size.listings()));
                Limit limit = Limit.published(maps.current().indexes().size());
                keep(Published.of(edition, counts.commonest(limit), size.listings()));
                share();
              }
            },
            loop);
  }

  private void adopt(Published published) {
    recounts.counted(Size.of(published.listings()));
    keep(published);
  }

  private void keep(Published published) {
    versions.keep(published, maps.current().indexes().size());
  }

  /** Hands the newest version to each keeper that lacks it. */
  private void share() {
    Published newest = versions.newest();
    List<ServerInfo> others = otherKeepers();
    shared.keySet().retainAll(others.stream().map(ServerInfo::replica).toList());
    for (ServerInfo keeper : others) {
      if (newest != null
          && !Objects.equals(shared.put(keeper.replica(), newest.version()), newest.version())) {
        calls
            .call(keeper.address(), new Fetch.Keep(edition, newest), SIZE_TIMEOUT)
            .whenCompleteAsync(
                (found, _) -> {
                  if (found == null || found.none()) {
                    shared.remove(keeper.replica());
                  }
                },
                loop);
      }
    }
  }

  private List<ServerInfo> otherKeepers() {
    return keepers.now().stream().filter(keeper -> !keeper.address().equals(calls.self())).toList();
  }
}
