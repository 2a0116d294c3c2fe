package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Json;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingActionTest {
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
    Fields rivals = Fields.of(Json.MAPPER.createObjectNode().put("views", 1));
    var sent = new ArrayList<WriteOp>();
    var cluster =
        new PlayedCluster(
            op -> {
              sent.add(op);
              if (sent.size() == 1) {
                return new WriteResult.Failed(409, "conflict", "it lost a race");
              }
              return op.fields() == null || op.fields().overlap(rivals)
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

  @Test
  void anUpdateLeavesOutTheFieldsThatLaterOnesHaveSetAndNeedsNoRetryForThat() {
    var sent = new ArrayList<String>();
    var later = new ArrayDeque<>(List.of("at", "views"));
    var cluster =
        new PlayedCluster(
            op -> {
              sent.add(new String(op.source(), UTF_8));
              return later.isEmpty()
                  ? new WriteResult.Written(WriteResult.Effect.UPDATED, 2, 2, 1, 3)
                  : new WriteResult.PartlySuperseded(
                      Fields.of(Json.MAPPER.createObjectNode().put(later.remove(), 0)));
            },
            _ -> found("{\"pay\":1,\"at\":1,\"views\":1}"));

    assertThat(update(cluster, "{\"doc\": {\"pay\": 9, \"at\": 9, \"views\": 9}}").result())
        .isEqualTo("updated");
    assertThat(sent).hasSize(3).endsWith("{\"pay\":9,\"at\":1,\"views\":1}");
  }

  @Test
  void aSupersededUpdateShowsTheStoredListing() {
    var cluster =
        new PlayedCluster(
            _ -> new WriteResult.Written(WriteResult.Effect.NOOP, 1, Versions.NO_SEQ_NO, 1, 3),
            _ -> found("{\"pay\":1}"));

    ActionResult.Done done = update(cluster, "{\"doc\": {\"pay\": 9}, \"_source\": true}");

    assertThat(done.status()).isEqualTo(200);
    assertThat(done.result()).isEqualTo("noop");
    assertThat(done.source()).asString(UTF_8).isEqualTo("{\"pay\":1}");
  }

  @Test
  void onlyAnUpdateThatSetsItsFieldsWhateverIsStoredIsPlain() {
    assertThat(afterReading("{\"doc\": {\"pay\": 2}}").fields().plain()).isTrue();
    assertThat(
            afterReading("{\"doc\": {\"pay\": 2}, \"if_seq_no\": 1, \"if_primary_term\": 1}")
                .fields()
                .plain())
        .isFalse();
    for (boolean same : List.of(false, true)) {
      PendingAction upsert =
          afterReading(
              "{\"doc\": {\"pay\": 2}, \"upsert\": {\"pay\": %d}}".formatted(same ? 2 : 0));
      assertThat(upsert.fields().upsert())
          .isEqualTo(same ? Fields.Upsert.THE_SAME : Fields.Upsert.ANOTHER);
    }
  }

  private static ActionResult.Done update(PlayedCluster cluster, String update) {
    cluster.createIndex("jobs", "{}");
    cluster.define("jobs", "{\"mappings\": {\"dynamic\": false}}");
    Bytes body = Bytes.of(update.getBytes(UTF_8));
    var action = new Action(Action.Type.UPDATE, "jobs", "a", Condition.NONE, body, 0);
    return (ActionResult.Done) cluster.apply(List.of(action)).getFirst();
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
    job.baseOn(found("{\"pay\": 1}"), true);
    assertThat(job.isOpen()).isTrue();
    return job;
  }
}
