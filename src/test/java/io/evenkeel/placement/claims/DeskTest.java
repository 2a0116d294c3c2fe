package io.evenkeel.placement.claims;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.claims.Protocol.Ask;
import io.evenkeel.placement.claims.Protocol.Cancel;
import io.evenkeel.placement.claims.Protocol.Item;
import io.evenkeel.placement.claims.Protocol.Room;
import io.evenkeel.placement.claims.Protocol.Subject;
import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.limits.Dealer;
import io.evenkeel.placement.limits.Ledger;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One server that has 39 listings with a word, and so room for two more. */
class DeskTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.boot(new Address("server", 1));
  private final Calls calls = node.calls();
  private int count = 39;
  private long rounds;
  private final List<List<Long>> announced = new ArrayList<>();
  private final Desk desk =
      new Desk(
          0, node, node, new Ledger(new OneWord()), () -> true, () -> node.execute(this::census));

  DeskTest() {
    desk.serve(calls, node);
    node.listen(Room.class, node, (_, room) -> announced.add(room.needs()));
    desk.startAfresh();
  }

  @Test
  void aLeaderThatWasRefusedIsToldOnceAndOnlyWhenThereIsRoom() {
    granted(1, 2, 3, 4);
    census();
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
    assertThat(granted(3, 4)).containsExactly(3L);

    world.runFor(Duration.ofSeconds(11));
    assertThat(granted(5, 6)).containsExactly(5L, 6L);
  }

  @Test
  void aWriteThatHasLandedIsCountedOnceAndCannotBeCancelled() {
    granted(1);
    count++;
    var listing = new Listing(1, 1, "a", new byte[0], 1, false, 0, 1, 0, Owner.of(0));
    desk.landed(0, List.of(new Change(null, listing)), CompletableFuture.completedFuture(null));
    node.send(node.self(), new Cancel(List.of(1L)));

    assertThat(granted(2, 3)).containsExactly(2L);
  }

  @Test
  void aWriteThatHasLandedHoldsItsRoomUntilItIsCountedHoweverLongThatTakes() {
    granted(1);
    var listing = new Listing(1, 1, "a", new byte[0], 1, false, 0, 1, 0, Owner.of(0));
    var counted = new CompletableFuture<Void>();
    desk.landed(0, List.of(new Change(null, listing)), counted);
    node.send(node.self(), new Cancel(List.of(1L)));
    world.runFor(Duration.ofSeconds(11));
    assertThat(granted(2, 3)).containsExactly(2L);

    counted.complete(null);

    assertThat(granted(4, 5)).containsExactly(4L);
  }

  /** Asks room for new listings, each with its ticket's number as the hash of its id. */
  private List<Long> granted(long... tickets) {
    List<Item> items =
        Arrays.stream(tickets)
            .mapToObj(n -> new Item(n, new Subject(1, n, -1, false), Claim.gaining(new long[] {7})))
            .toList();
    var answer = calls.call(node.self(), new Ask(node.self(), items), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(1));
    return answer.join().granted();
  }

  private void census() {
    SteeredWords list = SteeredWords.NONE;
    var round = new Round(0, ++rounds);
    var stake = desk.stake(round, list, ClusterMap.EMPTY);
    desk.take(new Dealer(stake, list, Means.NONE, round).deal(List.of()), list);
  }

  private final class OneWord implements Ledger.Counts {
    @Override
    public int count(long word) {
      return count;
    }

    @Override
    public int[] counts(SteeredWords list) {
      return new int[list.size()];
    }

    @Override
    public int[] mostOutside(SteeredWords list) {
      int[] bySpace = new int[WordKeys.SPACES];
      bySpace[0] = count;
      return bySpace;
    }
  }
}
