package io.evenkeel.statistics;

import static java.util.Collections.disjoint;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.SpacedCall;
import io.evenkeel.statistics.Publisher.Size;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * How the root learns the indexes' sizes. One poll of the servers covers all editions. The root
 * polls once a period while the answers change, and otherwise waits for a server to say that it has
 * changed. Confined to a loop.
 */
final class Sizes {
  static final Duration PERIOD = Duration.ofSeconds(1);
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** For a server whose word cannot reach the root, and for counts that are due by their age. */
  private static final Duration LONGEST_QUIET = Duration.ofMinutes(1);

  /** A refresh makes a request for each index, and those share a poll or two. */
  private static final Duration GAP = Duration.ofMillis(10);

  /** When writes begin everywhere, the first few servers to say so are enough. */
  private static final int TELLERS_PER_PERIOD = 64;

  /**
   * @param excused the servers that are {@linkplain Counters excused} in each edition
   * @param row the root's {@link VersionNumbers#highestRow}
   */
  record Ask(
      List<Edition> editions,
      @Since(Counters.LEVEL) Map<Edition, List<Integer>> excused,
      @Since(Counters.LEVEL) Long row)
      implements Question<Answer> {
    Ask {
      excused = Objects.requireNonNullElse(excused, Map.of());
      row = Objects.requireNonNullElse(row, 0L);
    }
  }

  /** It has the servers' {@link VersionNumbers#highestRow}. */
  record Answer(Map<Edition, Size> sizes, @Since(Counters.LEVEL) Long row) {
    Answer {
      row = Objects.requireNonNullElse(row, 0L);
    }

    Answer plus(Answer other) {
      var sum = new LinkedHashMap<>(sizes);
      other.sizes.forEach((edition, size) -> sum.merge(edition, size, Size::plus));
      return new Answer(sum, Math.max(row, other.row));
    }
  }

  /** A server's sizes are no longer those that it last gave. */
  record Changed() implements NodeRequest<Boolean> {}

  /** The sums, the ids of the servers that gave no answer, and those that were excused. */
  record Poll(
      Map<Edition, Size> sizes, List<Integer> missing, Map<Edition, List<Integer>> excused) {
    List<Integer> excused(Edition edition) {
      return excused.getOrDefault(edition, List.of());
    }
  }

  private final Loop loop;
  private final Calls calls;
  private final Tree tree;
  private final MapSource maps;
  private final BiFunction<Edition, Counters, Size> own;
  private final ShapeCache<Optional<Set<Integer>>> usualCounters =
      new ShapeCache<>(map -> new Counters(map, List.of()).all());
  private final SpacedCall<Poll> polls;
  private final VersionNumbers numbers;

  // As any server.
  private Map<Edition, Size> given = Map.of();
  private Map<Edition, List<Integer>> excused = Map.of();
  private long givenNanos;
  private int turn;

  // As the root.
  private Poll last = new Poll(Map.of(), List.of(), Map.of());
  private ClusterMap polledIn = ClusterMap.EMPTY;
  private boolean unsettled;
  private long toldRow;
  private int rivalsFound;

  Sizes(
      Loop loop,
      Calls calls,
      Tree tree,
      MapSource maps,
      BiFunction<Edition, Counters, Size> own,
      VersionNumbers numbers) {
    this.numbers = numbers;
    this.loop = loop;
    this.calls = calls;
    this.tree = tree;
    this.maps = maps;
    this.own = own;
    givenNanos = loop.nowNanos();
    polls = new SpacedCall<>(loop, () -> GAP, this::gather);
    loop.execute(() -> turn = loop.random().nextInt());
    tree.register(Ask.class, loop, this::answer, Answer::plus);
    calls.serve(
        Changed.class,
        loop,
        _ -> {
          unsettled = true;
          return completedFuture(true);
        });
  }

  /** From a poll that begins after this call. */
  CompletableFuture<Poll> poll() {
    return polls.get();
  }

  /** How many of this server's polls have shown that another root had published meanwhile. */
  int rivalsFound() {
    return rivalsFound;
  }

