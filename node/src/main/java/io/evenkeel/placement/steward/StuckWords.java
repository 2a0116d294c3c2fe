package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.report.Questions.Name;
import io.evenkeel.placement.report.Questions.Names;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.Influx;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.Spread;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Waivers;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one list of the words that hold up writes or are over their limits. Moves level each {@link
 * StuckWord}, if need be after a {@link Regrouping}.
 */
final class StuckWords {
  private static final Logger LOG = LoggerFactory.getLogger(StuckWords.class);

  /**
   * Judging a word goes through every group, on the bank's thread. So words take turns, as many at
   * once as make this many groups.
   */
  private static final int JUDGED_AT_ONCE = 12_000;

  /** Judging takes another trip through the tree. */
  private static final long JUDGED_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Sums move in steps, so a shorter look takes rising words for stuck ones. The moves that are
   * then forced count on two servers, and take the room that a load needs.
   */
  private static final long RISING_WITHIN_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final Duration GROWN_WITHIN = Duration.ofSeconds(2);

  /** In a longer gap between two reviews, the root or a server stood still. */
  private static final long LONGEST_STEP_NANOS = Duration.ofMillis(1_500).toNanos();

  /**
   * How the words stand.
   *
   * @param tally by slot
   * @param whole whether every running server is counted
   * @param leaving the servers that are left out, because they are about to be drained
   */
  record State(WordTally tally, Means means, boolean whole, ClusterMap map, List<Integer> leaving) {
    State(WordTally tally, Means means, boolean whole, ClusterMap map) {
      this(tally, means, whole, map, List.of());
    }

    SteeredWords counted() {
      return means.words();
    }

    /** The highest cap that keeps the promise, for the word in that slot. */
    int limit(int slot) {
      long word = counted().hashes()[slot];
      float floor = means.pinned().contains(word) ? 0 : means.floors().trackedFrom(word);
      return Caps.at(Math.max(tally.mean(slot), Math.max(Means.FLOOR, Caps.FLOOR_PART * floor)));
    }

    /** The state without these servers, which has that tally. */
    State without(List<Integer> servers, WordTally rest) {
      return new State(
          rest, Means.of(counted(), rest.means(), means.pinned()), whole, map, servers);
    }

    boolean isTracked(long word) {
      float from = means.pinned().contains(word) ? Means.FLOOR : means.floors().trackedFrom(word);
      int slot = counted().slotOf(word);
      return slot >= 0 && means.bySlot()[slot] >= from;
    }

    boolean isUnsearched(int space) {
      return CountedEdition.of(map.indexes()).stream()
          .anyMatch(each -> each.wordSpace() == space && !each.searched());
    }

    /** The members that moves can give the group's listings to, or all if there is none. */
    List<Integer> reachable(Group group) {
      List<Integer> able =
          BalanceRoles.takers(map, group.members()).stream()
              .filter(id -> map.serves(id, group) && !leaving.contains(id))
              .toList();
      return able.isEmpty() ? group.members() : able;
    }

    /** Whether no group is changing hands, or is about to. */
    boolean isAtRest() {
      return isSettled()
          && !map.isSplitting()
          && map.servers().stream().noneMatch(each -> each.state() == ServerInfo.State.DRAINING);
    }

    List<Long> overTheirLimits() {
      return IntStream.range(1, counted().size())
          .filter(slot -> tally.max()[slot] > limit(slot))
          .mapToObj(slot -> counted().hashes()[slot])
          .toList();
    }

    boolean isNearItsLimit(long word) {
      int slot = counted().slotOf(word);
      return slot >= 0 && tally.max()[slot] >= limit(slot) - 2 - limit(slot) / 50;
    }

    long sum(long word) {
      int slot = counted().slotOf(word);
      return slot < 0 ? 0 : tally.sums()[slot];
    }

    /** Whether the map has any of these servers as running. */
    boolean anyRuns(List<Integer> servers) {
      return servers.stream().anyMatch(id -> id < map.servers().size() && map.server(id).live());
    }

    /** A word that is not tracked yet must be level too, because one write can make it so. */
    double worstAgainstFloor() {
      return IntStream.range(1, counted().size())
          .mapToDouble(
              slot ->
                  tally.max()[slot]
                      / Math.max(
                          tally.mean(slot), means.floors().trackedFrom(counted().hashes()[slot])))
          .max()
          .orElse(0);
    }

    /** Whether every listing can reach every member of its group, and none is about to leave. */
    boolean isSettled() {
      return whole
          && map.groups().stream()
              .allMatch(group -> map.allMembersServe(group) && group.leavingOwners().isEmpty());
    }
  }

  private final Tree tree;
  private final Loop loop;
  private final Duration timeout;
  private final BooleanSupplier coordinated;
  private final Regrouping regrouping;

