package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes to a name that has no index, or had none for a time. */
class MissingIndexTest {
  private final List<WriteOp> applied = new ArrayList<>();
  private final PlayedCluster cluster = new PlayedCluster(this::write, _ -> ReadResult.ABSENT);

  @Test
  void aDeleteInAMissingIndexStopsAnEarlierWriteThatCreatesIt() {
    assertThat(cluster.apply(action(Action.Type.DELETE), 1_000_000_000).getFirst().status())
        .isEqualTo(404);

    assertThat(cluster.apply(action(Action.Type.INDEX), 0).getFirst().status()).isEqualTo(429);
    assertThat(applied).as("the given-up write").isEmpty();
  }

  @Test
  void alsoIfAnotherRequestHasCreatedItSince() {
    cluster.apply(action(Action.Type.DELETE), 1_000_000_000);
    cluster.createIndex("jobs", "{}");

    assertThat(cluster.apply(action(Action.Type.INDEX), 0).getFirst().status()).isEqualTo(429);
    assertThat(applied).isEmpty();
  }

  @Test
  void butNotALaterOne() {
    cluster.apply(action(Action.Type.DELETE), 0);

    assertThat(cluster.apply(action(Action.Type.INDEX), cluster.later()).getFirst().status())
        .isEqualTo(201);
  }

  @Test
  void aDeleteGoesToAnIndexThatIsCreatedBeforeItIsNoted() {
    cluster.onNoting(() -> cluster.createIndexUnseen("jobs", "{}"));

    cluster.apply(action(Action.Type.DELETE));

    assertThat(applied).extracting(WriteOp::kind).containsExactly(WriteOp.Kind.DELETE);
  }

  @Test
  void aWriteThatIsTooLateDoesNotCreateItsDeletedIndexAgain() {
    cluster.createIndex("jobs", "{}");
    cluster.deleteIndex("jobs");

    assertThat(cluster.apply(action(Action.Type.INDEX)).getFirst().status()).isEqualTo(429);
    assertThat(cluster.map().indexes()).isEmpty();
  }

  @Test
  void aWriteThatCameAfterTheDeletionDoes() {
    cluster.createIndex("jobs", "{}");
    cluster.deleteIndex("jobs");
    cluster.resumeRouter();

    assertThat(cluster.apply(action(Action.Type.INDEX), cluster.later()).getFirst().status())
        .isEqualTo(201);
  }

  @Test
  void aWriteGivesWayToTheDeletionOfAnIndexThatItsRouterNeverSaw() {
    cluster.createIndexUnseen("jobs", "{}");
    cluster.deleteIndex("jobs");
    cluster.resumeRouterWithAWholeMap();

    assertThat(cluster.apply(action(Action.Type.INDEX)).getFirst().status()).isEqualTo(429);
    assertThat(cluster.map().indexes()).isEmpty();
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
