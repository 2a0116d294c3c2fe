package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.WithTrios;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.sim.SimCoordinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner against groups that take one step of what it asks in each round. */
class GroupPlannerTest {
  private static final Duration GRACE = Duration.ofSeconds(60);

  private MapState state;
  private GroupPlanner planner;
  private long nowNanos;
  private boolean refusing = true;
  private int diskFull = -1;
  private int changes;
  private int mostAtOnce;

  @Test
  void aServerIsReplacedOnlyAfterTheGracePeriodAndInItsOwnZone() {
    start(12);
    lose(server -> server == 4);
    settle();
    assertThat(changes).isZero();

    settleAfter(GRACE);
    assertThat(map().groupsOf(4)).isEmpty();
    assertWholeAcrossZones(3);
    assertThat(changes).isEqualTo(12);
  }

  @Test
  void aGroupWithOneCopyLeftGetsNoGrace() {
    start(12);
    List<Integer> members = map().group(0).members();
    lose(members.subList(1, 3)::contains);
    settle();

    assertThat(map().group(0).inSync()).hasSizeGreaterThanOrEqualTo(2);
    assertThat(Health.of(map(), 12).unwritableGroups()).isZero();
  }

  @Test
  void serversThatAreOnlySilentGetAShortGraceEvenThen() {
    start(12);
    refusing = false;
    lose(map().group(0).members().subList(1, 3)::contains);
    settle();
    assertThat(changes).isZero();

    settleAfter(Duration.ofSeconds(10));
    assertThat(Health.of(map(), 12).unwritableGroups()).isZero();
  }

  @Test
  void aMemberThatReturnsBeforeItsReplacementHasACopyIsKept() {
    start(12);
    List<Integer> members = map().group(0).members();
    lose(members.subList(1, 3)::contains);
    apply(map().groups().stream().flatMap(this::nextStep).toList());
    apply(planner.plan(new Census(map()), _ -> true, Set.of(), nowNanos));
    assertThat(map().group(0).leavingOwners()).isNotEmpty();

    apply(
        members.stream()
            .<Command>map(id -> new Command.MarkServer(new Replica(id, 1), true))
            .toList());
    apply(planner.plan(new Census(map()), _ -> false, Set.of(), nowNanos));
    assertThat(map().group(0).members()).containsExactlyInAnyOrderElementsOf(members);
  }

  @ParameterizedTest
  @CsvSource({"4", "12"})
  void membersThatReturnBeforeTheyAreEmptiedTakeTheirSeatsBack(int servers) {
    start(servers);
    List<Group> before = map().groups();
    lose(server -> server == 1 || server == 2);
    planWithoutMoves();
    assertThat(map().groups()).anyMatch(group -> group.owners().size() == 4);

    for (int id : List.of(1, 2)) {
      apply(List.of(new Command.MarkServer(map().server(id).replica(), true)));
    }
    planWithoutMoves();

    for (Group group : before) {
      assertThat(map().group(group.id()).members())
          .containsExactlyInAnyOrderElementsOf(group.members());
    }
  }

  /** Copies are made, but no server's share is moved away. */
  private void planWithoutMoves() {
    for (int round = 0; round < 20; round++) {
      apply(
          map().groups().stream()
              .flatMap(this::nextStep)
              .filter(Command.ChangeGroup.class::isInstance)
              .toList());
      apply(planner.plan(new Census(map()), _ -> true, Set.of(), nowNanos));
    }
  }

  @Test
  void aServerThatAnswersButNeverCatchesUpIsReplacedAndLaterTriedAgain() {
    start(12);
    diskFull = 4;
    settle();
    settleAfter(GRACE.multipliedBy(4));
    assertThat(changes).isZero();

    settleAfter(GRACE);
    assertThat(map().groupsOf(4)).isEmpty();
    assertWholeAcrossZones(3);

    diskFull = -1;
    settleAfter(GRACE.multipliedBy(21));
    assertEven();
  }