  // The one that was judged longest ago is first.
  private final LinkedHashMap<Long, StuckWord> words = new LinkedHashMap<>();
  private final Map<Long, String> names = new HashMap<>();
  private long reviewedAtNanos;
  private long judgedAtNanos;
  private final Gridlocks gridlocks = new Gridlocks();
  private final Influx growth = new Influx();
  private @Nullable State before;
  private @Nullable State last;
  private long lastAtNanos;
  private boolean loading;

  /** While {@code coordinated} is false nothing can move, which is no fault of any word. */
  StuckWords(
      Tree tree, Loop loop, Duration timeout, BooleanSupplier coordinated, Regrouping regrouping) {
    this.regrouping = regrouping;
    this.tree = tree;
    this.loop = loop;
    this.timeout = timeout;
    this.coordinated = coordinated;
    judgedAtNanos = loop.nowNanos() - JUDGED_EVERY_NANOS;
  }

  boolean holdsWrites() {
    return words.values().stream().anyMatch(StuckWord::isHeld);
  }

  Map<Long, Aim> aims() {
    loop.requireInLoop();
    var aims = new HashMap<Long, Aim>();
    words.forEach((word, stuck) -> aims.put(word, stuck.aim()));
    return aims;
  }

  /** The text of the words that are excused, or were and are not level yet, by their hashes. */
  Map<Long, String> unlevelable() {
    return Map.copyOf(names);
  }

  /** The bounds that must give way, as of this review. */
  Waivers waivers(State state) {
    Map<Integer, Long> over =
        words.entrySet().stream()
            .filter(each -> state.whole() && each.getValue().isOverItsCap())
            .collect(
                Collectors.groupingBy(
                    each -> WordKeys.spaceOf(each.getKey()), Collectors.counting()));
    return gridlocks.see(
        over, state.tally().sums()[SteeredWords.TOTAL], state::isUnsearched, loop.nowNanos());
  }

  /** The named words that are tracked and may yet be levelled, ascending. */
  List<Long> pending(State state) {
    return names.keySet().stream()
        .filter(word -> state.isTracked(word) && !regrouping.hasGivenUp(word))
        .sorted()
        .toList();
  }

  /**
   * Notes that writes have been waiting long for these words. They no longer complain of the words
   * that are excused, but may need those to stay so.
   */
  void hold(Collection<Long> holders) {
    loop.requireInLoop();
    Set<Integer> spaces = spacesOf(holders.stream());
    List<Long> excused = jamming().filter(word -> spaces.contains(WordKeys.spaceOf(word))).toList();
    Stream.concat(holders.stream(), excused.stream())
        .forEach(word -> listed(word).holds(loop.nowNanos()));
  }

  /**
   * The same, but for those that a load has just raised, and those whose caps only trail their
   * limits.
   */
  void holdUnlessRising(Collection<Long> holders, State state) {
    loop.requireInLoop();
    if (last == null || loop.nowNanos() - lastAtNanos >= RISING_WITHIN_NANOS) {
      before = last;
      last = state;
      lastAtNanos = loop.nowNanos();
    }

    loading = growth.isFast(state.tally().mean(SteeredWords.TOTAL), GROWN_WITHIN, loop.nowNanos());
    hold(
        holders.stream()
            .filter(
                word ->
                    !isRising(word, state)
                        && (words.containsKey(word) || state.isNearItsLimit(word)))
            .toList());
    if (!holders.isEmpty() && !loading) {
      // An untracked word that is over its limit keeps the floor up, and so holds the others'
      // credit.
      hold(
          state.overTheirLimits().stream()
              .filter(
                  word ->
                      state.sum(word)
                          < state.tally().servers() * state.means().floors().trackedFrom(word))
              .toList());
    }
  }

  private boolean isRising(long word, State state) {
    return loading && (before == null || state.sum(word) > before.sum(word));
  }

  private Stream<Long> jamming() {
    return words.keySet().stream().filter(word -> listed(word).jams());
  }

  private static Set<Integer> spacesOf(Stream<Long> some) {
    return some.map(WordKeys::spaceOf).collect(Collectors.toSet());
  }

  private StuckWord listed(long word) {
    return words.computeIfAbsent(word, _ -> new StuckWord(loop.nowNanos()));
  }

  /** Brings the list up to date. It never fails. */
  CompletableFuture<Void> review(State state) {
    loop.requireInLoop();
    List<Long> over = state.overTheirLimits();
    boolean settled = !(over.isEmpty() && words.isEmpty()) && state.isSettled();
    if (settled) {
      over.forEach(this::listed);
    }
    words.keySet().removeIf(word -> state.means().words().slotOf(word) < 0);
    see(state, settled);
    words.values().removeIf(StuckWord::isOver);
    long[] judged =
        words.entrySet().stream()
            .filter(each -> each.getValue().needsJudging() && (settled || each.getValue().isHeld()))
            .limit(Math.ceilDiv(JUDGED_AT_ONCE, state.map().groups().size()))
            .mapToLong(Map.Entry::getKey)
            .toArray();
    // A named word's cap follows its judgements, so those cannot wait.
    if (judged.length == 0
        || (names.isEmpty() && loop.nowNanos() - judgedAtNanos < JUDGED_EVERY_NANOS)) {
      return name(state);
    }
    judgedAtNanos = loop.nowNanos();
    return tree.gather(new CountGroups(judged, state.leaving()), timeout)
        .thenComposeAsync(
            counts -> {
              judge(judged, counts, state);
              return name(state);
            },
            loop);
  }

