package io.evenkeel.placement.steward;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.MemberSwap;
import io.evenkeel.map.Seats;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.Trios;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.steward.StuckWords.State;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Swaps groups' members until each server is in few {@link Trios}, in a cluster that was laid out
 * without them or has since changed much. Fewer neighbours could leave a word no way to be level,
 * so each swap is first proved to leave room for every word. See journal/trios.md.
 */
final class TrioSwaps {
  private static final Logger LOG = LoggerFactory.getLogger(TrioSwaps.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The cluster must have been calm for so long. A lost server's successor often comes sooner. */
  static final Duration CALM = Duration.ofMinutes(10);

  /** A swap's change has this long to show in the map before the next is looked for. */
  private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each search takes some milliseconds of the bank's thread. */
  private static final int SEARCHES_AT_ONCE = 2;

  private static final int GROUPS_PER_CHANGING = 32;

  /** So much of each limit is left unused, or a word that just fits would soon be regrouped. */
  private static final int SPARE_ONE_IN = 32;

  private final Loop loop;
  private final Tree tree;
  private final Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks;
  private final Consumer<Command> coordinators;
  private CompletableFuture<?> checking = completedFuture(null);
  private long seenNanos;
  private long dueNanos;

  /** Servers take turns. */
  private int next;

  /** Whether any swap was made, or put off for another, since the first server's turn. */
  private boolean unfinished;

  TrioSwaps(
      Loop loop,
      Tree tree,
      Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks,
      Consumer<Command> coordinators) {
    this.loop = loop;
    this.tree = tree;
    this.withAmpleDisks = withAmpleDisks;
    this.coordinators = coordinators;
    seenNanos = loop.nowNanos();
    dueNanos = seenNanos + CALM.toNanos();
  }

  /** {@code idle} tells that no word is stuck, and that no drain waits for the words. */
  void see(State state, boolean idle) {
    loop.requireInLoop();
    long now = loop.nowNanos();
    if (now - seenNanos > CALM.toNanos() || !isCalm(state.map())) {
      dueNanos = now + CALM.toNanos();
    }
    seenNanos = now;
    if (now - dueNanos >= 0
        && idle
        && state.whole()
        && checking.isDone()
        && state.overTheirLimits().isEmpty()) {
      dueNanos = now + GAP_NANOS;
      find(state.map()).ifPresent(swap -> checking = check(swap, state));
    }
  }

  private static boolean isCalm(ClusterMap map) {
    return !map.isSplitting()
        && map.servers().stream()
            .allMatch(
                each ->
                    each.state() == ServerInfo.State.GONE
                        || (each.state() == ServerInfo.State.UP && !each.fillsNow()));
  }

  /** No server takes part in two changes at once, so each swap's proof stands by itself. */
  private Optional<MemberSwap> find(ClusterMap map) {
    List<Group> changing =
        map.groups().stream()
            .filter(group -> !map.allMembersServe(group) || !group.leavingOwners().isEmpty())
            .toList();
    if (changing.size() + 2 > Math.max(2, map.groups().size() / GROUPS_PER_CHANGING)) {
      return Optional.empty();
    }
    var busy = new BitSet();
    for (Group group : changing) {
      Stream.concat(group.members().stream(), group.owners().stream()).forEach(busy::set);
    }
    Trios trios = Trios.of(map);
    var seats = new Seats(map, trios, (group, _) -> group.members().stream().noneMatch(busy::get));
    unfinished |= !changing.isEmpty();
    Optional<MemberSwap> found = Optional.empty();
    for (int searches = 0; found.isEmpty() && searches < SEARCHES_AT_ONCE; next++) {
      if (next >= map.servers().size()) {
        dueNanos += unfinished ? 0 : CALM.toNanos();
        unfinished = false;
        next = 0;
        break;
      } else if (trios.isScattered(next) && !busy.get(next)) {
        searches++;
        found = seats.bestSwap(next);
      }
    }
    return found;
  }

  private CompletableFuture<?> check(MemberSwap swap, State state) {
    ClusterMap map = state.map();
    List<Integer> servers =
        Stream.of(swap.group(), swap.partner())
            .flatMap(group -> map.group(group).members().stream())
            .distinct()
            .toList();
    var question = new CountGroups(state.counted().hashes(), List.of());
    Set<Integer> joiners = Set.of(swap.leaver(), swap.joiner());
    return Futures.all(
            servers.stream().map(id -> tree.askOne(map.server(id), question, TIMEOUT)).toList())
        .thenAcceptBothAsync(
            withAmpleDisks.apply(joiners),
            (answers, ample) -> {
              var counts = new HashMap<Integer, Map<Integer, int[]>>();
              for (int i = 0; i < servers.size(); i++) {
                CountsBy answer = answers.get(i).answer();
                if (answer == null) {
                  return;
                }
                counts.put(servers.get(i), answer.byId());
              }
              if (ample.containsAll(joiners) && leavesRoom(swap, state, counts)) {
                LOG.info("Members change places, to make fewer trios: {}", swap);
                MemberSwap.commands(List.of(swap), map).forEach(coordinators);
                unfinished = true;
                dueNanos = Math.max(dueNanos, loop.nowNanos() + GAP_NANOS);
              }
            },
            loop);
  }

  /**
   * Whether each word's listings in the two groups would fit on their new members, with no other
   * listing moved. The counts are by server and group.
   */
  private static boolean leavesRoom(
      MemberSwap swap, State state, Map<Integer, Map<Integer, int[]>> counts) {
    List<List<Integer>> members =
        new ArrayList<>(state.map().groups().stream().map(Group::members).toList());
    swap.applyTo(members);
    int words = state.counted().size();
    int[] inGroup = new int[words];
    int[] inPartner = new int[words];
    var inOthers = new HashMap<Integer, int[]>();
    counts.forEach(
        (server, byGroup) -> {
          int[] others = inOthers.computeIfAbsent(server, _ -> new int[words]);
          byGroup.forEach(
              (group, some) -> {
                int[] sum =
                    group == swap.group() ? inGroup : group == swap.partner() ? inPartner : others;
                for (int slot = 0; slot < words; slot++) {
                  sum[slot] += some[slot];
                }
              });
        });
    int[] limits =
        IntStream.range(0, words)
            .map(state::limit)
            .map(limit -> limit - limit / SPARE_ONE_IN)
            .toArray();
    int[] groupRoom = roomOn(members.get(swap.group()), inOthers, limits);
    int[] partnerRoom = roomOn(members.get(swap.partner()), inOthers, limits);
    int[] bothRoom = roomOn(inOthers.keySet(), inOthers, limits);
    return IntStream.range(0, words)
        .allMatch(
            slot ->
                inGroup[slot] <= groupRoom[slot]
                    && inPartner[slot] <= partnerRoom[slot]
                    && inGroup[slot] + inPartner[slot] <= bothRoom[slot]);
  }

  private static int[] roomOn(Iterable<Integer> servers, Map<Integer, int[]> taken, int[] limits) {
    int[] room = new int[limits.length];
    for (int server : servers) {
      int[] has = requireNonNull(taken.get(server));
      for (int slot = 0; slot < room.length; slot++) {
        room[slot] += Math.max(0, limits[slot] - has[slot]);
      }
    }
    return room;
  }
}