  @Test
  void aStuckServerIsReplacedAfterOneGracePeriodAndGetsGroupsWhenItWorksAgain() {
    start(12);
    diskFull = 4;
    planner.noteStuck(4, true);
    settle();
    assertThat(changes).isZero();

    settleAfter(GRACE);
    assertThat(map().groupsOf(4)).isEmpty();

    diskFull = -1;
    planner.noteStuck(4, false);
    settle();
    assertEven();
  }

  @Test
  void aFullServerHandsOverItsGroupsAndGetsThemBackOnlyWithAmpleRoom() {
    start(12);
    settle();
    report(Level.FULL, server -> server == 4);
    assertThat(map().groupsOf(4)).isEmpty();
    assertWholeAcrossZones(3);

    report(Level.AMPLE, server -> server == 4);
    report(Level.LOW, server -> server == 4);
    settleAfter(GRACE);
    assertThat(changes).isEqualTo(12);

    report(Level.AMPLE, server -> server == 4);
    assertEven();
  }

  @Test
  void aServerThatIsAddedBesideALowDiskTakesNoGroupOutOfItsZone() {
    start(3);
    report(Level.LOW, server -> server == 1);
    apply(List.of(FirstAssignment.exampleServer(3)));
    settleAfter(GRACE);

    assertThat(map().groupsOf(3)).isNotEmpty();
    assertWholeAcrossZones(3);
  }

  @Test
  void aZoneWithNoRoomIsNotWaitedFor() {
    start(12);
    report(Level.LOW, server -> server % 3 == 0);
    report(Level.FULL, server -> server == 0);

    assertThat(map().groupsOf(0)).isEmpty();
  }

  @Test
  void nearlyFullServersRelieveNobodyButReplaceLostCopies() {
    start(12);
    report(Level.LOW, _ -> true);
    long version = map().version();
    report(Level.FULL, server -> server == 1);
    assertThat(map().version()).isEqualTo(version);

    loseForGood(server -> server == 4);
    assertWholeAcrossZones(3);
    assertThat(map().groupsOf(1)).hasSize(12);
  }

  @Test
  void aServerThatKeepsFillingIsEmptiedEverMoreSeldom() {
    start(3);
    for (int graces : List.of(1, 2, 4, 8, 16)) {
      diskFull = 2;
      report(Level.FULL, server -> server == 2);
      settleAfter(GRACE.multipliedBy(graces).minusSeconds(1));
      assertThat(map().groups()).allMatch(group -> group.members().contains(2));
      settleAfter(Duration.ofSeconds(1));
      assertThat(map().groupsOf(2)).isEmpty();

      diskFull = -1;
      report(Level.LOW, server -> server == 2);
      assertWholeAcrossZones(3);
    }
  }

  @Test
  void aGroupWithNoCopyWaitsForItsMembers() {
    start(12);
    List<Integer> members = map().group(0).members();
    loseForGood(members::contains);

    assertThat(map().group(0).members()).isEqualTo(members);
  }

  @Test
  void withNowhereToCopyToAGroupKeepsItsMemberUntilThatIsDeclaredLost() {
    start(3);
    loseForGood(server -> server == 2);
    assertThat(changes).isZero();

    apply(List.of(new Command.DeclareLost(2)));
    settle();
    assertWholeAcrossZones(2);

    apply(List.of(FirstAssignment.exampleServer(5)));
    settle();
    assertWholeAcrossZones(3);
  }

  @Test
  void aGroupThatIsDownGetsNewMembersToPoolWhatItsLastHolderCanRead() {
    start(3);
    loseForGood(_ -> true);
    apply(List.of(new Command.DeclareLost(0), new Command.DeclareLost(1)));
    settle();

    apply(List.of(FirstAssignment.exampleServer(3), FirstAssignment.exampleServer(4)));
    settle();

    assertThat(map().groups()).allMatch(group -> group.members().containsAll(List.of(2, 3, 4)));
  }

  @Test
  void aLostZoneIsCopiedToTheOthersAndFilledAgainWhenItReturns() {
    start(12);
    loseForGood(server -> server % 3 == 0);
    assertWholeAcrossZones(2);

    apply(
        Stream.of(0, 3, 6, 9)
            .<Command>map(id -> new Command.MarkServer(new Replica(id, 1), true))
            .toList());
    settle();
    assertWholeAcrossZones(3);
    assertEven();
  }

