package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerRoom;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeRepliesTest {
  @Test
  void repliesThatFitTheirServersButNotTheRouterAreRefusedAndTheirRoomIsGivenBack() {
    var rig = new FanOutRig(1, 16, 0);
    long[] hashes = new long[(int) (AnswerRoom.ofHeap().mostBytes() / 14 / Long.BYTES)];

    rig.results = List.of(new AggPartial.Distinct(hashes, 1));
    assertThatThrownBy(() -> rig.search(Duration.ofSeconds(1)))
        .hasMessageContaining("a search's answer from all servers is limited to");

    rig.results = List.of(new AggPartial.Distinct(new long[hashes.length / 4], 1));
    assertThat(rig.search(Duration.ofSeconds(1)).partial().aggs()).hasSize(1);
  }
}