  /** To be called once a period. Says whether this server, as the root, is about to poll. */
  boolean tick() {
    loop.requireInLoop();
    ClusterMap map = maps.current();
    ServerInfo root = tree.root();
    if (root == null || map.indexes().isEmpty()) {
      return false;
    }
    if (!tree.isRoot()) {
      int turns = Math.ceilDiv(map.servers().size(), TELLERS_PER_PERIOD);
      boolean unasked = wasAskedOver(PERIOD.multipliedBy(3).dividedBy(2));
      if (Math.floorMod(turn++, turns) == 0 && unasked && hasChanged(map)) {
        var _ = calls.call(root.address(), new Changed(), TIMEOUT);
      }
      return false;
    }
    boolean due =
        unsettled
            || toldRow != numbers.highestRow()
            || !ShapeCache.isSame(polledIn, map)
            || wasAskedOver(LONGEST_QUIET)
            || hasChanged(map);
    unsettled = false;
    polledIn = map;
    if (due) {
      var _ = poll();
    }
    return due;
  }

  private boolean wasAskedOver(Duration ago) {
    return loop.nowNanos() - givenNanos > ago.toNanos();
  }

  private boolean hasChanged(ClusterMap map) {
    return !measure(Edition.all(map)).equals(given);
  }

  private CompletableFuture<Answer> answer(Ask ask) {
    excused = ask.excused;
    given = measure(ask.editions);
    givenNanos = loop.nowNanos();
    numbers.heard(ask.row);
    return completedFuture(new Answer(given, numbers.highestRow()));
  }

  private Map<Edition, Size> measure(List<Edition> editions) {
    var sizes = new LinkedHashMap<Edition, Size>();
    ClusterMap map = maps.current();
    for (Edition edition : editions) {
      Size size = own.apply(edition, new Counters(map, excused.getOrDefault(edition, List.of())));
      sizes.put(
          edition, size.ready() ? size : new Size(size.listings(), size.stamp(), false, self(map)));
    }
    return sizes;
  }

  private List<Integer> self(ClusterMap map) {
    return map.servers().stream()
        .filter(each -> each.live() && each.address().equals(calls.self()))
        .map(ServerInfo::id)
        .toList();
  }

  /** If it shows that other servers are to be excused, it is made again, unless it was slow. */
  private CompletableFuture<Poll> gather() {
    long startNanos = loop.nowNanos();
    return gatherOnce()
        .thenComposeAsync(
            poll ->
                poll.excused.equals(toExcuse()) || loop.nowNanos() - startNanos > PERIOD.toNanos()
                    ? completedFuture(poll)
                    : gatherOnce(),
            loop);
  }

  private CompletableFuture<Poll> gatherOnce() {
    var ask = new Ask(Edition.all(maps.current()), toExcuse(), numbers.highestRow());
    return tree.gather(ask, TIMEOUT).thenApplyAsync(gathered -> note(ask, gathered), loop);
  }

  /** Those that the last poll found silent or unready. The map tells of those that are down. */
  private Map<Edition, List<Integer>> toExcuse() {
    ClusterMap map = maps.current();
    var all = new LinkedHashMap<Edition, List<Integer>>();
    if (map.featureLevel() >= Counters.LEVEL) {
      List<Integer> silent = last.missing.stream().filter(id -> map.server(id).live()).toList();
      last.sizes.forEach(
          (edition, size) ->
              all.put(edition, Stream.concat(silent.stream(), size.unready().stream()).toList()));
      all.values().removeIf(List::isEmpty);
    }
    return all;
  }

  private Poll note(Ask ask, Gathered<Answer> gathered) {
    Answer answer = gathered.answer();
    if (answer != null && answer.row > numbers.highestRow()) {
      rivalsFound++;
      numbers.heard(answer.row);
    }
    toldRow = ask.row;
    var poll = new Poll(answer == null ? Map.of() : answer.sizes, gathered.missing(), ask.excused);
    unsettled |= !poll.equals(last) || anyIsSilent(poll.missing);
    last = poll;
    return poll;
  }

  /** Whether every listing is counted, given those that a poll excused, without these servers. */
  boolean isWhole(Poll poll, Edition edition, List<Integer> missing, ClusterMap asOf) {
    Size size = poll.sizes.get(edition);
    List<Integer> spared = poll.excused(edition);
    // A rise of the feature level is no change of shape.
    Optional<Set<Integer>> counters =
        spared.isEmpty() && asOf.featureLevel() >= Counters.LEVEL
            ? usualCounters.in(asOf)
            : new Counters(asOf, spared).all();
    return size != null
        && (size.ready() || !size.unready().isEmpty())
        && counters
            .filter(all -> disjoint(all, missing) && disjoint(all, size.unready()))
            .isPresent();
  }

  /** Whether any of these servers is taken to be running. */
  boolean anyIsSilent(List<Integer> missing) {
    return missing.stream().anyMatch(id -> maps.current().server(id).live());
  }
}
