package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Trios;
import io.evenkeel.map.WithTrios;
import io.evenkeel.placement.report.Questions.CountGroups;
import io.evenkeel.placement.report.Questions.CountsBy;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.Spread;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Thirty servers in three zones, with members drawn at random, and one word. */
@WithTrios
class TrioSwapsTest {
  private static final int SERVERS = 30;
  private static final int GROUPS = 4 * SERVERS;
  private static final SteeredWords LIST = SteeredWords.NONE.revised(new long[] {1}, new long[0]);

  private final SimWorld world = new SimWorld(1);
  private final ClusterMap first = drawnAtRandom();
  private final List<SimNode> nodes =
      first.servers().stream().map(each -> world.boot(each.address())).toList();
  private final LocalCoordinator maps = new LocalCoordinator(first, nodes.getFirst());
  private final Tree tree =
      IntStream.range(0, SERVERS).mapToObj(this::counting).toList().getFirst();
  private final List<Command> asked = new ArrayList<>();

  /** The word's listings, by server and group. */
  private final int[][] listings = new int[SERVERS][GROUPS];

  private boolean ampleDisks = true;
  private final TrioSwaps swaps =
      new TrioSwaps(
          nodes.getFirst(),
          tree,
          some -> completedFuture(ampleDisks ? some : Set.of()),
          asked::add);
  private int copies;

  @Test
  void serversEndWithFewNeighboursAndKeepTheirZonesAndLoads() {
    first.groups().forEach(group -> put(group, 30));
    level();
    maps.apply(first.raising(17));
    assertThat(meanNeighbours()).isGreaterThan(13);

    see(TrioSwaps.CALM.minusSeconds(5));
    assertThat(copies).isZero();
    see(TrioSwaps.CALM);

    assertThat(meanNeighbours()).isBetween(6.0, 8.5);
    assertThat(copies).isLessThan(3 * GROUPS / 2);
    assertThat(maps.current().groups())
        .allMatch(group -> group.members().stream().map(id -> id % 3).distinct().count() == 3);
    assertThat(IntStream.range(0, SERVERS))
        .allMatch(id -> maps.current().groupsOf(id).size() == 12);
    copies = 0;
    see(TrioSwaps.CALM.multipliedBy(2));
    assertThat(copies).isZero();
  }

  @Test
  void aWordThatNeedsManyNeighboursKeepsThem() {
    first.groups().stream()
        .filter(group -> group.members().stream().anyMatch(id -> id < 3))
        .forEach(group -> put(group, 100));
    level();
    maps.apply(first.raising(17));
    assertThat(Spread.best(holdings())).isLessThanOrEqualTo(state().limit(1));

    see(TrioSwaps.CALM.multipliedBy(2));

    assertThat(copies).isPositive();
    assertThat(Spread.best(holdings())).isLessThanOrEqualTo(state().limit(1));
  }

  @Test
  void nothingIsCopiedToADiskThatIsLow() {
    ampleDisks = false;
    maps.apply(first.raising(17));
    see(TrioSwaps.CALM.multipliedBy(2));

    assertThat(copies).isZero();
  }

  @Test
  void nothingIsCopiedWhileAServerIsDown() {
    maps.apply(first.raising(17));
    maps.apply(new Command.MarkServer(first.server(7).replica(), false));

    see(TrioSwaps.CALM.multipliedBy(2));

    assertThat(copies).isZero();
  }

  private void see(Duration time) {
    for (long second = 0; second < time.toSeconds(); second++) {
      swaps.see(state(), /* idle= */ true);
      world.runFor(Duration.ofSeconds(1));
      asked.forEach(command -> carryOut((Command.SetMembers) command));
      if (!asked.isEmpty()) {
        level();
      }
      asked.clear();
    }
  }

  private void carryOut(Command.SetMembers change) {
    copies++;
    maps.apply(change);
    int id = change.group();
    List<Integer> members = group(id).members();
    int leaver = group(id).leavingOwners().getFirst();
    var all = new ArrayList<>(members);
    all.add(leaver);
    sync(id, all);
    maps.apply(new Command.DropOwner(id, group(id).epoch(), 0, leaver, maps.current().version()));
    sync(id, members);
    listings[members.getLast()][id] += listings[leaver][id];
    listings[leaver][id] = 0;
  }

  private void sync(int id, List<Integer> servers) {
    var replicas = servers.stream().map(each -> first.server(each).replica()).toList();
    maps.apply(new Command.ChangeGroup(id, group(id).epoch(), servers.getFirst(), replicas, false));
  }

  private Group group(int id) {
    return maps.current().group(id);
  }

  private void put(Group group, int count) {
    listings[group.leader()][group.id()] = count;
  }

  /** Moves listings one at a time to a member that has fewer. */
  private void level() {
    int[] totals = IntStream.range(0, SERVERS).map(this::total).toArray();
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Group group : maps.current().groups()) {
        for (int from : group.members()) {
          for (int to : group.members()) {
            if (listings[from][group.id()] > 0 && totals[from] > totals[to] + 1) {
              listings[from][group.id()]--;
              listings[to][group.id()]++;
              totals[from]--;
              totals[to]++;
              moved = true;
            }
          }
        }
      }
    }
  }

  private int total(int server) {
    return IntStream.of(listings[server]).sum();
  }

  private List<Spread.Holding> holdings() {
    return maps.current().groups().stream()
        .map(
            group ->
                new Spread.Holding(
                    group.members().stream().mapToInt(id -> listings[id][group.id()]).sum(),
                    group.members()))
        .toList();
  }

  private double meanNeighbours() {
    Trios trios = Trios.of(maps.current());
    return IntStream.range(0, SERVERS).flatMap(trios::neighbours).count() / (double) SERVERS;
  }

  private StuckWords.State state() {
    WordTally all =
        IntStream.range(0, SERVERS)
            .mapToObj(id -> WordTally.of(id, new int[] {1_200, total(id)}))
            .reduce(WordTally.NONE, WordTally::merge);
    return new StuckWords.State(all, Means.of(LIST, all.means(), Set.of()), true, maps.current());
  }

  private Tree counting(int id) {
    SimNode node = nodes.get(id);
    var own = new Tree(node.self(), maps, node.calls());
    own.register(CountGroups.class, node, _ -> completedFuture(countsOn(id)), (one, _) -> one);
    return own;
  }

  private CountsBy countsOn(int id) {
    Map<Integer, int[]> byGroup = new HashMap<>();
    for (Group group : maps.current().groupsOf(id)) {
      byGroup.put(group.id(), new int[] {100, listings[id][group.id()]});
    }
    return new CountsBy(byGroup);
  }

  /** Each of twelve rounds deals every server one seat. */
  private static ClusterMap drawnAtRandom() {
    var random = new SplittableRandom(1);
    var layout = new ArrayList<List<Integer>>();
    var order = new ArrayList<>(IntStream.range(0, SERVERS / 3).boxed().toList());
    while (layout.size() < GROUPS) {
      List<List<Integer>> round =
          order.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
      for (int zone = 0; zone < 3; zone++) {
        Collections.shuffle(order, random);
        for (int i = 0; i < order.size(); i++) {
          round.get(i).add(3 * order.get(i) + zone);
        }
      }
      layout.addAll(round);
    }
    var state = new MapState(3);
    state.apply(
        IntStream.range(0, SERVERS).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    state.apply(List.of(new Command.LayOut(layout)));
    return state.map();
  }
}
