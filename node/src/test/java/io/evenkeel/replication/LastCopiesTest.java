package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.Command;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that is behind still counts, because the others may all be lost. */
class LastCopiesTest {
  private final Rig rig = new Rig();
  private final List<String> ids = rig.load("id", 100);

  private void setMembers(Integer... members) {
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(members)));
  }

  private void declareLost(Integer... servers) {
    for (int server : servers) {
      rig.kill(server);
      rig.coordinator.apply(new Command.MarkServer(rig.server(server).self(), false));
      rig.coordinator.apply(new Command.DeclareLost(server));
    }
  }

  /** Server 3 takes the place of a member, whose listings move to the others. */
  private void replace(int leaver, Integer... members) {
    rig.start(3);
    setMembers(members);
    rig.until(() -> rig.group().inSyncServers().contains(3));
    List<Move> moves = ids.stream().map(id -> new Move(rig.indexId(), id, 3)).toList();
    for (int round = 0; round < 30 && rig.group().involves(leaver); round++) {
      rig.await(rig.server(rig.leader()).replication().move(0, moves));
      rig.run(1);
    }
    assertThat(rig.group().owners()).doesNotContain(leaver);
  }

  private void assertAllAreRead() {
    rig.until(() -> !rig.get(ids.getFirst()).equals("unconfirmed"));
    assertThat(ids).allMatch(id -> rig.get(id).startsWith(id));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatWasHandedOverIsKeptUntilTheMembersConfirmTheirs(boolean restartedEmpty) {
    rig.kill(2);
    replace(2, 0, 1, 3);
    for (int member : List.of(0, 1, 3)) {
      rig.kill(member);
      if (restartedEmpty) {
        rig.disks.put(member, new MemoryDisk());
        rig.start(member);
      }
    }
    rig.start(2);
    rig.run(90);

    assertThat(rig.contents(2, 0)).hasSize(ids.size());
  }

  @Test
  void aCopyThatTheMembersHaveIsDeleted() {
    replace(2, 0, 1, 3);

    rig.until(() -> rig.server(2).store().groups().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withEveryHolderLostAGroupWaitsForAServerThatItHasReplaced(boolean stillOwner) {
    rig.kill(2);
    rig.put("id0", "id0 again");
    if (!stillOwner) {
      replace(2, 0, 1, 3);
      declareLost(3);
    }
    declareLost(0, 1);
    int spare = rig.map().servers().size();
    List.of(spare, spare + 1).forEach(rig::start);
    setMembers(spare, spare + 1);
    rig.run(30);
    assertThat(rig.get(ids.getFirst())).isEqualTo("unconfirmed");

    rig.start(2);
    rig.settle();

    assertAllAreRead();
  }

  @Test
  void withEveryDiskDeclaredLostAGroupStartsEmpty() {
    declareLost(0, 1, 2);
    List.of(3, 4, 5).forEach(rig::start);
    setMembers(3, 4);
    rig.settle();

    assertThat(rig.put(ids.getFirst(), "text").version()).isEqualTo(1);
  }

  @Test
  void aGroupThatGoesOnFromAnOlderCopySearchesTheOwnersThatTheCopyNames() {
    rig.kill(2);
    rig.put("id0", "id0 again");
    rig.start(3);
    rig.run(1);
    replace(0, 1, 2, 3);
    declareLost(0, 1, 3);
    rig.start(2);
    assertAllAreRead();

    assertThat(ids.stream().map(id -> requireNonNull(rig.stored(2, id)).owner().server()))
        .contains(0)
        .isSubsetOf(rig.group().owners());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsBeingReplacedOutlivesItsSender(boolean receiverLosesPower) {
    rig.kill(2);
    rig.run(10);
    for (int round = 0; round < 5; round++) {
      rig.load("round" + round + "-", 100);
      rig.run(0.1);
    }
    var pieces = new ArrayList<CopyPiece>();
    rig.world.filter((_, _, message) -> message instanceof CopyPiece piece && !pieces.add(piece));
    rig.start(2);
    rig.until(() -> pieces.size() > 10);
    declareLost(0, 1);
    if (receiverLosesPower) {
      rig.losePower(2);
      rig.start(2);
    }

    assertAllAreRead();
  }

  @Test
  void aCopyThatTheScrubDistrustsIsKeptUntilAnotherHasCome() {
    String missing = ids.getLast();
    rig.disk(2).tamper(0, requireNonNull(rig.stored(2, missing)), false);
    rig.drop(CopyPiece.class, 2);
    rig.until(() -> rig.group().replicaOn(2) == null);
    rig.run(1);
    rig.start(2);
    rig.run(10);
    assertThat(rig.group().inSyncServers()).as("it does not rejoin by the log").doesNotContain(2);

    declareLost(0, 1);
    rig.until(() -> !rig.get(missing).equals("unconfirmed"));

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly(missing);
  }

  @Test
  void aStoreKeepsTheMapOfItsLastWriteThroughAPowerLossAndKnowsItsServer() {
    rig.kill(2);
    rig.put("later", "text");
    rig.losePower(0);

    var kept = new KeptMap(new RecordStore(rig.disk(0).mount(rig.server(1).node()), "simulated"));

    assertThat(kept.read("server-0").groups()).isEqualTo(rig.map().groups());
    assertThat(kept.read("server-0").indexes()).isEqualTo(rig.map().indexes());
    assertThatThrownBy(() -> kept.read("server-1")).hasMessageContaining("belongs to server-0");
  }

  @Test
  void aDistrustedMemberThatCannotLeaveItsSetHoldsUpNoWrite() {
    int odd = rig.follower(0);
    List.of(0, 1, 2).forEach(rig::cutFromCoordinators);
    rig.disk(odd).tamper(0, requireNonNull(rig.stored(odd, "id7")), false);
    rig.until(() -> !rig.canAnswer(odd, 0));

    rig.put("later", "text");
  }
}
