package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.GiveWay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow index holds up no cover, and yet no search goes back on an edit. */
class GivingWayTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(5);

  private final Rig rig = Rig.untimed();
  private final int cover = rig.leader();
  private final int owner = rig.follower(0);
  private final int third = rig.follower(1);
  private List<String> ids = List.of();
  private int edits;

  @BeforeEach
  void storeTheOwnersListings() {
    List.of(owner, cover, third)
        .forEach(each -> rig.server(each).node().level().raise(GiveWay.LEVEL));
    List<String> all = IntStream.range(0, 1500).mapToObj(number -> "job-" + number).toList();
    rig.await(rig.router.write(all.stream().map(id -> rig.op(id, "old")).toList()));
    rig.run(1);
    ids =
        all.stream()
            .filter(id -> requireNonNull(rig.stored(owner, id)).owner().server() == owner)
            .toList();
  }

  private String search(int server, String id) {
    return rig.await(rig.search(server, id));
  }

  /** Each edit is of another listing, since a second would wait for the first to be released. */
  private String sendEdit() {
    String id = ids.get(edits++);
    rig.send(rig.op(id, "new"));
    return id;
  }

  private String edit() {
    String id = sendEdit();
    rig.run(0.03);
    return id;
  }

  private void assertCoveredAfterOneRoundTrip(String id) {
    assertThat(rig.time(() -> assertThat(search(cover, id)).isEqualTo("new")))
        .isLessThan(ROUND_TRIP);
  }

  @Test
  void aCoverDoesNotWaitForTheThirdMembersIndex() {
    rig.server(third).index().stall(false);
    String id = edit();

    assertCoveredAfterOneRoundTrip(id);
    assertThat(rig.search(owner, id)).isCompletedWithValue("new");
  }

  @Test
  void norForTheOwnersWhichThenWaitsInItsPlace() {
    rig.server(owner).index().stall(false);
    String id = edit();

    assertCoveredAfterOneRoundTrip(id);
    var waiting = rig.search(owner, id);
    rig.run(0.05);
    assertThat(waiting).isNotDone();
    rig.server(owner).index().resume();
    assertThat(rig.await(waiting)).isEqualTo("new");
  }

  /** The third member's index keeps the edit from being cleared. */
  private String editThatOnlyTheThirdLacks() {
    rig.server(third).index().stall(false);
    return edit();
  }

  @Test
  void anOwnerStillGoesFirstOnEditsThatTheCoverLacksToo() {
    String shown = editThatOnlyTheThirdLacks();
    rig.server(owner).index().stall(false);
    rig.drop(Append.class, third);
    String later = edit();

    assertCoveredAfterOneRoundTrip(shown);
    rig.heal();
    rig.until(() -> requireNonNull(rig.stored(owner, later)).version() > 1);
    assertThat(search(owner, later)).isEqualTo("old");
  }

  @Test
  void anOwnerThatLacksOnlyNewListingsRefusesNothing() {
    String id = editThatOnlyTheThirdLacks();
    rig.server(owner).index().stall(false);
    rig.send(rig.op("another", "new"));
    rig.run(0.03);

    assertCoveredAfterOneRoundTrip(id);
    rig.run(0.2);
    assertThat(search(owner, id)).isEqualTo("new");
  }

  @Test
  void anIndexThatIsBeingBuiltMakesTheOthersGiveNoWayAhead() {
    rig.server(owner).index().addUnreadyIndex();
    assertCoveredAfterOneRoundTrip(editThatOnlyTheThirdLacks());
    rig.server(owner).index().stall(false);

    assertThat(search(owner, edit())).isEqualTo("old");
  }

  @Test
  void anOwnerThatNoLongerTrailsFarAnswersAgainUnderAStreamOfEdits() {
    rig.server(owner).index().lagBy(Duration.ofMillis(70));
    trailFar();
    rig.server(owner).index().resume();
    while (edits < 40) {
      assertThat(search(cover, edit())).isEqualTo("new");
    }

    assertThat(rig.canAnswer(owner, 0)).isTrue();
  }

  private void trailFar() {
    rig.server(owner).index().stall(false);
    assertCoveredAfterOneRoundTrip(edit());
    rig.run(0.15);
    assertCoveredAfterOneRoundTrip(edit());
  }

  @Test
  void onceAnOwnerTrailsFarItsCoversWaitForNobody() {
    trailFar();
    while (edits < 14) {
      rig.run(0.1);
      assertThat(rig.search(cover, edit())).as("edit %d", edits).isCompletedWithValue("new");
    }
  }

  private String editAfterCatchingUpFor(double seconds) {
    trailFar();
    rig.server(owner).index().resume();
    rig.run(seconds);
    rig.server(owner).index().stall(false);
    return edit();
  }

  @Test
  void anOwnerThatHasCaughtUpStillHoldsBackWhatItGaveWayOnAhead() {
    String id = editAfterCatchingUpFor(0.05);

    assertThat(rig.search(cover, id)).isCompletedWithValue("new");
    assertThat(search(owner, id)).isEqualTo("refused");
  }

  @Test
  void halfASecondLaterItGoesFirstAgain() {
    String id = editAfterCatchingUpFor(0.6);

    assertThat(rig.search(owner, id)).isCompletedWithValue("old");
    assertThat(rig.search(cover, id)).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noSearchGoesBackWhileIndexesStallAtRandom(int seed) {
    var random = new Random(seed);
    Set<String> shown = new HashSet<>();
    var searches = new ArrayList<CompletableFuture<Void>>();
    edit();
    while (edits < 300) {
      int server = List.of(owner, owner, cover, third).get(random.nextInt(4));
      int kind = random.nextInt(100);
      if (kind < (server == owner ? 8 : 2)) {
        rig.server(server).index().stall(false);
      } else if (kind < 12) {
        rig.server(server).index().resume();
      } else if (kind < 20) {
        sendEdit();
      } else {
        searches.add(check(server, ids.get(Math.max(0, edits - 1 - random.nextInt(2))), shown));
      }
      rig.run(random.nextDouble() * 0.01);
    }
    List.of(owner, cover, third).forEach(each -> rig.server(each).index().resume());

    searches.forEach(rig::await);
    assertThat(shown).hasSizeGreaterThan(edits / 2);
  }

  private CompletableFuture<Void> check(int server, String id, Set<String> shown) {
    boolean wasShown = shown.contains(id);
    return rig.search(server, id)
        .thenAccept(
            found -> {
              assertThat(wasShown && found.equals("old")).as("%s went back", id).isFalse();
              if (found.equals("new")) {
                shown.add(id);
              }
            });
  }
}
