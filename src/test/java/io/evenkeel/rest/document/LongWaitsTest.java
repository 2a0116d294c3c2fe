package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router tells leaders that a request has waited long for the coordinators. */
class LongWaitsTest {
  private static final String ALIAS = "{\"jobs\": {}}";

  private final List<WriteOp> applied = new ArrayList<>();
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> ReadResult.ABSENT);

  @BeforeEach
  void createIndexes() {
    cluster.createIndex("old", ALIAS);
    cluster.createIndex("new", "{}");
  }

  @Test
  void aWriteThatNeedsNoCoordinatorHasNotWaited() {
    cluster.apply(List.of(put("{}")));

    assertThat(waited(applied)).containsExactly(false);
  }

  @Test
  void shortWaitsAddUp() {
    cluster.onCoordinating(() -> pass(Duration.ofMillis(400)));

    cluster.apply(List.of(put("{\"a\":1}"), put("{\"b\":1}"), put("{\"c\":1}")));

    assertThat(waited(applied)).containsExactly(true, true, true);
  }

  private static List<Boolean> waited(List<WriteOp> ops) {
    return ops.stream().map(op -> op.arrival().waited()).toList();
  }

  private static void pass(Duration time) {
    long end = Platform.nanoTime() + time.toNanos();
    while (end - Platform.nanoTime() > 0) {
      Platform.parkNanos(end - Platform.nanoTime());
    }
  }

  private static Action put(String listing) {
    Bytes body = Bytes.of(listing.getBytes(UTF_8));
    return new Action(Action.Type.INDEX, "jobs", "1", Condition.NONE, body, 0);
  }

  private WriteResult write(WriteOp op) {
    applied.add(op);
    return new WriteResult.Written(WriteResult.Effect.CREATED, 1, 1, 1, 3);
  }
}
