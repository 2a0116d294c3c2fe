package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Unsearchable;
import io.evenkeel.map.Health;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.vitals.Troubles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group does when its members' search indexes fill their memory, and what health says. */
class FullMemoryTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final Rig rig = new Rig();

  private void fill(int fullest, Level ofOthers) {
    ALL.forEach(id -> rig.server(id).node().level().raise(IndexProgress.MEMORY_LEVEL));
    ALL.forEach(id -> rig.server(id).index().setMemory(id == fullest ? Level.FULL : ofOthers));
    rig.run(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void serversThatFillTogetherTakeOnlyDeletes(int fullest) {
    rig.put("old", "one");
    fill(fullest, Level.LOW);

    assertThat(rig.write(rig.op("new", "one"))).isEqualTo(WriteErrors.MEMORY_FULL);
    rig.delete("old", Condition.NONE);
    assertThat(List.of("old", "new")).map(rig::get).containsOnly("absent");
    assertThat(ALL).allMatch(server -> rig.canAnswer(server, 0));

    rig.server(fullest).index().setMemory(Level.LOW);
    rig.run(1);
    assertThat(rig.put("new", "two").copies()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFullServerRefusesNothingWhileTwoOthersHaveRoom(int full) {
    fill(full, Level.AMPLE);

    assertThat(rig.put("a", "one").copies()).isEqualTo(3);
  }

  @Test
  void healthIsRedJustWhenWritesAreRefused() {
    assertThat(healthWith(List.of(0), List.of(0))).isEqualTo(Health.Status.YELLOW);
    assertThat(healthWith(ALL, List.of())).isEqualTo(Health.Status.YELLOW);
    assertThat(healthWith(List.of(0, 1), List.of(0))).isEqualTo(Health.Status.RED);
  }

  private Health.Status healthWith(List<Integer> low, List<Integer> full) {
    return new Troubles(Unsearchable.NONE, List.of(), names(low), names(full))
        .addMemoryTo(Health.of(rig.map(), 3), rig.map())
        .status();
  }

  private List<String> names(List<Integer> servers) {
    return servers.stream().map(id -> rig.map().server(id).name()).toList();
  }

  @Test
  void searchesArePartialOnceAnOwnerIsGoneWhoseCoversCannotBePagedIn() {
    rig.load("id", 30);
    var unsearchable =
        new Unsearchable(
            List.of(),
            List.of(
                new Unsearchable.PagedOut(0, rig.indexId(), 2),
                new Unsearchable.PagedOut(1, rig.indexId(), 2)));

    assertThat(unsearchable.partialIndexes(rig.map(), List.of())).isEmpty();
    assertThat(unsearchable.partialIndexes(rig.map(), List.of(0))).isEmpty();
    assertThat(unsearchable.partialIndexes(rig.map(), List.of(2))).hasSize(1);
  }
}