  /** Whether every word is level, or as near to that as moves and other members can take it. */
  boolean areAtTheirBest(State state) {
    List<Long> pending = pending(state);
    return state.overTheirLimits().stream()
        .allMatch(
            word ->
                names.containsKey(word)
                    && !pending.contains(word)
                    && state.tally().max()[state.counted().slotOf(word)] <= listed(word).cap());
  }

  /** A word that holds no write has time while servers fill, since that goes at a measured pace. */
  private void see(State state, boolean settled) {
    long now = loop.nowNanos();
    long step = Math.min(now - reviewedAtNanos, LONGEST_STEP_NANOS);
    reviewedAtNanos = now;
    if (words.isEmpty()) {
      return;
    }
    boolean moving = state.whole() && coordinated.getAsBoolean();
    boolean due = settled && state.map().servers().stream().noneMatch(ServerInfo::fillsNow);
    WordTally tally = state.tally();
    Set<Integer> jammed = spacesOf(jamming());
    words.forEach(
        (word, stuck) -> {
          int slot = state.counted().slotOf(word);
          long movingNanos = moving && (due || stuck.isHeld()) && !isRising(word, state) ? step : 0;
          stuck.see(
              tally.max()[slot],
              tally.sums()[slot],
              state.limit(slot),
              movingNanos,
              jammed.contains(WordKeys.spaceOf(word)),
              now);
        });
  }

  private void judge(long[] judged, Gathered<CountsBy> counts, State state) {
    CountsBy byGroup = counts.answer();
    if (byGroup == null || (state.whole() && state.anyRuns(counts.missing()))) {
      return;
    }
    var narrow = new LinkedHashMap<Long, SwapSearch.Word>();
    int servers = state.tally().servers();
    for (int i = 0; i < judged.length; i++) {
      StuckWord stuck = listed(judged[i]);
      SortedMap<Integer, Integer> listings = listingsOf(byGroup, i, state.map());
      stuck.judge(holdings(listings, state), servers, state.isTracked(judged[i]));
      words.putLast(judged[i], stuck);
      int limit = Caps.at(listings.values().stream().mapToDouble(n -> n).sum() / servers);
      if (stuck.bound() > limit && state.isTracked(judged[i])) {
        narrow.put(judged[i], new SwapSearch.Word(listings, limit, state.leaving()));
      }
    }
    if (!narrow.isEmpty() && state.isAtRest()) {
      regrouping.see(narrow, state.map());
    }
  }

  private CompletableFuture<Void> name(State state) {
    names.keySet().removeIf(word -> !words.containsKey(word) || !listed(word).isNamed());
    regrouping.retain(word -> words.containsKey(word) && listed(word).isNamed());
    long[] nameless =
        words.entrySet().stream()
            .filter(each -> each.getValue().isNamed() && !names.containsKey(each.getKey()))
            .mapToLong(Map.Entry::getKey)
            .toArray();
    if (nameless.length == 0) {
      return completedFuture(null);
    }
    return tree.gather(new Name(nameless), timeout)
        .thenAcceptAsync(
            named -> {
              Names found = named.answer() == null ? Names.NONE : named.answer();
              Arrays.stream(nameless).forEach(word -> names.put(word, found.of(word)));
              LOG.warn(
                  "Moves cannot keep {} more words within their limits. One is {}: its mean is {}, and its busiest server cannot have under {}",
                  nameless.length,
                  found.of(nameless[0]),
                  Math.round(state.tally().mean(state.counted().slotOf(nameless[0]))),
                  listed(nameless[0]).bound());
            },
            loop);
  }

  private static SortedMap<Integer, Integer> listingsOf(CountsBy byGroup, int at, ClusterMap map) {
    var listings = new TreeMap<Integer, Integer>();
    byGroup.byId().forEach((group, counts) -> listings.put(group, counts[at]));
    listings.values().removeIf(count -> count == 0);
    return listings.headMap(map.groups().size());
  }

  private static List<Spread.Holding> holdings(Map<Integer, Integer> byGroup, State state) {
    return byGroup.entrySet().stream()
        .map(
            each ->
                new Spread.Holding(
                    each.getValue(), state.reachable(state.map().group(each.getKey()))))
        .toList();
  }
}
