package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatIsTakenDuringARecoveryHasEveryAcknowledgedWrite(long seed) {
    var rig = new Rig(3, 1, seed);
    long seqNo = rig.put("a", "text").seqNo();
    List.of(0, 1, 2).forEach(rig::losePower);
    List.of(0, 1, 2).forEach(rig::start);

    var taken = new ArrayList<CompletableFuture<Checkpoint>>();
    for (int step = 0; step < 600; step++) {
      taken.add(rig.router.checkpoint(rig.map().indexes().getFirst()));
      rig.run(0.025);
    }

    assertThat(taken)
        .filteredOn(each -> each.state() == Future.State.SUCCESS)
        .isNotEmpty()
        .allMatch(each -> each.resultNow().covers(Hashes.of("a"), seqNo));
  }
}
