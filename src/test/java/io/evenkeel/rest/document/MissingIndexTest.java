package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingIndexTest {
  private final List<WriteOp> applied = new ArrayList<>();
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> ReadResult.ABSENT);

  @Test
  @KnownBug(value = "write-waiting-for-a-field-follows-a-delete", failsAt = "the given-up write")
  void aDeleteInAMissingIndexStopsAnEarlierWriteThatCreatesIt() {
    assertThat(cluster.apply(action(Action.Type.DELETE), 1_000_000_000).getFirst().status())
        .isEqualTo(404);

    cluster.apply(action(Action.Type.INDEX), 0);

    assertThat(applied).as("the given-up write").isEmpty();
  }

  private static List<Action> action(Action.Type type) {
    return List.of(
        new Action(type, "jobs", "1", Condition.NONE, Bytes.of("{}".getBytes(UTF_8)), 0));
  }

  private WriteResult write(WriteOp op) {
    applied.add(op);
    return new WriteResult.Written(WriteResult.Effect.CREATED, 1, 1, 1, 3);
  }
}
