package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.placement.PlacedWrite.Unplaced;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.gate.GateProtocol.Answer;
import io.evenkeel.placement.gate.GateProtocol.Ask;
import io.evenkeel.placement.gate.GateProtocol.Borrow;
import io.evenkeel.placement.gate.GateProtocol.Item;
import io.evenkeel.placement.gate.GateProtocol.Obstacle;
import io.evenkeel.placement.gate.GateProtocol.Purpose;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartPlacementTest {
  private static final long[] WORDS = {1};

  private final SimWorld world = new SimWorld(1);
  private final SimNode leader = world.boot(new Address("leader", 1));

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 7})
  void aNewListingIsPlacedThoughEveryMemberHasRoomForJustOne(int members) {
    var maps = new LocalCoordinator(FirstAssignment.example(members, 1, members, 1), leader);
    for (var server : maps.current().servers()) {
      SimNode desk = world.boot(server.address());
      desk.calls().serve(Ask.class, desk, PartPlacementTest::sparingItsLastRoom);
      desk.listen(Borrow.class, desk, (_, _) -> {});
    }
    int[] candidates = IntStream.range(0, members).toArray();
    var loads = new Loads(0);
    List<Integer> watched = IntStream.of(candidates).boxed().toList();
    loads.watch(watched, Watch.allSharing(watched), members, true);
    // The word is in every listing, and so is no burst, for which the leader would insist at once.
    SteeredWords list = SteeredWords.NONE.revised(WORDS, new long[0]);
    loads.steer(Means.of(list, new float[] {35, 35}, Set.of()));
    var shortages = new Shortages(leader);
    var plan =
        new PartPlacement(
            leader,
            new Tickets(leader.calls(), leader, maps, shortages, 1),
            new Passes(leader, leader, maps, () -> SteeredWords.NONE, 1),
            Admitters.placing(leader, loads, new Ledger(new NoWords()), shortages));
    var step = new Placer.Step(newListing(), 0, null, null, 0);

    plan.add(new Unplaced(0, candidates, step, WordChange.adding(WORDS), true));
    var _ = plan.claim();
    world.runFor(Duration.ofSeconds(1));

    var waiter = new FakeWaiter(0, () -> {});
    assertThat(plan.take(new Placer.Write(0, 1, 1, candidates, step, List.of(), List::of, waiter)))
        .isNotNull();
  }

  private static CompletableFuture<Answer> sparingItsLastRoom(Ask ask) {
    Item item = ask.items().getFirst();
    return CompletableFuture.completedFuture(
        item.purpose() == Purpose.CHOICE
            ? new Answer(List.of(), List.of(new Obstacle(item.ticket(), List.of(), 1)))
            : new Answer(List.of(item.ticket()), List.of()));
  }

  private static WriteOp newListing() {
    return new WriteOp(
        WriteOp.Kind.INDEX, 1, 1, "a", new byte[0], WORDS, new byte[0], Condition.NONE, true, null);
  }
}
