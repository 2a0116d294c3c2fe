package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router whose link to a leader is cut, while the group is well. */
class DetoursTest {
  private static final Address ROUTER = new Address("router-0", 1);

  private final Rig rig = new Rig();

  @BeforeEach
  void cut() {
    rig.put("a", "first");
    rig.world.cut(ROUTER, rig.address(rig.leader()));
    rig.world.cut(rig.address(rig.leader()), ROUTER);
  }

  @Test
  void aWriteGetsRoundTheCutOnceAndTheNextDoesNotWait() {
    assertThat(rig.write(rig.op("a", "second"))).isInstanceOf(WriteResult.Written.class);

    assertWrittenAtOnceAs(3);
  }

  @Test
  void theOtherPeerTakesOverWhenTheFirstIsCutOffToo() {
    for (int peer : new int[] {rig.follower(0), rig.follower(1)}) {
      rig.heal();
      rig.world.cut(ROUTER, rig.address(rig.leader()));
      rig.world.cut(ROUTER, rig.address(peer));

      written(rig.write(rig.op("a", "second")));
    }
  }

  @Test
  void theDetourEndsWithTheCut() {
    rig.put("a", "second");
    rig.heal();
    rig.run(1);
    rig.put("a", "third");
    rig.world.cut(ROUTER, rig.address(rig.follower(0)));
    rig.world.cut(ROUTER, rig.address(rig.follower(1)));

    assertWrittenAtOnceAs(4);
  }

  @Test
  void aRefreshGetsRoundItToo() {
    assertThat(rig.await(rig.router.refreshAll(List.of()))).isEmpty();
  }

  private void assertWrittenAtOnceAs(long version) {
    var edit = rig.send(rig.op("a", "last"));
    rig.run(0.2);

    assertThat(edit).isDone();
    assertThat(written(edit.join()).version()).isEqualTo(version);
  }
}
