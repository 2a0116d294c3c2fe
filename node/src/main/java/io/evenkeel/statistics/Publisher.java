package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Counters;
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
import io.evenkeel.tree.Tree;
import io.evenkeel.wire.Since;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server's part for one edition of an index: it counts its own terms when asked and, while it is
 * the root, has the whole cluster count again when that is due. Confined to a loop.
 */
public final class Publisher {
  private static final Duration SIZE_TIMEOUT = Sizes.TIMEOUT;
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);

  /** A server whose loop has stood still for longer may have been replaced meanwhile. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(3);

  /** Lends out the listings of an index that this server counts. */
  public interface ServingIndex {
    <T> T read(Edition edition, Counters counters, Function<ServedListings, T> reading);
  }

  /**
   * The stamp differs whenever any server's index does.
   *
   * @param ready whether every index that answered has read all its listings
   * @param unready the servers of the others, if they have said who they are
   */
  record Size(
      long listings, long stamp, boolean ready, @Since(Counters.LEVEL) List<Integer> unready) {
    Size {
      unready = Objects.requireNonNullElse(unready, List.of());
    }

    Size(long listings, long stamp, boolean ready) {
      this(listings, stamp, ready, List.of());
    }

    /** One that equals no answer. */
    static Size of(long listings) {
      return new Size(listings, -1, false);
    }

    Size plus(Size other) {
      return new Size(
          listings + other.listings,
          stamp + other.stamp,
          ready && other.ready,
          Stream.concat(unready.stream(), other.unready.stream()).sorted().toList());
    }
  }

  /** What a server's publishers have in common. */
  private record Host(
      Loop loop,
      Calls calls,
      Tree tree,
      MapSource maps,
      Keepers keepers,
      Sizes sizes,
      Census census,
      Announcements announcements,
      VersionNumbers numbers,
      Path indexFolder) {}

  private final Edition edition;
  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final Keepers keepers;
  private final Sizes sizes;
  private final Census census;
  private final Announcements announcements;
  private final Calls calls;
  private final Downloads downloads;
  private final EditionVersions versions = new EditionVersions();
  private final VersionNumbers numbers;
  private final VersionFile file;

  /** The version that each other keeper has been sent. */
  private final Map<Replica, Integer> shared = new HashMap<>();

  /** The version that a root last handed this server. */
  private int offered;

  private CompletableFuture<Void> lastReview = completedFuture(null);
  private final RecountSchedule recounts;
  private final Mirror mirror;
  private boolean askedReviewWaits;
  private @Nullable Size reviewed;

  /** Whether the last review found the size unchanged, and nothing to do. */
  private boolean settled;

  /** Whether another root may have published since this server's newest version. */
  private boolean outdated;

  private long lookedNanos;
  private int rivalsSeen;

  private Publisher(Edition edition, Host host) {
    this.edition = edition;
    loop = host.loop;
    calls = host.calls;
    tree = host.tree;
    maps = host.maps;
    keepers = host.keepers;
    sizes = host.sizes;
    census = host.census;
    downloads = new Downloads(edition, calls);
    announcements = host.announcements;
    numbers = host.numbers;
    file = new VersionFile(host.indexFolder.resolve(edition.folderName(), "statistics"));
    mirror = new Mirror(edition, loop, calls, tree);
    recounts = new RecountSchedule(loop.nowNanos());
    lookedNanos = loop.nowNanos();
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
      Executor counting,
      Path indexFolder) {
    BiFunction<Edition, Counters, Size> own =
        (edition, counters) -> {
          boolean isReady = ready.test(edition);
          return index.read(
              edition,
              counters,
              served -> new Size(served.count(), served.revision(), isReady && served.whole()));
        };
    startMeasuring(loop, calls, tree, maps, index, own, counting, indexFolder);
  }

  /** The same, given this server's size of each edition. */
  static void startMeasuring(
      Loop loop,
      Calls calls,
      Tree tree,
      MapSource maps,
      ServingIndex index,
      BiFunction<Edition, Counters, Size> own,
      Executor counting,
      Path indexFolder) {
    var numbers = new VersionNumbers(indexFolder.resolveSibling("statistics-row"));
    var host =
        new Host(
            loop,
            calls,
            tree,
            maps,
            new Keepers(maps),
            new Sizes(loop, calls, tree, maps, own, numbers),
            new Census(loop, tree, maps, index, counting),
            new Announcements(),
            numbers,
            indexFolder);
    var byEdition = new LinkedHashMap<Edition, Publisher>();
    Supplier<Map<Edition, Publisher>> current =
        () -> {
          ClusterMap map = maps.current();
          byEdition.keySet().removeIf(each -> each.hasEnded(map));
          for (Edition each : Edition.all(map)) {
            byEdition.computeIfAbsent(each, _ -> new Publisher(each, host));
          }
          return byEdition;
        };
    KeptNotes.serve(loop, calls, host.keepers, indexFolder.resolveSibling("page-notes"));
    calls.serve(
        Fetch.class,
        loop,
        fetch -> {
          Publisher publisher = current.get().get(fetch.edition());
          return publisher == null ? completedFuture(Fetch.Found.NONE) : publisher.fetch(fetch);
        });
    calls.serve(
        Downloads.AskPart.class,
        loop,
        ask ->
            completedFuture(
                ask.in(
                    Optional.ofNullable(current.get().get(ask.edition())).stream()
                        .flatMap(Publisher::held))));
    host.announcements.serve(loop, calls, () -> newestOf(byEdition.values()));
    loop.every(
        Sizes.PERIOD,
        () -> {
          boolean polling = host.sizes.tick();
          current.get().values().forEach(each -> each.tick(polling));
        });
  }

  private static Announcements.Newest newestOf(Collection<Publisher> publishers) {
    var versions = new LinkedHashMap<Edition, Integer>();
    for (Publisher each : publishers) {
      Published newest = each.versions.newest();
      if (newest != null && !each.isOutdated()) {
        versions.put(each.edition, newest.version());
      }
    }
    return new Announcements.Newest(versions);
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

  /** To be called at least once a period. Once it says so, the terms are counted again. */
  private boolean isOutdated() {
    Published newest = versions.newest();
    boolean away =
        loop.nowNanos() - lookedNanos > LONGEST_STANDSTILL.toNanos()
            || !keepers.include(calls.self())
            || rivalsSeen != sizes.rivalsFound();
    lookedNanos = loop.nowNanos();
    rivalsSeen = sizes.rivalsFound();
    if (away && newest != null && !outdated) {
      outdated = true;
      settled = false;
      recounts.counted(Size.of(newest.listings()));
      recounts.mayBeOld();
    }
    return outdated;
  }

  private void tick(boolean polling) {
    boolean current = !isOutdated();
    if (!tree.isRoot()) {
      return;
    }
    if (current) {
      share();
    }
    // An edition that is being built is counted only when that is asked for.
    if (lastReview.isDone() && (polling || !settled) && edition.isSearched(maps.current())) {
      lastReview = review(false);
    }
  }

  private CompletableFuture<Fetch.Found> fetch(Fetch fetch) {
    return switch (fetch) {
      case Fetch.Earlier(_, int version) -> completedFuture(Fetch.Found.of(versions.find(version)));
      case Fetch.Keep(_, Published published) -> takeOver(published);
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

  /** As a keeper. A version that is overtaken during its download is dropped. */
  private CompletableFuture<Fetch.Found> takeOver(Published published) {
    offered = published.version();
    ServerInfo root = tree.root();
    return downloads
        .whole(published, root == null ? calls.self() : root.address())
        .thenApplyAsync(
            whole -> {
              if (offered == whole.version()) {
                adopt(whole);
              }
              return newestUnless(whole.version());
            },
            loop);
  }

  private Stream<Published> held() {
    return Stream.concat(versions.all(), Stream.ofNullable(mirror.held()));
  }

  /** An outdated version replaces no other, and is only better than none. */
  private Fetch.Found newestUnless(int held) {
    Published newest = versions.newest();
    if (newest != null && isOutdated()) {
      return held == 0 ? Fetch.Found.of(newest.asPartial()) : new Fetch.Found(null, false);
    }
    return Fetch.Found.unless(held, newest);
  }

  private CompletableFuture<Void> review(boolean asked) {
    askedReviewWaits = askedReviewWaits && !asked;
    CompletableFuture<?> inherited =
        versions.newest() == null
            ? inherit().thenRunAsync(this::resume, loop)
            : completedFuture(null);
    return sizes
        .poll()
        .thenCombine(inherited, (poll, _) -> poll)
        .thenComposeAsync(
            poll -> {
              Size size = poll.sizes().get(edition);
              Published newest = versions.newest();
              var _ = isOutdated();
              if (newest != null && newest.lacksRareTerms()) {
                recounts.counted(Size.of(newest.listings())); // The feature level has risen since.
                recounts.mayBeOld();
              }
              boolean due =
                  size != null
                      && (recounts.isDue(
                              size,
                              sizes.isWhole(poll, edition, poll.missing(), maps.current()),
                              asked,
                              loop.nowNanos())
                          || versions.newest() == null);
              settled = !due && size != null && size.equals(reviewed);
              reviewed = size;
              return size != null && due ? recount(size, poll) : completedFuture(null);
            },
            loop);
  }

  /** A root that has restarted goes on from what another keeper has. */
  private CompletableFuture<?> inherit() {
    return Futures.all(
        keepers.besides(calls.self()).stream()
            .map(
                keeper ->
                    downloads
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

  /** After all keepers have restarted, searches need not wait for a count, or get a partial one. */
  private void resume() {
    Published noted = versions.newest() == null ? file.readNoted() : null;
    if (noted != null) {
      adopt(noted.asPartial());
    }
  }

  private CompletableFuture<Void> recount(Size size, Sizes.Poll poll) {
    long startNanos = loop.nowNanos();
    ClusterMap asOf = maps.current();
    boolean exact = sizes.isWhole(poll, edition, poll.missing(), asOf);
    Predicate<List<Integer>> whole = missing -> sizes.isWhole(poll, edition, missing, asOf);
    Published last = versions.newest();
    var order =
        new Census.Order(
            edition,
            exact ? asOf.version() : 0,
            poll.excused(edition),
            // A server that has not given its size would hold the count up for all the longer time.
            sizes.anyIsSilent(poll.missing()) ? SIZE_TIMEOUT : COUNT_TIMEOUT,
            Limit.published(asOf.indexes().size()),
            RareLimit.of(
                size.listings(), poll.sizes().values().stream().map(Size::listings).toList()),
            last != null && last.counts().floor() > 0,
            missing ->
                tree.succession().isMostlyHeard(missing)
                    && ((exact ? whole.test(missing) : recounts.hasOutgrown(size))
                        || versions.newest() == null));
    return census
        .take(order)
        .thenAcceptAsync(
            taken -> {
              recounts.ended(startNanos, loop.nowNanos());
              taken.ifPresent(
                  result -> publish(result, size, exact && whole.test(result.missing())));
            },
            loop);
  }

  private void publish(Census.Result result, Size size, boolean whole) {
    // A count that lacks a server is none of this size, so it is made again.
    recounts.counted(whole ? size : Size.of(size.listings()));
    int version =
        file.numberOf(
            result.counts(),
            result.rare(),
            versions.newest(),
            last -> numbers.after(last, maps.current(), loop.random()));
    var published = new Published(version, result.counts(), size.listings(), result.rare());
    keep(whole ? published : published.asPartial());
    share();
  }

  private void adopt(Published published) {
    recounts.counted(Size.of(published.listings()));
    keep(published);
  }

  private void keep(Published published) {
    outdated = false;
    lookedNanos = loop.nowNanos();
    rivalsSeen = sizes.rivalsFound();
    if (Boolean.TRUE.equals(published.partial())) {
      recounts.mayBeOld();
    }
    file.note(published);
    versions.keep(published, maps.current().indexes().size());
    announcements.announce();
  }

  /** Hands the newest version to each keeper that lacks it. */
  private void share() {
    Published newest = versions.newest();
    List<ServerInfo> others = keepers.besides(calls.self());
    shared.keySet().retainAll(others.stream().map(ServerInfo::replica).toList());
    for (ServerInfo keeper : others) {
      if (newest != null
          && !Objects.equals(shared.put(keeper.replica(), newest.version()), newest.version())) {
        calls
            .call(keeper.address(), new Fetch.Keep(edition, newest.abridged()), SIZE_TIMEOUT)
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
}
