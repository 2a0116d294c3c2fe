package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Probe;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.store.MemoryDisk;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A follower has synced an edit that a get has shown, and is cut off before it hears of that. */
class ResignationTest {
  private final Rig rig = new Rig();
  private final int alone = rig.follower(1);
  private final List<Integer> others = List.of(rig.leader(), rig.follower(0));

  @Test
  void itHandsItsGroupToNoDiskFromBeforeTheEdit() {
    rig.put("a", "one");
    rig.run(1);
    List<MemoryDisk> backups = others.stream().map(other -> rig.disk(other).backup()).toList();
    showAnEditAndStopTheOthers();

    rig.disks.put(others.getFirst(), backups.getFirst());
    rig.disks.put(others.getLast(), backups.getLast());
    others.forEach(rig::start);
    rig.run(60);
    rig.heal();
    rig.settle();

    assertThat(rig.get("a")).isEqualTo("two");
  }

  @Test
  void itHandsItsGroupToADiskThatHasTheEdit() {
    rig.put("a", "one");
    rig.run(1);
    showAnEditAndStopTheOthers();

    others.forEach(rig::start);
    rig.run(60);

    assertThat(rig.group().inSyncServers()).containsExactlyInAnyOrderElementsOf(others);
    assertThat(rig.get("a")).isEqualTo("two");
  }

  private void showAnEditAndStopTheOthers() {
    letItHearOnly(message -> message instanceof Append append && !append.entries().isEmpty());
    var _ = rig.send(rig.op("a", "two"));
    rig.run(0.05);
    assertThat(rig.get("a")).isEqualTo("two");
    assertThat(rig.group().inSyncServers()).contains(alone);
    others.forEach(rig::kill);
    // This answer goes by way of a coordinator.
    letItHearOnly(
        message -> message instanceof Wrapper reply && reply.content() instanceof Probe.Successor);
  }

  private void letItHearOnly(Predicate<Message> heard) {
    Address address = rig.address(alone);
    rig.world.filter((_, to, message) -> to.equals(address) && !heard.test(message));
  }
}
