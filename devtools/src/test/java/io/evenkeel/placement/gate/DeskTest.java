package io.evenkeel.placement.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Servers;
import io.evenkeel.placement.gate.GateProtocol.Ask;
import io.evenkeel.placement.gate.GateProtocol.Cancel;
import io.evenkeel.placement.gate.GateProtocol.Item;
import io.evenkeel.placement.gate.GateProtocol.Room;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.runtime.Calls;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One server that has 39 listings with a word, and so room for two more. */
class DeskTest {
  private static final Claim GAIN = Claim.gaining(new long[] {7});

  private final Servers servers = new Servers(1, new int[] {0, 0, 0, 0, 0, 0, 0, 39}, new int[8]);
  private final SimWorld world = servers.world;
  private final SimNode node = servers.node(0);
  private final Calls calls = node.calls();
  private final List<List<Long>> announced = new ArrayList<>();
  private final Desk desk = new Desk(0, node, node, servers.ledgers.getFirst(), () -> true);

  DeskTest() {
    desk.serve(calls, node);
    node.listen(Room.class, node, (_, room) -> announced.add(room.needs()));
    servers.onRoom = desk::roomChanged;
    servers.settle();
  }

  @Test
  void aLeaderThatWasRefusedIsToldOnceAndOnlyWhenThereIsRoom() {
    granted(1, 2, 3, 4);
    world.runFor(Duration.ofMillis(100));
    assertThat(announced).isEmpty();

    node.send(node.self(), new Cancel(List.of(1L, 2L)));
    world.runFor(Duration.ofMillis(100));
    assertThat(announced).containsExactly(List.of(7L));
  }

  @Test
  void claimsShareOneRoomWhoeverAsks() {
    assertThat(granted(1)).containsExactly(1L);
    assertThat(granted(2, 3)).containsExactly(2L);
  }

  @Test
  void aRepeatedRequestTakesItsRoomOnce() {
    granted(1);

    assertThat(granted(1, 2)).containsExactly(1L, 2L);
  }

  @Test
  void roomComesBackWhenItIsCancelledOrLongUnused() {
    granted(1, 2);
    node.send(node.self(), new Cancel(List.of(1L)));
    world.runFor(Duration.ofMillis(100));
    assertThat(granted(3, 4)).containsExactly(3L);

    world.runFor(Duration.ofSeconds(11));
    assertThat(granted(5, 6)).containsExactly(5L, 6L);
  }

  @Test
  void aWriteThatHasLandedIsCountedOnceAndCannotBeCancelled() {
    granted(1);
    servers.count(0, GAIN);
    var listing = new Listing(1, 1, "a", new byte[0], 1, false, 0, 1, 0, Owner.of(0));
    desk.landed(0, 1, List.of(new Change(null, listing)), CompletableFuture.completedFuture(null));
    node.send(node.self(), new Cancel(List.of(1L)));

    assertThat(granted(2, 3)).containsExactly(2L);
  }

  @Test
  void aWriteThatHasLandedHoldsItsRoomUntilItIsCountedHoweverLongThatTakes() {
    granted(1);
    var listing = new Listing(1, 1, "a", new byte[0], 1, false, 0, 1, 0, Owner.of(0));
    var counted = new CompletableFuture<Void>();
    desk.landed(0, 1, List.of(new Change(null, listing)), counted);
    node.send(node.self(), new Cancel(List.of(1L)));
    world.runFor(Duration.ofSeconds(11));
    assertThat(granted(2, 3)).containsExactly(2L);

    counted.complete(null);

    assertThat(granted(4, 5)).containsExactly(4L);
  }

  @Test
  void onlyTheClaimOfADeleteTellsAListingsWords() {
    var listing = new Listing(1, 1, "a", new byte[0], 1, false, 4, 1, 0, Owner.of(0));
    var change = new Change(listing, new Listing(1, 1, "a", null, 2, false, 5, 1, 0, Owner.of(0)));
    var subject = new Subject(1, 1, 4, false);
    var edit = new Item(1, subject, Claim.losing(new long[] {2}), GateProtocol.Purpose.OTHER);
    var delete = new Item(2, subject, Claim.losing(new long[] {2, 3}), GateProtocol.Purpose.DELETE);

    var _ =
        calls.call(node.self(), new Ask(node.self(), List.of(edit, delete)), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(1));

    assertThat(desk.deletedWords(change)).containsExactly(2, 3);
    desk.ledBy(Map.of(0, node.self()));
    assertThat(desk.deletedWords(change)).isNull();
  }

  @Test
  void theLastRoomIsKeptFromAListingThatHasOtherMembersToTry() {
    granted(9);
    var choice = new Item(1, new Subject(1, 1, -1, false), GAIN, GateProtocol.Purpose.CHOICE);

    var answer =
        calls.call(node.self(), new Ask(node.self(), List.of(choice)), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(1));

    assertThat(answer.join().obstacles())
        .containsExactly(new GateProtocol.Obstacle(1, List.of(), 1));
    assertThat(granted(2, 3)).containsExactly(2L);
  }

  /** Asks room for new listings, each with its ticket's number as the hash of its id. */
  private List<Long> granted(long... tickets) {
    List<Item> items =
        Arrays.stream(tickets)
            .mapToObj(
                n -> new Item(n, new Subject(1, n, -1, false), GAIN, GateProtocol.Purpose.OTHER))
            .toList();
    var answer = calls.call(node.self(), new Ask(node.self(), items), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(1));
    return answer.join().granted();
  }
}
