package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.PeerMessage.Differs;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that differ though every checksum holds. */
class ScrubTest {
  private final Rig rig = new Rig();
  private final List<String> ids = rig.load("id", 600);

  private void lose(int server, String id) {
    rig.disk(server).tamper(0, rig.stored(server, id), false);
  }

  private void writeFor(int seconds) {
    for (int i = 0; i < 50 * seconds; i++) {
      rig.send(rig.op("busy" + i % 40, "text " + i));
      rig.run(0.02);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aListingThatOneMemberLostComesBackWhileWritesGoOn(int server) {
    lose(server, "id7");
    writeFor(20);

    rig.settle();
    assertThat(rig.stored(server, "id7")).isNotNull();
  }

  @Test
  void aListingThatOnlyTheLeaderStillHasIsDeletedThereToo() {
    int leader = rig.leader();
    Listing before = rig.stored(leader, "id7");
    rig.delete("id7", Condition.NONE);
    rig.disk(leader).tamper(0, before, true);
    rig.run(20);

    rig.settle();
    assertThat(rig.get("id7")).isEqualTo("absent");
  }

  @Test
  void everyListingIsInSomeSlice() {
    int server = rig.follower(0);
    for (int i = 0; i < ids.size(); i += 25) {
      String id = ids.get(i);
      lose(server, id);
      rig.until(() -> rig.stored(server, id) != null);
      rig.settle();
    }
  }

  @Test
  void aPassGoesOnWhereItWasWhenTheLeaderChanges() {
    var slices = new ArrayList<Integer>();
    var asked = Pattern.compile("ReadSlice.*number=(\\d+), of=8");
    rig.world.filter(
        (_, _, message) -> {
          Matcher slice = asked.matcher(message.toString());
          return slice.find() && !slices.add(Integer.valueOf(slice.group(1)));
        });
    for (int change = 0; change < 4; change++) {
      rig.run(3);
      int leader = rig.leader();
      rig.kill(leader);
      rig.run(5);
      rig.start(leader);
      rig.settle();
    }

    assertThat(slices).hasSizeGreaterThan(20);
    for (int i = 1; i < slices.size(); i++) {
      assertThat(Math.floorMod(slices.get(i) - slices.get(i - 1), 8)).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void inAGroupOfTwoTheCopyThatHasLostSomethingIsReplaced() {
    int leader = rig.leader();
    int other = rig.follower(0);
    int third = rig.follower(1);
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(leader, other)));
    rig.kill(third);
    rig.run(5);
    lose(leader, "id7");
    rig.run(30);

    rig.settle();
    assertThat(rig.stored(leader, "id7")).isNotNull();
  }

  @Test
  void soundCopiesNeverDifferWhateverIsBeingWritten() {
    var verdicts = new ArrayList<Differs>();
    rig.world.filter((_, _, message) -> message instanceof Differs each && !verdicts.add(each));
    writeFor(20);

    assertThat(verdicts).isEmpty();
  }
}
