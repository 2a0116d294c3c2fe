package io.evenkeel.coordinator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.testing.SmallHeap;
import io.evenkeel.wire.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each change to an index carries its whole definition, so all that holds them counts bytes. */
class LargeDefinitionsTest {
  private static final int MEGABYTE = 1_000_000;

  @Test
  void theLogIsCutByItsBytes() {
    Rig rig = withIndexes(4);
    for (int change = 1; change <= 16; change++) {
      apply(rig, redefiningAll(rig.leadersMap(), change));
      for (int i = 0; i < 3; i++) {
        assertThat(rig.coordinators.disk(i).read().length).isLessThan(30 * MEGABYTE);
      }
    }
  }

  @Test
  void ordersThatComeTogetherShareNoEntry() {
    Rig rig = withIndexes(1);
    ClusterMap map = rig.leadersMap();
    var replies =
        IntStream.rangeClosed(1, 12)
            .mapToObj(change -> rig.client.coordinators().submit(redefiningAll(map, change)))
            .toList();
    assertThat(replies.stream().map(rig::await).map(each -> each.getClass().getSimpleName()))
        .containsOnly("Applied", "Rejected")
        .containsOnlyOnce("Applied");
  }

  @Test
  void aCoordinatorCatchesUpWithMoreThanOneMessageHolds() {
    Rig rig = withIndexes(1);
    int away = (rig.coordinators.leader() + 1) % 3;
    rig.coordinators.kill(away);
    update(rig, 10);
    rig.coordinators.start(away);
    rig.await("it to catch up", rig.coordinators::allWork);
    assertThat(mappingVersion(rig.coordinators.get(away).map())).isEqualTo(11);
  }

  @Test
  void aRouterCatchesUpWithMoreThanOneMessageHolds() {
    Rig rig = withIndexes(1);
    var address = new Address("router-1", 1);
    MapSource maps = rig.follower(address, List.of()).maps();
    rig.await("its first map", () -> !maps.current().indexes().isEmpty());
    rig.world.isolate(address);
    update(rig, 12);
    rig.world.heal();
    rig.await("it to catch up", () -> mappingVersion(maps.current()) == 13);
  }

  @Test
  void aNodeKeepsOnlySoMuchOfEarlierMaps() {
    Rig rig = withIndexes(1);
    update(rig, 24);
    MapSource maps = rig.client.maps();
    rig.await("the last map", () -> mappingVersion(maps.current()) == 25);
    assertThat(LongStream.range(1, maps.current().version()).filter(old -> maps.at(old) != null))
        .hasSizeBetween(1, 17);
  }

  @Test
  void anEarlierReleasesEntryThatNoMessageHoldsIsCommitted() {
    Rig rig = withIndexes(1);
    ClusterMap map = rig.leadersMap();
    int leader = rig.coordinators.leader();
    IntStream.range(0, 3).forEach(rig.coordinators::kill);
    LogStore store =
        LogStore.open(
            new RecordFile(rig.coordinators.disk(leader)), rig.cluster.clusterId(), leader);
    store.rewrite();
    append(
        store,
        IntStream.rangeClosed(1, 12)
            .<Command>mapToObj(i -> new Command.AsOf(map.version(), redefiningAll(map, i)))
            .toList());

    IntStream.range(0, 3).forEach(rig.coordinators::start);
    rig.await("the coordinators to work", rig.coordinators::allWork);
    for (int i = 0; i < 3; i++) {
      ClusterMap after = rig.coordinators.get(i).map();
      assertThat(mappingVersion(after)).isEqualTo(2);
      assertThat(after.indexes().getFirst().definition().trim()).isEqualTo("1");
    }
  }

  @Test
  void anEarlierReleasesLogThatOutweighsTheHeapOpens(@TempDir Path folder) throws IOException {
    var self = new RaftMember(0, 0);
    LogStore store =
        LogStore.create(
            new RecordFile(new FileDisk(folder)),
            new Stored.Identity("cluster", self, Roster.founding(List.of(self))),
            List.of());
    append(store, List.of(new Command.CreateIndex("jobs", "", 0, 0)));
    List<String> definitions = List.of(definition(0), definition(1));
    for (int version = 1; version <= 70; version++) {
      append(store, List.of(new Command.UpdateIndex(1, version, definitions.get(version % 2))));
    }
    SmallHeap.assertRuns(40, Opener.class, folder);
  }

  static final class Opener {
    private Opener() {}

    public static void main(String[] args) {
      LogStore store = LogStore.open(new RecordFile(new FileDisk(Path.of(args[0]))), "cluster", 0);
      store.rewrite();
      assertThat(mappingVersion(store.replayAll(3).map())).isEqualTo(71);
    }
  }

  /** Coordinators with indexes of a megabyte each. No message may have nine of those. */
  private static Rig withIndexes(int count) {
    var rig = new Rig(1, 3);
    Codec<Message> codec = Codec.of(Message.class);
    rig.world.filter(
        (_, _, message) -> {
          int bytes = codec.encode(message).length;
          if (bytes >= 9 * MEGABYTE) {
            // Not from here: MicroRaft swallows whatever its transport throws.
            rig.world.invariant(() -> fail("a message of " + bytes + " bytes"));
          }
          return false;
        });
    for (int i = 0; i < count; i++) {
      apply(
          rig,
          new Command.ChangeIndexes(
              -1 - i,
              IndexInfo.mappingVersions(rig.leadersMap().indexes()),
              new Command.ChangeIndexes.NewIndex("jobs-" + i, definition(0), 0),
              Map.of(),
              List.of()));
    }
    return rig;
  }

  private static void update(Rig rig, int times) {
    long id = rig.leadersMap().indexes().getFirst().id();
    for (int version = 1; version <= times; version++) {
      apply(rig, new Command.UpdateIndex(id, version, definition(version)));
    }
  }

  private static Command.Order redefiningAll(ClusterMap map, int change) {
    return new Command.ChangeIndexes(
        change,
        IndexInfo.mappingVersions(map.indexes()),
        null,
        map.indexes().stream().collect(toMap(IndexInfo::id, _ -> definition(change))),
        List.of());
  }

  private static void apply(Rig rig, Command command) {
    assertThat(rig.submit(command)).isInstanceOf(Outcome.Applied.class);
  }

  static void append(LogStore store, List<Command> commands) {
    Position last = store.last();
    store.persistLogEntries(
        List.of(new Stored.Entry(last.index() + 1, last.term(), new Operation.Batch(commands))));
  }

  private static String definition(int number) {
    return number + " ".repeat(MEGABYTE);
  }

  private static int mappingVersion(ClusterMap map) {
    return map.indexes().getFirst().mappingVersion();
  }
}
