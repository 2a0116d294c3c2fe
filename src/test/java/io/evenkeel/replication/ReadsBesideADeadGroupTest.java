package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadsBesideADeadGroupTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLargeReadGetsTheIdsOfEveryOtherGroup(boolean silently) {
    var rig = new Rig(9, 9, 1);
    List<String> ids = rig.load("job", 2_000);
    List<Integer> dead = rig.group().inSyncServers();
    for (int server : dead) {
      if (silently) {
        rig.world.cut(rig.address(server), rig.node(rig.router).self());
      } else {
        rig.kill(server);
      }
    }

    List<ReadResult> read = rig.await(rig.router.read(rig.indexId(), ids, Duration.ofSeconds(5)));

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
