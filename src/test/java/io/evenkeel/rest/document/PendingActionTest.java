package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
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
    byte[] stored = "{\"pay\": 1}".getBytes(UTF_8);
    job.baseOn(
        new ReadResult.Found(new Listing(1, 0, "a", stored, 1, false, 1, 1, 1, Owner.of(0))));
    assertThat(job.isOpen()).isTrue();
    return job;
  }
}
