package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefreshOverCutLinkTest {
  @Test
  void aServerOutsideTheWritesGroupIsAskedThroughAnother() {
    var rig = new Rig(9, 18, 1);
    List<Integer> own = rig.map().groupOf(Hashes.of("a")).inSyncServers();
    int other = IntStream.range(0, 9).filter(each -> !own.contains(each)).findFirst().orElseThrow();
    Address router = rig.node(rig.router).self();
    rig.world.cut(router, rig.address(other));
    rig.world.cut(rig.address(other), router);

    for (int write = 0; write < 3; write++) {
      rig.put("a", "text");
      assertThat(rig.await(rig.router.refreshAfter(List.of(), List.of("a")))).isEmpty();
    }
  }
}
