package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadsBesideADeadGroupTest {
  @ParameterizedTest
  @CsvSource({"true, 2000, 5", "false, 2000, 5", "true, 10000, 2"})
  void aLargeReadGetsTheIdsOfEveryOtherGroup(boolean silently, int count, int seconds) {
    var rig = new Rig(9, 9, 1);
    List<String> ids = rig.load("job", count);
    List<Integer> dead = rig.group().inSyncServers();
    for (int server : dead) {
      if (silently) {
        rig.world.cut(rig.address(server), rig.node(rig.router).self());
      } else {
        rig.kill(server);
      }
    }

    List<ReadResult> read =
        rig.await(rig.router.read(rig.indexId(), ids, Duration.ofSeconds(seconds)));

    assertThat(
            IntStream.range(0, ids.size())
                .filter(
                    i ->
                        Collections.disjoint(
                            dead, rig.map().groupOf(Hashes.of(ids.get(i))).inSyncServers()))
                .mapToObj(i -> read.get(i) instanceof ReadResult.Found)
                .distinct())
        .containsExactly(true);
  }
}
