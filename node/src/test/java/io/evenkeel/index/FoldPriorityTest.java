package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes must never wait for a fold that gives way to searches. */
class FoldPriorityTest {
  @TempDir Path folder;
  private final BlockingQueue<String> foldedOn = new LinkedBlockingQueue<>();
  private long nowNanos;
  private int ids;

  @Test
  void onlyTheFoldOfAFullDeltaKeepsItsPriority() throws Exception {
    var store = new IndexedServer(folder, Sample.MAPPINGS);
    Runnable wake = () -> foldedOn.add(Thread.currentThread().getName());
    try (var index = new LocalIndex(folder, new Edition(1, 0), 0, wake, () -> nowNanos)) {
      add(500, store, index);
      nowNanos += Duration.ofMinutes(1).toNanos();
      index.maintain();
      assertThat(foldedOn.take()).isEqualTo("fold");

      add(Delta.MAX_SLOTS, store, index);
      assertThat(foldedOn.take()).isEqualTo("fold-urgent");
    }
  }

  private void add(int count, IndexedServer store, LocalIndex index) throws IOException {
    Schema schema = Schema.parse(store.current().indexes().getFirst().definition());
    for (int i = 0; i < count; i++) {
      String id = "id" + ids++;
      store.write(id, "{}".getBytes(UTF_8), 0);
      Listing listing = store.listing(id);
      index.add(
          IndexedServer.groupOf(id),
          listing,
          0,
          schema.analyse(listing.source(), listing.mappingVersion()));
    }
  }
}
