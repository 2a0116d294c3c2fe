package io.evenkeel.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoteFileTest {
  private static final byte[] RARE = {1};
  private static final byte[] COMMON = {2};

  @Test
  void aFloodOfOneKindDropsNoOtherAndWhatItDropsIsNotTakenForUnwritten(@TempDir Path folder) {
    var world = new SimWorld(1);
    SimNode node = world.boot(new Address("server", 1));
    var first = new NoteFile(node, folder.resolve("first"));
    node.execute(
        () -> {
          first.add(NoteFile.key("rare", 5), RARE);
          for (int i = 0; i < 10_100; i++) {
            first.add(NoteFile.key("common" + i, 1000 + i), COMMON);
          }
          new NoteFile(node, folder.resolve("heir")).inherit(first.contents());
        });
    world.runFor(Duration.ofSeconds(1));
    var restarted = new NoteFile(node, folder.resolve("heir"));

    assertThat(restarted.getOrDropped(NoteFile.key("rare", 5), COMMON)).isEqualTo(RARE);
    assertThat(restarted.getOrDropped(NoteFile.key("common0", 1000), RARE)).isEqualTo(COMMON);
    assertThat(restarted.getOrDropped(NoteFile.key("common0", 1000), COMMON)).isNull();
    assertThat(restarted.getOrDropped(NoteFile.key("new", 2000), RARE)).isNull();
  }
}
