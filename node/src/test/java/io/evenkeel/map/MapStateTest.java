package io.evenkeel.map;

import static io.evenkeel.map.Outcome.Reason.CONFLICT;
import static io.evenkeel.map.Outcome.Reason.EXISTS;
import static io.evenkeel.map.Outcome.Reason.INVALID;
import static io.evenkeel.map.Outcome.Reason.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command.ChangeGroup;
import io.evenkeel.map.Command.DropOwner;
import io.evenkeel.map.Command.SetMembers;
import io.evenkeel.map.ServerInfo.State;
import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five servers and one group, on servers 0, 1 and 2. */
class MapStateTest {
  private static final Codec<MapDelta> DELTAS = Codec.of(MapDelta.class);

  private final MapState state = new MapState(3);
  private ClusterMap followed = ClusterMap.EMPTY;

  @BeforeEach
  void layOut() {
    IntStream.range(0, 5).forEach(i -> accept(FirstAssignment.exampleServer(i)));
    accept(new Command.LayOut(List.of(List.of(0, 1, 2))));
  }

  @Test
  void onlyOneOfTwoChangesAtAnEpochIsApplied() {
    accept(change(0, 1));
    reject(new ChangeGroup(0, 1, 2, replicas(1, 2), false), CONFLICT);

    assertThat(group().inSyncServers()).containsExactly(0, 1);
  }

  @Test
  void aNewInSyncSetKeepsAReplicaOfTheLast() {
    accept(change(0));
    reject(change(1, 2), INVALID);
    reject(new ChangeGroup(0, 2, 1, replicas(1, 2), true), CONFLICT);
  }

  @Test
  void aRestartedServerIsNotItsEarlierRun() {
    IntStream.range(0, 3).forEach(this::restart);
    reject(change(0, 1), INVALID);
    assertThat(Health.of(state.map(), 5).status()).isEqualTo(Health.Status.RED);

    accept(new ChangeGroup(0, 1, 0, replicas(0), true));
    reject(
        new ChangeGroup(0, 2, 0, List.of(new Replica(0, 2), new Replica(1, 1)), false), CONFLICT);
  }

  @Test
  void theHoldersAreTheLastSetThatCouldAcknowledge() {
    accept(change(0, 1));
    accept(change(0));
    assertThat(group().holders()).containsExactly(0, 1);

    accept(change(0, 2));
    assertThat(group().holders()).containsExactly(0, 2);
  }

  @Test
  void twoReplicasOnOneMachineAreNotHolders() {
    accept(new Command.RegisterServer("twin", new Address("twin", 1), "server-2", "zone-2", 1));
    reject(new SetMembers(0, List.of(0, 1, 2), List.of(0, 5, 2)), INVALID);
    accept(new SetMembers(0, List.of(0, 1, 2), List.of(0, 1, 5)));
    accept(change(2, 5));

    assertThat(group().holders()).containsExactly(0, 1, 2);
  }

  @Test
  void aNewMemberBecomesAnOwnerWhenItIsInSync() {
    reject(change(0, 1, 2, 3), CONFLICT);
    accept(new SetMembers(0, List.of(0, 1, 2), List.of(0, 1, 3)));
    assertThat(group().owners()).containsExactly(0, 1, 2);

    accept(change(0, 1, 2, 3));
    assertThat(group().owners()).containsExactly(0, 1, 2, 3);
    assertThat(group().mayRetire(2)).isFalse();

    accept(new DropOwner(0, 2, 0, 2, state.map().version()));
    assertThat(group().mayRetire(2)).isTrue();
  }

  @Test
  void aLateDropCannotTakeAShareThatWasFilledAgain() {
    accept(new SetMembers(0, List.of(0, 1, 2), List.of(0, 1, 3)));
    var drop = new DropOwner(0, 1, 0, 2, state.map().version());
    accept(new SetMembers(0, List.of(0, 1, 3), List.of(0, 1, 2)));
    accept(new SetMembers(0, List.of(0, 1, 2), List.of(0, 1, 4)));

    reject(drop, CONFLICT);
  }

  @Test
  void aGenerationNeverFallsAndNeedsTheCurrentEpoch() {
    accept(new Command.PublishGeneration(0, 1, 1));
    accept(new Command.PublishGeneration(0, 1, 3));
    accept(new Command.PublishGeneration(0, 1, 2));
    accept(change(0, 1));
    reject(new Command.PublishGeneration(0, 1, 4), CONFLICT);

    assertThat(group().generation()).isEqualTo(3);
  }

