package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write by query learns from the groups at its start, and what that costs. */
class WritesByQueryTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void store() {
    Stream.of("a", "b").forEach(id -> put(rig.otherRouter, id, "first"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itLogsAnEntryForEachMatchAndNoneInTheOtherGroups(int matches) {
    var wide = new Rig(6, 24, 1);
    List<String> ids = wide.load("job-", 200).subList(0, matches);
    long before = wide.entries();

    assertThat(wide.await(start(wide, request(wide)))).hasSize(24);
    for (String id : ids) {
      wide.delete(id, Condition.Untouched.since(stored(wide, id).getFirst()));
    }

    assertThat(wide.entries() - before).isEqualTo(matches);
  }

  @Test
  void itStartsOnlyOnceAWriteThatIsLoggedCanBeRead() {
    rig.disk(rig.follower(0)).stallSyncs(true);
    var _ = rig.otherRouter.write(List.of(rig.op("a", "edited")));
    rig.run(0.1);

    var start = start(rig, request(rig));
    rig.run(1);
    assertThat(start).isNotDone();

    rig.disk(rig.follower(0)).stallSyncs(false);
    rig.await(start);
    assertThat(rig.get("a")).isEqualTo("edited");
  }

  /** Its successor may have logged a write, which would commit after the search. */
  @Test
  void aLeaderThatWasReplacedUnawaresDoesNotLetItStart() {
    put(rig.router, "b", "for a reading of the leader's clock");
    long epoch = rig.group().epoch();
    rig.freezeMap(rig.leader());
    rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(300));
    var start = start(rig, request(rig));
    rig.run(0.01);
    rig.drop(ClientMessage.WriteAttempt.class, rig.follower(0));
    rig.coordinator.apply(
        new Command.ChangeGroup(0, epoch, rig.follower(0), rig.group().inSync(), false));
    rig.run(1);

    assertThat(rig.group().epoch()).isGreaterThan(epoch);
    assertThat(start).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(classes = {Append.class, Progress.class})
  void aRollCallThatIsLostIsRepeatedBeforeTheRouterResends(Class<?> lost) {
    put(rig.router, "b", "for a reading of the leader's clock");
    rig.run(1);
    rig.world.filter((_, _, message) -> lost.isInstance(message));
    var start = start(rig, request(rig));
    rig.run(0.05);
    rig.heal();
    rig.run(0.5);

    assertThat(start).isDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTellsTheVersionsOfEarlierRequestsFromThoseOfLaterOnes(boolean failover) {
    var request = request(rig);
    rig.run(3);
    Stream.of("a", "c").forEach(id -> put(rig.otherRouter, id, "meanwhile"));
    if (failover) {
      rig.kill(rig.leader());
    }
    Stamps start = start(request);
    Stream.of("d", "e", "e").forEach(id -> put(rig.otherRouter, id, "later"));

    assertThat(touchedSince(start, "a", "b", "c", "d", "e")).containsExactly("a", "c", "d", "e");
    assertThat(stored(rig, "a", "b", "c", "d", "e"))
        .filteredOn(listing -> Versions.isAddedSince(start, listing))
        .extracting(Listing::id)
        .containsExactly("d");
  }

  @ParameterizedTest
  @CsvSource({"false, 0.1", "true, 0.1", "true, 5"})
  void itSparesAWriteThatCameJustAfterIt(boolean sameRouter, double heldSeconds) {
    var request = request(rig);
    rig.run(0.02);
    put(sameRouter ? rig.router : rig.otherRouter, "a", "meanwhile");
    rig.run(heldSeconds);

    assertThat(touchedSince(start(request), "a", "b")).containsExactly("a");
  }

  @Test
  void itDoubtsNoEarlierRequestThatWasLoggedAfterALaterOne() {
    WriteOp pipelined = arrived(rig.router, rig.op("b", "earlier"));
    var request = request(rig);
    rig.run(1);
    put(rig.otherRouter, "a", "meanwhile");
    written(rig.write(pipelined));

    assertThat(touchedSince(start(request), "a", "b")).containsExactly("a");
  }

  @Test
  void norOneThatCameJustBeforeThoughItsRouterWasLongIdle() {
    put(rig.router, "b", "for a reading of the leader's clock");
    rig.run(25);
    put(rig.otherRouter, "a", "earlier");

    assertThat(touchedSince(start(request(rig)), "a", "b")).isEmpty();
  }

  /** Both the router's reading of the clock and the request's age add to the doubt. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9})
  void norWhenItsRouterThenStalledForSomeSeconds(int idleSeconds) {
    put(rig.router, "b", "for a reading of the leader's clock");
    rig.run(idleSeconds);
    put(rig.otherRouter, "a", "earlier");
    var request = request(rig);
    rig.run(5);

    assertThat(touchedSince(start(request), "a", "b")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterALongStallOrALossOfTimeItKnowsWhichWritesItCannotPlace(boolean restart) {
    put(rig.otherRouter, "a", "earlier");
    var request = request(rig);
    rig.run(restart ? 2 : 30);
    if (restart) {
      rig.restartAll(1);
    }
    put(rig.otherRouter, "b", "meanwhile");
    Stamps start = start(request);

    assertThat(touchedSince(start, "a", "b")).containsExactly("a", "b");
    assertThat(stored(rig, "a", "b"))
        .filteredOn(listing -> Versions.mayPrecede(start, listing.stamps()))
        .extracting(Listing::id)
        .containsExactly("a");
  }

  @Test
  void aSlowLinkDelaysItsStartAndDoesNotRefuseIt() {
    var request = request(rig);
    rig.run(0.3);
    put(rig.otherRouter, "a", "meanwhile");

    var start = start(rig, request);
    while (!start.isDone()) {
      rig.world.holdBulk(new Address("router-0", 1), Duration.ofMillis(400));
      rig.run(0.01);
    }

    assertThat(touchedSince(start.join().get(0), "a", "b")).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteByQuerySparesALaterNoopHoweverManyFollow(boolean restart) {
    List<String> others = rig.load("other-", 10_001);
    rig.run(60);
    var request = request(rig);
    rig.run(1);
    noop(List.of("a"));
    noop(others);
    if (restart) {
      rig.restartAll(1);
    }

    assertThat(touchedSince(start(request), "a", "b")).containsExactly("a");
  }

  /** The clock then goes back, to where it was at the last entry. */
  @Test
  void andOneThatFollowsARestartInAGroupThatWasLongIdle() {
    rig.run(60);
    Stamps start = start(request(rig));
    rig.restartAll(1);
    noop(List.of("a"));

    assertThat(touchedSince(start, "a", "b")).containsExactly("a");
  }

  @Test
  void andOneThatComesBetweenItsReadAndItsDelete() {
    List<Listing> read = stored(rig, "a", "b");
    noop(List.of("a"));

    assertThat(read.stream().map(this::deleteUntouched)).containsExactly(409, 200);
    assertThat(Stream.of("a", "b").map(rig::get)).containsExactly("first", "absent");
  }

  @Test
  void butNotAnEarlierOneHoweverLongItRuns() {
    stored(rig, "a"); // The router's cache must not hide the noop.
    noop(List.of("a"));
    Stamps start = start(request(rig));
    rig.run(60);

    assertThat(touchedSince(start, "a")).isEmpty();
    assertThat(deleteUntouched(stored(rig, "a").getFirst())).isEqualTo(200);
  }

  private static WriteOp.Arrival request(Rig rig) {
    return new WriteOp.Arrival(rig.nowNanos(rig.router), false);
  }

  private static CompletableFuture<Map<Integer, Stamps>> start(Rig rig, WriteOp.Arrival request) {
    return rig.router.settleAll(rig.indexId(), request, DeleteQuery.ANY, Permit.ALWAYS);
  }

  private Stamps start(WriteOp.Arrival request) {
    return rig.await(start(rig, request)).get(0);
  }

  private Stream<String> touchedSince(Stamps start, String... ids) {
    return stored(rig, ids).stream()
        .filter(listing -> Versions.isTouchedSince(start, listing))
        .map(Listing::id);
  }

  private static List<Listing> stored(Rig rig, String... ids) {
    return rig.await(rig.router.read(rig.indexId(), List.of(ids), Duration.ofSeconds(5))).stream()
        .map(result -> ((ReadResult.Found) result).listing())
        .toList();
  }

  private int deleteUntouched(Listing read) {
    var untouched = Condition.Untouched.since(read);
    return status(rig.write(WriteOp.delete(rig.indexId(), 1, read.id(), untouched)));
  }

  private void noop(List<String> ids) {
    rig.findUnchanged(rig.otherRouter, ids);
  }

  private WriteOp arrived(DocumentClient router, WriteOp op) {
    return op.arrived(new WriteOp.Arrival(rig.nowNanos(router), true));
  }

  private void put(DocumentClient router, String id, String text) {
    written(rig.await(router.write(List.of(arrived(router, rig.op(id, text))))).getFirst());
  }
}
