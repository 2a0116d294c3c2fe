package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingActionTest {
  private static final OpenIndex JOBS = jobs();

  private static OpenIndex jobs() {
    var cluster = new PlayedCluster(_ -> WriteErrors.LATE, _ -> ReadResult.ABSENT);
    cluster.createIndex("jobs", "{}");
    IndexInfo info = cluster.map().indexes().getFirst();
    return new OpenIndex(info, Schema.parse(info.definition()));
  }

  @Test
  void anUpdateThatHasReadItsListingDoesNotBringADeletedIndexBack() {
    assertThat(afterReading("{\"doc\": {\"pay\": 2}}").createsIndex()).isFalse();
  }

  @Test
  void anUpsertDoes() {
    assertThat(afterReading("{\"doc\": {\"pay\": 2}, \"upsert\": {}}").createsIndex()).isTrue();
  }

  @Test
  void largeUpdatesTakeTurnsToParseTheirListings() throws IOException {
    SmallHeap.assertRuns(192, ManyUpdates.class);
  }

  @Test
  void anUpdateIsMergedAfterLosingASlowRaceOverOtherFields() {
    Fields rivals = Fields.of(List.of("views"), false, null);
    var sent = new ArrayList<WriteOp>();
    var cluster =
        new PlayedCluster(
            op -> {
              sent.add(op);
              if (sent.size() == 1) {
                return new WriteResult.Failed(409, "conflict", "it lost a race");
              }
              return op.fields() == null || !op.fields().commutesWith(rivals)
                  ? WriteErrors.LATE
                  : new WriteResult.Written(WriteResult.Effect.UPDATED, 2, 2, 1, 3);
            },
            _ -> found("{\"pay\": 1, \"views\": %d}".formatted(sent.size())));
    cluster.createIndex("jobs", "{}");
    cluster.define("jobs", "{\"mappings\": {\"dynamic\": false}}");
    Bytes body = Bytes.of("{\"doc\": {\"pay\": 9}}".getBytes(UTF_8));

    List<ActionResult> results =
        cluster.apply(
            List.of(new Action(Action.Type.UPDATE, "jobs", "a", Condition.NONE, body, 5)));

    assertThat(results.getFirst()).as("the update's outcome").isInstanceOf(ActionResult.Done.class);
    assertThat(sent).allMatch(op -> op.arrival().yields());
  }

  private static ReadResult found(String source) {
    return new ReadResult.Found(
        new Listing(1, 0, "a", source.getBytes(UTF_8), 1, false, 1, 1, 1, Owner.of(0)));
  }

  static final class ManyUpdates {
    private ManyUpdates() {}

    public static void main(String[] args) {
      String update = "{\"doc\": {\"tags\": [" + "\"a\",".repeat(300_000) + "\"a\"]}}";
      Executor threads = work -> new Thread(work).start();
      IntStream.range(0, 24)
          .mapToObj(_ -> CompletableFuture.runAsync(() -> afterReading(update), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static PendingAction afterReading(String update) {
    Bytes body = Bytes.of(update.getBytes(UTF_8));
    var job =
        new PendingAction(
            new Action(Action.Type.UPDATE, "jobs", "a", Condition.NONE, body, 0), null);
    job.aimAt(JOBS);
    job.baseOn(found("{\"pay\": 1}"));
    assertThat(job.isOpen()).isTrue();
    return job;
  }
}