  @Test
  void aLateCreateDoesNotBringADeletedIndexBack() {
    var create = new Command.CreateIndex("jobs", "{}", 5, 77);
    accept(create);
    accept(create);
    reject(new Command.CreateIndex("jobs", "{}", 5, 78), EXISTS);
    long first = state.map().indexes().getFirst().id();
    accept(new Command.DeleteIndex(first));
    accept(create);
    assertThat(state.map().indexes()).isEmpty();

    accept(new Command.CreateIndex("jobs", "{}", 6, 79));
    accept(new Command.DeleteIndex(first));
    assertThat(state.map().indexes().getFirst().id()).isGreaterThan(first);
  }

  @Test
  void twoMappingUpdatesCannotOverwriteEachOther() {
    accept(new Command.CreateIndex("jobs", "{}", 5, 77));
    long id = state.map().indexes().getFirst().id();
    accept(new Command.UpdateIndex(id, 1, "{a}"));
    accept(new Command.UpdateIndex(id, 1, "{a}"));
    reject(new Command.UpdateIndex(id, 1, "{b}"), CONFLICT);
    reject(new Command.UpdateIndex(id, 2, "x".repeat(2_000_000)), INVALID);

    assertThat(state.map().indexes().getFirst().mappingVersion()).isEqualTo(2);
  }

  @Test
  void indexesChangeTogetherAndOnlyFromTheStateThatWasSeen() {
    accept(creating("old", Map.of()));
    long old = state.map().version();
    reject(creating("new", Map.of()), CONFLICT);
    accept(creating("new", Map.of(old, 1)));
    long fresh = state.map().version();

    var change =
        new Command.ChangeIndexes(
            3, Map.of(old, 1, fresh, 1), null, Map.of(fresh, "{a}"), List.of(old));
    accept(change);
    accept(change);

    assertThat(state.map().version()).isEqualTo(fresh + 1);
    assertThat(state.map().indexes()).containsExactly(new IndexInfo(fresh, "new", "{a}", 2, 0));
    assertThat(state.map().hasDeleted(old)).isTrue();
    assertThat(state.map().hasDeleted(fresh + 2)).as("one that is yet to come").isFalse();
  }

  @Test
  void theNumberOfIndexesIsBounded() {
    for (int i = 0; i < 64; i++) {
      accept(creating("i" + i, IndexInfo.mappingVersions(state.map().indexes())));
    }
    reject(creating("more", IndexInfo.mappingVersions(state.map().indexes())), INVALID);
  }

  private static Command creating(String name, Map<Long, Integer> expected) {
    var index = new Command.ChangeIndexes.NewIndex(name, "{}", 0);
    return new Command.ChangeIndexes(name.hashCode(), expected, index, Map.of(), List.of());
  }

  @Test
  void aDrainMustLeaveEnoughMachinesAndOutlastsARestart() {
    accept(new Command.Drain(0));
    accept(new Command.Drain(1));
    reject(new Command.Drain(2), INVALID);
    accept(new Command.MarkServer(new Replica(0, 1), false));
    restart(0);

    assertThat(state.map().server(0).state()).isEqualTo(State.DRAINING);
    assertThat(Health.of(state.map(), 5).problems())
        .anyMatch(p -> p.contains("server-0, server-1"));
  }

  @Test
  void theOnlyRunningCopyCannotBeDeclaredLost() {
    accept(change(0));
    reject(new Command.DeclareLost(0), INVALID);
    accept(new Command.DeclareLost(1));
  }

  @Test
  void aLostServerComesBackUnderANewId() {
    accept(new Command.DeclareLost(2));
    reject(FirstAssignment.exampleServer(2), INVALID);
    restart(2);

    assertThat(state.map().server(2).state()).isEqualTo(State.GONE);
    assertThat(state.map().serverNamed("server-2").id()).isEqualTo(5);
  }

  @Test
  void aServerCannotMoveToAPartnersMachine() {
    var address = new Address("server-1", 1);
    reject(new Command.RegisterServer("server-1", address, "server-0", "zone-1", 2), INVALID);
    accept(new Command.RegisterServer("server-1", address, "server-4", "zone-1", 2));
  }

  @Test
  void commandsThatNameNothingAreRejected() {
    reject(new Command.Drain(99), NOT_FOUND);
    reject(new Command.PublishGeneration(-1, 1, 1), NOT_FOUND);
    reject(new ChangeGroup(0, 1, 9, List.of(new Replica(9, 1)), false), NOT_FOUND);
    reject(new ChangeGroup(0, 1, 0, List.of(), true), INVALID);
    reject(new Command.LayOut(List.of(List.of(0, 1))), CONFLICT);
  }

