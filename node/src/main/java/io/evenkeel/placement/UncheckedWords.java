package io.evenkeel.placement;

import io.evenkeel.index.Edition;
import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Publications;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SharedCall;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.SharedWork;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells a router's health whether the words are level again after writes that claimed no room for
 * them. There are such writes while a server is away or filling, and before a redefinition's
 * switch. A server that leaves the means or enters them has the same effect, and so has a pin.
 * After any sign of these in the map, the words are unchecked until one whole count has found them
 * level, or as level as they can be. Claims keep them so from then on. A router's first map is such
 * a sign, since it cannot know what came before. Thread-safe.
 */
public final class UncheckedWords {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(10);
  private static final int FEW_WORDS = 100;

  /** For the map that ends the unchecked writes to reach the leaders, and the last to land. */
  static final Duration LANDING = Duration.ofMillis(500);

  private static final String UNCOUNTED =
      "The words have yet to be counted since a server, an index or a pin changed. They may be uneven.";

  private record CountUneven() implements Question<Balance> {}

  private final SharedCall<Balance> reports;
  private final Set<Edition> redefinitions = new HashSet<>();
  private final ShapeCache<BalanceRoles> roles = new ShapeCache<>(BalanceRoles::new);
  private ClusterMap last = ClusterMap.EMPTY;
  private List<Integer> sharing = List.of();
  private long changedAtNanos = Platform.nanoTime();

  // Versions of the map. The words are unchecked while the first is the later.
  private long uncheckedAt;
  private long levelAt;

  /** {@code counting} reports at least the words that are above the promised ratio. */
  UncheckedWords(Supplier<CompletableFuture<Balance>> counting, MapSource maps) {
    reports = new SharedCall<>(counting);
    maps.subscribe(Runnable::run, this::follow);
  }

  /** For a router. The root counts once for all the routers that need it. */
  public static UncheckedWords askingTheRoot(SharedWork shared, MapSource maps) {
    return new UncheckedWords(() -> askTheRoot(shared, maps.current()), maps);
  }

  private static CompletableFuture<Balance> askTheRoot(SharedWork shared, ClusterMap map) {
    return shared
        .askAsOf(map.version(), new CountUneven(), COUNT_TIMEOUT)
        .thenApply(root -> Optional.ofNullable(root.answer()).orElseThrow());
  }

  /**
   * Has the root count the words on all servers, and tells whether they are within their caps. A
   * word between its cap and the promise could still pass that as its mean falls.
   */
  static CompletableFuture<Boolean> areLevel(SharedWork shared, MapSource maps) {
    return askTheRoot(shared, maps.current())
        .thenApply(report -> problemIn(report, maps.current(), Caps.LIMIT).isEmpty());
  }

  /** Makes this server count for routers. */
  public static void serve(SharedWork shared, BalanceClient client) {
    var counts = new SharedCall<>(() -> countUneven(client));
    shared.serve(new CountUneven(), counts::get);
  }

  /** Naming thousands of words is the costly part, and usually few are uneven. */
  private static CompletableFuture<Balance> countUneven(BalanceClient client) {
    return client
        .balance(FEW_WORDS)
        .thenCompose(
            worst ->
                worst.words().size() == FEW_WORDS && worst.words().getLast().ratio() > Caps.PROMISE
                    ? client.balance(WordTally.TRACKED_WORDS)
                    : CompletableFuture.completedFuture(worst));
  }

  /**
   * What is wrong with the words, if the map is otherwise green. It asks only while they are
   * unchecked, and never fails.
   */
  public CompletableFuture<Optional<String>> problem(ClusterMap green) {
    if (!isUnchecked(green)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long waitNanos = nanosUntilLanded();
    // The count is as of the newest map, whose moves searches do not see yet.
    Duration naming = Publications.namedWithin(green.servers().size());
    CompletableFuture<Optional<String>> verdict =
        Platform.after(Duration.ofNanos(waitNanos))
            .thenCompose(_ -> reports.get())
            .thenCompose(report -> Platform.after(naming).thenApply(_ -> report))
            .thenApply(report -> judge(green, report))
            .exceptionally(_ -> Optional.of(UNCOUNTED));
    // A count that comes too late for this caller still serves the next.
    return Platform.orElse(
        verdict, Optional.of(UNCOUNTED), PATIENCE.plus(naming).plusNanos(waitNanos));
  }

  /** A handover is no cause for a count, because claims go on. */
  private synchronized void follow(ClusterMap map) {
    if (map.version() <= last.version()) {
      return;
    }
    List<Group> changed = map.groupsChangedSince(last);
    List<Integer> sharedBefore = sharing;
    sharing = roles.in(map).sharing();
    boolean serversChanged =
        !map.serversChangedSince(last).isEmpty() || !sharing.equals(sharedBefore);
    if (serversChanged || !changed.isEmpty()) {
      changedAtNanos = Platform.nanoTime();
    }
    if (serversChanged
        || !map.pinnedWords().equals(last.pinnedWords())
        || changed.stream().anyMatch(group -> map.serving(group).size() < group.members().size())) {
      uncheckedAt = map.version();
    }
    last = map;
  }

  private boolean isUnchecked(ClusterMap map) {
    List<Edition> redefined =
        map.indexes().stream().map(Edition::searched).filter(each -> each.number() > 0).toList();
    synchronized (this) {
      follow(map);
      redefinitions.removeIf(edition -> edition.hasEnded(map));
      if (redefinitions.addAll(redefined)) {
        uncheckedAt = Math.max(uncheckedAt, map.version());
        changedAtNanos = Platform.nanoTime();
      }
      if (map.indexes().isEmpty()) {
        foundLevel(map);
      }
      return uncheckedAt > levelAt;
    }
  }

  private synchronized long nanosUntilLanded() {
    return Math.max(0, changedAtNanos + LANDING.toNanos() - Platform.nanoTime());
  }

  private synchronized void foundLevel(ClusterMap map) {
    levelAt = Math.max(levelAt, map.version());
  }

  private Optional<String> judge(ClusterMap map, Balance report) {
    Optional<String> problem = problemIn(report, map, Caps.PROMISE);
    if (problem.isEmpty()) {
      foundLevel(map);
    }
    return problem;
  }

  private static Optional<String> problemIn(Balance report, ClusterMap map, double limit) {
    if (map.servers().stream()
        .filter(ServerInfo::live)
        .anyMatch(server -> report.missing().contains(server.name()))) {
      return Optional.of(UNCOUNTED);
    }
    List<String> indexes = map.indexes().stream().map(IndexInfo::name).toList();
    List<String> over =
        report.words().stream()
            .filter(word -> indexes.contains(word.index()))
            .filter(word -> word.ratio() > limit && !word.nearItsBest())
            .map(word -> "%s in [%s]".formatted(word.word(), word.index()))
            .toList();
    if (over.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "Moves have yet to level these words since a server, an index or a pin changed: %s."
            .formatted(Health.names(over)));
  }
}
