package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** At feature level 16 this release shares a log with 7b49efde, and must reach the same maps. */
class Level16MergeTest {
  private static final MapChanges LEADER = MapChanges.UNSIGNED;
  private static final ClusterMap START = LEADER.create(MapChanges.startAt(16), "a", "{}");

  /** The number is what 7b49efde computes. */
  @Test
  void forksAreDatedComparedAndMergedAsInThatRelease() {
    var random = new Random(1);
    long all = 0;
    for (int round = 0; round < 300; round++) {
      ClusterMap base = changed(START, random.nextInt(6), random);
      ClusterMap one = changed(base, random.nextInt(round % 50 == 0 ? 1_500 : 6), random);
      ClusterMap other = changed(base, random.nextInt(6), random);
      var state = new MapState(3, MapState.Snapshot.of(one));
      var _ = state.apply(List.of(new Command.Merge(other)));
      all = 31 * all + MapMerger.checksum(state.map()) + MapMerger.fingerprint(state.map());
      all = 31 * all + (MapMerger.covers(one.withVersion(10_000), other) ? 1 : 0);
    }

    assertThat(all).isEqualTo(8742583244795547723L);
  }

  @Test
  void aMapCoversAllItsAncestorsThoughItForgetsOldRemovals() {
    var random = new Random(1);
    var maps = new ArrayList<>(List.of(MapChanges.startAt(16)));
    for (int i = 0; i < 2_000; i++) {
      maps.add(LEADER.set(maps.getLast(), "job-" + i, "running"));
      maps.add(LEADER.set(maps.getLast(), "job-" + (i - 5), null));
      String template = "template-" + random.nextInt(50);
      maps.add(LEADER.set(maps.getLast(), template, random.nextBoolean() ? null : "v" + i));
    }

    assertTheLastCoversAllWithin(maps, 8_000);
  }

  @Test
  void andOldChangesOfAliases() {
    var random = new Random(1);
    var maps = new ArrayList<>(List.of(START));
    for (int i = 0; i < 1_000; i++) {
      maps.add(LEADER.alias(maps.getLast(), "alias-" + random.nextInt(500)));
    }

    assertTheLastCoversAllWithin(maps, 8_000);
  }

  private static void assertTheLastCoversAllWithin(List<ClusterMap> maps, int characters) {
    assertThat(maps).allMatch(each -> MapMerger.covers(maps.getLast(), each));
    assertThat(maps.getLast().registry().toString().length()).isLessThan(characters);
  }

  private static ClusterMap changed(ClusterMap start, int times, Random random) {
    ClusterMap map = start;
    for (int i = 0; i < times; i++) {
      int pick = random.nextInt(times > 100 ? 1_000 : 3);
      IndexInfo some = map.indexes().get(random.nextInt(map.indexes().size()));
      map =
          switch (random.nextInt(times > 100 ? 2 : 8)) {
            case 0 -> LEADER.set(LEADER.set(map, "key-" + pick, "v" + i), "key-" + i, null);
            case 1 -> LEADER.alias(map, "alias-" + pick);
            case 2 -> LEADER.grow(map, "f" + map.version(), pick == 0 ? "long" : "keyword");
            case 3 -> LEADER.configure(map, "max_result_window", pick);
            case 4 -> LEADER.move(map, some.name());
            case 5 -> LEADER.create(map, "i" + map.version() + pick, "{\"jobs\": {}}");
            case 6 ->
                LEADER.after(map, new Command.ChangePins(List.of("w" + pick), List.of("w" + i)));
            default ->
                map.indexes().size() > 1
                    ? LEADER.after(map, new Command.DeleteIndex(some.id()))
                    : map;
          };
    }
    return map;
  }
}