  @Test
  void healthFollowsTheInSyncSets() {
    assertThat(Health.of(state.map(), 5))
        .isEqualTo(new Health(Health.Status.GREEN, List.of(), 1, 1, 0, 0));

    accept(change(0));
    accept(new Command.MarkServer(new Replica(1, 1), false));
    Health oneCopy = Health.of(state.map(), 5);
    assertThat(oneCopy.status()).as("writes are refused").isEqualTo(Health.Status.RED);
    assertThat(String.join(" ", oneCopy.problems()))
        .contains("writes there are refused", "Down: server-1", "up to date on server-2");

    accept(new Command.MarkServer(new Replica(0, 1), false));
    Health none = Health.of(state.map(), 5);
    assertThat(none.status()).isEqualTo(Health.Status.RED);
    assertThat(none.problems().getFirst()).contains("Start server-0, server-1");
  }

  @Test
  void aNewOrReturningServerKeepsTheClusterYellowUntilThatRunIsFilled() {
    accept(FirstAssignment.exampleServer(5));
    accept(new Command.MarkServer(new Replica(4, 1), false));
    reject(new Command.Filled(new Replica(4, 1)), CONFLICT);
    restart(4);
    Health filling = Health.of(state.map(), 5).withFilling(state.map());
    assertThat(filling.status()).isEqualTo(Health.Status.YELLOW);
    assertThat(filling.problems()).singleElement().asString().contains("server-4, server-5");

    reject(new Command.Filled(new Replica(4, 1)), CONFLICT);
    accept(new Command.Filled(new Replica(4, 2)));
    accept(new Command.Filled(new Replica(5, 1)));
    assertThat(Health.of(state.map(), 5).withFilling(state.map()).status())
        .isEqualTo(Health.Status.GREEN);
  }

  @Test
  void anOwnerThatRejoinsFillsAgainThoughItWasNeverDownButANewMemberDoesNot() {
    accept(change(0, 1));
    assertThat(state.map().servers()).noneMatch(ServerInfo::filling);

    accept(new SetMembers(0, List.of(0, 1, 2), List.of(0, 3, 2)));
    accept(change(0, 1, 2, 3));
    assertThat(state.map().servers())
        .filteredOn(ServerInfo::filling)
        .extracting(ServerInfo::id)
        .containsExactly(2);
  }

  private Group group() {
    return state.map().group(0);
  }

  private void restart(int server) {
    var self = FirstAssignment.exampleServer(server);
    accept(new Command.RegisterServer(self.name(), self.address(), self.machine(), self.zone(), 2));
  }

  private ChangeGroup change(int... servers) {
    return new ChangeGroup(0, group().epoch(), servers[0], replicas(servers), false);
  }

  private List<Replica> replicas(int... servers) {
    return Arrays.stream(servers).mapToObj(id -> state.map().server(id).replica()).toList();
  }

  /** Also checks that the deltas, sent over the wire, give a follower the same map. */
  private void accept(Command command) {
    MapState.Result result = state.apply(List.of(command));
    assertThat(result.outcomes()).containsExactly(new Outcome.Applied(state.map().version()));
    if (result.delta() != null) {
      followed = DELTAS.decode(DELTAS.encode(result.delta())).applyTo(followed);
    }
    assertThat(followed).isEqualTo(state.map());
  }

  private void reject(Command command, Outcome.Reason reason) {
    MapState.Snapshot before = state.snapshot();
    assertThat(state.apply(List.of(command)).outcomes().getFirst())
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, r -> assertThat(r.reason()).isEqualTo(reason));
    assertThat(state.snapshot()).isEqualTo(before);
  }

  @Test
  void aRefusedOrderCannotTakeEffectLater() {
    accept(change(0));
    var lost = new Command.AsOf(state.map().version(), new Command.DeclareLost(0));
    reject(lost, INVALID);

    var down = new Command.MarkServer(state.map().server(0).replica(), false);
    assertThat(state.apply(List.of(down, lost)).outcomes().getLast())
        .isInstanceOf(Outcome.Rejected.class);
    reject(lost, Outcome.Reason.OUTDATED);
    assertThat(state.map().server(0).state()).isEqualTo(State.DOWN);
  }

  @Test
  void aNewGenerationShowsInItsOwnVersionOnlyAndReshapesNoGroup() {
    var own = new OwnGroups(0);
    ClusterMap before = state.map();
    own.in(before);
    accept(new Command.PublishGeneration(0, 1, 1));

    assertThat(own.in(state.map()).getFirst().generation()).isEqualTo(1);
    assertThat(before.group(0).generation()).isZero();
    assertThat(state.map().groupsChangedSince(before)).isEmpty();
  }
}