  @Test
  void aQuarterMoreServersFillAtABoundedRateAndDrainAgain() {
    start(600);
    apply(IntStream.range(600, 750).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    settle();
    assertEven();
    assertWholeAcrossZones(3);
    assertThat(mostAtOnce).isLessThanOrEqualTo(2_400 / 8);
    assertThat(changes).as("a fifth of 7,200 memberships must move").isBetween(1_350, 1_800);

    apply(IntStream.range(600, 750).<Command>mapToObj(Command.Drain::new).toList());
    settle();
    assertThat(map().servers().subList(600, 750)).allMatch(s -> s.state() == ServerInfo.State.GONE);
    assertEven();
    assertWholeAcrossZones(3);
  }

  @Test
  void aClusterThatGrowsAHundredfoldGivesEveryServerItsGroupsAndSeveralPartners() {
    start(3);
    apply(IntStream.range(3, 300).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    settle();

    assertThat(map().groups()).hasSize(1_536);
    assertEven();
    assertWholeAcrossZones(3);
    assertThat(
            map().servers().stream()
                .map(
                    server ->
                        map().groupsOf(server.id()).stream()
                                .flatMap(group -> group.members().stream())
                                .distinct()
                                .count()
                            - 1)
                .sorted())
        .as("partners")
        .allMatch(count -> count >= 6);
  }

  @Nested
  @WithTrios
  class InTrios {
    @ParameterizedTest
    @CsvSource({"150,3,6.5", "150,36,9", "150,150,11", "3,147,11"})
    void aClusterThatGrowsKeepsFewNeighboursForEachServer(int first, int added, double most) {
      start(first);
      apply(
          IntStream.range(first, first + added)
              .<Command>mapToObj(FirstAssignment::exampleServer)
              .toList());
      settle();

      assertEven();
      assertThat(meanNeighbours()).isBetween(6.0, most);
    }

    @Test
    void aLostServersGroupsGoToManyAndComeTogetherOnItsSuccessor() {
      start(150);
      loseForGood(server -> server == 0);
      assertThat(map().servers().stream().filter(each -> map().groupsOf(each.id()).size() == 13))
          .hasSize(12);

      apply(List.of(FirstAssignment.exampleServer(150)));
      settle();

      assertThat(neighboursOf(150)).isLessThanOrEqualTo(8);
    }
  }

  private double meanNeighbours() {
    return IntStream.range(0, map().servers().size())
        .mapToLong(this::neighboursOf)
        .average()
        .orElseThrow();
  }

  private long neighboursOf(int server) {
    return map().groupsOf(server).stream()
        .flatMap(group -> group.members().stream())
        .filter(member -> member != server)
        .distinct()
        .count();
  }

  @Test
  void groupsSplitOnlyOnceThereAreOverHalfAsManyServersAgain() {
    start(12);
    apply(IntStream.range(12, 18).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    settle();
    assertThat(map().groups()).hasSize(48);

    apply(List.of(FirstAssignment.exampleServer(18)));
    settle();
    assertThat(map().groups()).hasSize(96);
  }

  @Test
  void noRoundOfSplitsBeginsWhileADiskIsLowOnRoom() {
    start(6);
    report(Level.LOW, server -> server == 0);
    apply(IntStream.range(6, 12).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    settle();
    assertThat(map().groups()).hasSize(24);

    report(Level.AMPLE, server -> server == 0);
    assertThat(map().groups()).hasSize(48);
  }

  @Test
  void aServerThatWasLongDownIsFilledWhenItReturns() {
    start(4);
    loseForGood(server -> server == 3);
    loseForGood(server -> server == 2);
    settleAfter(GRACE.multipliedBy(6));
    bringBack(3);
    assertThat(map().groupsOf(2)).isEmpty();

    bringBack(2);
    assertThat(map().groupsOf(2)).isNotEmpty();
  }

  @Test
  void aServerThatIsSetAsideIsTriedAgainOnceNoOtherCanTakeALostCopy() {
    start(4);
    diskFull = 3;
    settle();
    settleAfter(GRACE.multipliedBy(5));
    assertThat(map().groupsOf(3)).isEmpty();

    diskFull = -1;
    loseForGood(server -> server == 2);
    assertThat(map().groups()).allMatch(group -> group.inSync().size() == 3);
  }

  private void bringBack(int server) {
    apply(List.of(new Command.MarkServer(map().server(server).replica(), true)));
    settle();
  }

  private void start(int servers) {
    state =
        new MapState(3, MapState.Snapshot.of(FirstAssignment.example(servers, 4 * servers, 3, 1)));
    var cluster = SimCoordinators.cluster(3, servers, 4 * servers, 3);
    planner = new GroupPlanner(cluster, GRACE, new SplittableRandom(1));
  }

  private ClusterMap map() {
    return state.map();
  }

  private void lose(IntPredicate lost) {
    apply(
        map().servers().stream()
            .filter(server -> lost.test(server.id()))
            .<Command>map(server -> new Command.MarkServer(server.replica(), false))
            .toList());
  }

  private void report(Level level, IntPredicate servers) {
    IntStream.range(0, map().servers().size())
        .filter(servers)
        .forEach(server -> planner.noteDisk(server, level, nowNanos));
    settle();
  }

  private void loseForGood(IntPredicate lost) {
    lose(lost);
    settle();
    settleAfter(GRACE);
  }

  private void settleAfter(Duration time) {
    nowNanos += time.toNanos();
    settle();
  }

  private void settle() {
    for (int round = 0, quiet = 0; quiet < 20; round++) {
      assertThat(round).as("rounds").isLessThan(1_000);
      long version = map().version();
      apply(map().groups().stream().flatMap(this::nextStep).toList());
      while (map().isSplitting()) {
        Group next = map().group(map().ranges().nextToSplit());
        apply(List.of(new Command.Split(next.id(), next.epoch())));
      }
      List<Command> plan = planner.plan(new Census(map()), _ -> refusing, Set.of(), nowNanos);
      changes += (int) plan.stream().filter(Command.SetMembers.class::isInstance).count();
      apply(plan);
      mostAtOnce = Math.max(mostAtOnce, new Transfers(map(), _ -> false).changingGroups());
      quiet = map().version() == version ? quiet + 1 : 0;
    }
  }

  /** Evicts the dead, then brings members in, drops former owners, and lets former members go. */
  private Stream<Command> nextStep(Group group) {
    var inSync = new ArrayList<>(group.inSyncServers());
    inSync.removeIf(server -> !works(server) || group.mayRetire(server));
    if (inSync.isEmpty()) {
      return Stream.empty();
    }
    group.members().stream()
        .filter(member -> works(member) && !inSync.contains(member))
        .forEach(inSync::add);
    if (!inSync.equals(group.inSyncServers())) {
      List<Replica> replicas = inSync.stream().map(id -> map().server(id).replica()).toList();
      return Stream.of(
          new Command.ChangeGroup(group.id(), group.epoch(), inSync.getFirst(), replicas, false));
    }
    return group.leavingOwners().stream()
        .map(id -> new Command.DropOwner(group.id(), group.epoch(), 0, id, map().version()));
  }

  private boolean works(int server) {
    return server != diskFull && map().server(server).live();
  }

  private void apply(List<Command> commands) {
    assertThat(state.apply(commands).outcomes()).allMatch(Outcome.Applied.class::isInstance);
  }

  private void assertWholeAcrossZones(int zones) {
    assertThat(Health.of(map(), 0).status()).isEqualTo(Health.Status.GREEN);
    for (Group group : map().groups()) {
      assertThat(group.owners()).containsExactlyInAnyOrderElementsOf(group.members());
      assertThat(group.members().stream().map(id -> map().server(id).zone()).distinct())
          .hasSize(zones);
    }
  }

  private void assertEven() {
    IntSummaryStatistics groups =
        map().servers().stream()
            .filter(ServerInfo::live)
            .mapToInt(server -> map().groupsOf(server.id()).size())
            .summaryStatistics();
    assertThat(groups.getMax() - groups.getMin()).isLessThanOrEqualTo(1);
  }
}
