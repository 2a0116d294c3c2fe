package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.store.Listing;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.wire.Hashes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member of a group has come back from a damaged store. */
class MendingTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private static void damage(Rig rig, int server, String... ids) {
    for (String id : ids) {
      Listing listing = requireNonNull(rig.stored(server, id));
      rig.disk(server).punchHole(0, listing);
    }
  }

  /** The last is away when the group goes on. */
  private static void declareEachLostAndStartItAgain(Rig rig) {
    for (int server : ALL) {
      rig.kill(server);
      rig.coordinator.apply(new Command.DeclareLost(server));
      rig.run(10);
      rig.disks.put(server + 3, rig.disk(server));
      rig.start(server + 3);
    }
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(3, 4, 5)));
    rig.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aListingSurvivesIfAnyMemberCanStillReadIt(int seed) {
    var rig = new Rig(3, 1, seed);
    List<String> ids = rig.load("id", 100);
    rig.delete("id4", new Condition.External(9, false));
    rig.run(1);
    // The power fails while the members differ in how much they have applied.
    rig.put("id1", "id1 again");
    rig.put("new", "text");
    ALL.forEach(rig::losePower);
    damage(rig, 0, "id1", "id2", "id4");
    damage(rig, 1, "id2", "id3");
    damage(rig, 2, "id3", "id1", "id4");
    ALL.forEach(rig::start);
    rig.settle();

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id4");
    assertThat(requireNonNull(rig.stored(0, "id4")).version()).isEqualTo(9);
    assertThat(List.of(rig.get("id1"), rig.get("new"))).containsExactly("id1 again", "text");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aListingThatOnlyADiskFromBeforeTheUpgradeHasIsSetAside(int behind) {
    var rig = new Rig();
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    MemoryDisk old = rig.disk(behind).backup();
    rig.coordinator.apply(new Command.Upgrade());
    rig.run(1);
    rig.put("id1", "id1 again");
    rig.run(1);
    Listing forgotten = requireNonNull(rig.stored(0, "id0"));
    for (int server : ALL) {
      rig.kill(server);
      rig.disk(server).tamper(0, forgotten, false);
      rig.disk(server).loseLogAndSpare(0);
    }
    rig.disks.put(behind, old);
    ALL.forEach(rig::start);
    rig.run(30);

    declareEachLostAndStartItAgain(rig);

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id0");
    assertThat(rig.get("id1")).isEqualTo("id1 again");
    assertThat(ALL.stream().flatMap(server -> rig.disk(server).beside.toString(UTF_8).lines()))
        .singleElement()
        .asString()
        .startsWith("{\"_id\":\"id0\"");
  }

  @Test
  void aCopyWithHolesTakesNothingFromOneThatIsBehind() {
    var rig = new Rig();
    rig.put("a", "one");
    MemoryDisk old = rig.disk(2).backup();
    rig.put("a", "two");
    rig.run(1);
    ALL.forEach(rig::kill);
    damage(rig, 0, "a");
    damage(rig, 1, "a");
    rig.disks.put(2, old);
    ALL.forEach(rig::start);
    rig.run(30);

    assertThat(rig.get("a")).isEqualTo("unconfirmed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void copiesWithDamagedLogsGoOnWithTheNewestVersionThatAnyCanRead(int seed) {
    var rig = new Rig(3, 1, seed);
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    List<MemoryDisk> early = ALL.stream().map(server -> rig.disk(server).backup()).toList();
    rig.put("id0", "id0 once");
    rig.run(1);
    Listing outdated = requireNonNull(rig.stored(0, "id0"));
    rig.put("id0", "id0 twice");
    rig.put("new", "text");
    rig.delete("id1", new Condition.External(9, false));
    rig.run(1);
    Listing deletion = requireNonNull(rig.stored(0, "id1"));
    early.get(0).loseLogAndSpare(0, requireNonNull(rig.stored(0, "id0")));
    early.get(1).loseLogAndSpare(0, outdated, requireNonNull(rig.stored(0, "new")));
    early.get(2).loseLogAndSpare(0, outdated, deletion);
    ALL.forEach(rig::kill);
    ALL.forEach(server -> rig.disks.put(server, early.get(server)));
    ALL.forEach(rig::start);
    rig.run(30);
    assertThat(rig.get("id2")).isEqualTo("unconfirmed");

    declareEachLostAndStartItAgain(rig);

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id1");
    assertThat(List.of(rig.get("id0"), rig.get("new"))).containsExactly("id0 twice", "text");
    rig.put("id1", "again");
    rig.run(1);
    assertThat(requireNonNull(rig.stored(3, "id1")).seqNo()).isGreaterThan(deletion.seqNo());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOnlyCurrentCopyCountsThoughItsHolderIsDeclaredLostLast(boolean othersAreEmpty) {
    var rig = new Rig();
    rig.put("id1", "before");
    rig.run(1);
    MemoryDisk old = rig.disk(0).backup();
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    ALL.forEach(rig::kill);
    rig.disks.put(0, othersAreEmpty ? new MemoryDisk() : old);
    rig.disks.put(1, new MemoryDisk());
    damage(rig, 2, "id0");
    ALL.forEach(rig::start);
    rig.run(10);

    declareEachLostAndStartItAgain(rig);

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id0");
  }

  /** The holder's newest state is unreadable, so it reports less than the member has. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
  void aSoundMemberThatWasAwayDoesNotReplaceWhatADoubtedHolderCanRead(int seed, boolean inTime) {
    var rig = new Rig(3, 1, seed);
    rig.put("a", "one");
    rig.run(1);
    MemoryDisk doubted = rig.disk(0).backup();
    rig.put("b", "one");
    rig.run(1);
    rig.kill(2);
    rig.until(() -> !rig.group().holders().contains(2));
    rig.put("a", "two");
    rig.put("c", "two");
    rig.run(1);
    doubted.loseLogAndSpare(
        0, requireNonNull(rig.stored(0, "a")), requireNonNull(rig.stored(0, "c")));
    List.of(0, 1).forEach(rig::kill);
    rig.disks.put(0, doubted);
    rig.disks.put(1, new MemoryDisk());
    (inTime ? ALL : List.of(0, 1)).forEach(rig::start);
    rig.run(30);

    for (int server : List.of(0, 1)) {
      rig.kill(server);
      rig.coordinator.apply(new Command.DeclareLost(server));
      rig.disks.put(server + 3, rig.disk(server));
      rig.startAs(server + 3, "server-" + server);
      rig.run(10);
    }
    if (!inTime) {
      rig.start(2);
    }
    setMembers(rig, 0, 2, 3, 4);
    rig.settle();

    assertThat(List.of("a", "b", "c")).map(rig::get).containsExactly("two", "one", "two");
  }

  /** A spare may never have been committed, or may have been deleted by an earlier release. */
  @Test
  void aLostHolderThatReturnsSoundTakesNoSpares() {
    var other = new Rig();
    other.put("a", "one");
    other.put("spare", "text");
    other.run(1);
    var rig = new Rig();
    rig.put("a", "one");
    rig.run(1);
    rig.start(3);
    rig.kill(3); // It is awaited, so nothing is decided until both disks are back.
    ALL.forEach(rig::kill);
    rig.disk(0).loseLogAndSpare(0, requireNonNull(other.stored(0, "spare")));
    for (int server : ALL) {
      rig.coordinator.apply(new Command.MarkServer(rig.server(server).self(), false));
      rig.coordinator.apply(new Command.DeclareLost(server));
    }
    for (int server : List.of(0, 1)) {
      rig.disks.put(server + 4, rig.disk(server));
      rig.startAs(server + 4, "server-" + server);
    }
    rig.run(5);
    rig.start(3);
    setMembers(rig, 0, 4, 5);
    rig.settle();

    assertThat(rig.get("a")).isEqualTo("one");
    assertThat(rig.stored(4, "spare")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderThatIsDeclaredLostBeforeItsCopyIsTakenIsWaitedFor(boolean returns) {
    var rig = new Rig();
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    ALL.forEach(rig::kill);
    List.of(0, 1)
        .forEach(
            server ->
                rig.coordinator.apply(new Command.MarkServer(rig.server(server).self(), false)));
    damage(rig, 2, "id0");
    List.of(2, 3).forEach(rig::start);
    rig.coordinator.apply(new Command.DeclareLost(0));
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(1, 2, 3)));
    rig.run(5); // Nothing is pooled while server 1 is awaited.
    rig.kill(2);
    List.of(2, 1).forEach(server -> rig.coordinator.apply(new Command.DeclareLost(server)));
    rig.run(30);
    assertThat(rig.get("id1")).isEqualTo("unconfirmed");

    if (returns) {
      rig.disks.put(4, rig.disk(2));
      rig.startAs(4, "server-2");
    } else {
      rig.kill(3);
      List.of(3, 4).forEach(rig::start);
    }
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(3, 4)));
    rig.settle();

    assertThat(ids).filteredOn(id -> rig.get(id).startsWith(id)).hasSize(returns ? 99 : 0);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void soIsADamagedHolderThatHasTheLastCopyOfASoundGroup(boolean asMembers, boolean restarts) {
    var rig = new Rig(3, 2, 1);
    List<String> ids = rig.load("id", 100);
    String damaged =
        ids.stream().filter(id -> rig.map().groupOf(Hashes.of(id)).id() == 0).findFirst().get();
    rig.run(1);
    ALL.forEach(rig::kill);
    damage(rig, 2, damaged);
    for (int server : List.of(0, 1)) {
      rig.coordinator.apply(new Command.MarkServer(rig.server(server).self(), false));
      rig.coordinator.apply(new Command.DeclareLost(server));
    }
    List.of(2, 3).forEach(rig::start);
    setMembers(rig, 0, 2, 3);
    rig.run(20); // Group 0 is pooled, and group 1 runs on server 2 alone.
    rig.kill(2);
    if (restarts) {
      rig.kill(3);
    }
    rig.coordinator.apply(new Command.MarkServer(rig.server(2).self(), false));
    rig.coordinator.apply(new Command.DeclareLost(2));
    if (restarts) {
      rig.start(3);
    }
    rig.start(4);
    setMembers(rig, 1, asMembers ? 3 : 4);
    rig.run(30);

    rig.disks.put(5, rig.disk(2));
    rig.startAs(5, "server-2");
    List.of(0, 1).forEach(group -> setMembers(rig, group, 3, 5));
    rig.settle();

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly(damaged);
  }

  @Test
  void aCopyWhosePagesKeepFailingIsNotTakenForPooled() {
    var rig = new Rig();
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    ALL.forEach(rig::kill);
    List.of(0, 1).forEach(server -> rig.disks.put(server, new MemoryDisk()));
    damage(rig, 2, "id0");
    rig.world.filter((_, _, message) -> message.toString().contains("ReadPage"));
    ALL.forEach(rig::start);
    rig.run(300);
    rig.heal();
    rig.run(30);
    rig.kill(2);
    rig.disks.put(2, new MemoryDisk());

    declareEachLostAndStartItAgain(rig);

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id0");
  }

  private static void setMembers(Rig rig, int group, Integer... members) {
    rig.coordinator.apply(
        new Command.SetMembers(group, rig.map().group(group).members(), List.of(members)));
  }

  @Test
  void aSoundCopyThatReturnsAfterTheGroupGaveUpAListingIsReplaced() {
    var rig = new Rig();
    rig.load("id", 100);
    rig.run(1);
    ALL.forEach(rig::kill);
    List.of(0, 1).forEach(server -> damage(rig, server, "id0"));
    for (int server : ALL) {
      rig.coordinator.apply(new Command.MarkServer(rig.server(server).self(), false));
      rig.coordinator.apply(new Command.DeclareLost(server));
      rig.disks.put(server + 3, rig.disk(server));
    }
    List.of(3, 4).forEach(rig::start);
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(3, 4)));
    rig.settle();

    rig.start(5);
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(3, 4, 5)));
    rig.until(() -> rig.group().inSyncServers().contains(5));

    assertThat(rig.contents(5, 0)).hasSameSizeAs(rig.contents(3, 0));
  }

  @Test
  void aListingThatNoMemberCanReadIsGivenUpOnlyOnTheOperatorsWord() {
    var rig = new Rig();
    List<String> ids = rig.load("id", 100);
    rig.run(1);
    ALL.forEach(rig::kill);
    ALL.forEach(server -> damage(rig, server, "id0", "id1" + server));
    ALL.forEach(rig::start);
    rig.run(30);
    assertThat(rig.get("id1")).isEqualTo("unconfirmed");

    for (int server : ALL) {
      rig.kill(server);
      rig.coordinator.apply(new Command.DeclareLost(server));
    }
    ALL.forEach(server -> rig.disks.put(server + 3, rig.disk(server)));
    ALL.forEach(server -> rig.start(server + 3));
    rig.coordinator.apply(new Command.SetMembers(0, rig.group().members(), List.of(3, 4, 5)));
    rig.settle();

    assertThat(ids).filteredOn(id -> !rig.get(id).startsWith(id)).containsExactly("id0");
    assertThat(rig.put("id0", "text").version()).isEqualTo(1);
  }
}
