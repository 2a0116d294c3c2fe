package io.evenkeel.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void whatIsStoredChangesOnlyWithTheFormat() {
    String all =
        Stream.of(
                Archive.START,
                Archive.END,
                Archive.MANIFEST,
                Layer.ITEMS,
                Layer.CONTENTS,
                Layer.FINGERPRINTS,
                Log.ROUND,
                Stretch.WRITES)
            .map(each -> each.codec().describe())
            .collect(Collectors.joining("\n"));
    assertThat(ValueFormat.FORMAT + ":" + Hashes.of(all))
        .as(all)
        .isEqualTo("1:2241040108067100587");
    assertThat(Hashes.of(Archive.BODIES.codec().describe())).isEqualTo(7849904892667025778L);
    assertThat(GlobalLog.SHIPMENT.codec().describe())
        .isEqualTo(
            "Shipment(indexes: List<IndexId(name: String, number: Long, createdMillis: Long)>, "
                + "revisions: List<Revision(key: String, mapVersion: Long, millis: Long, text: String?)>)");
  }

  @Test
  void aRestoresBatchesHaveEveryHashOnce() {
    for (int lanes : List.of(1, 7, 24, 1000)) {
      for (long items : List.of(0L, 1L, 999L, 300_000L)) {
        for (long bytesEach : List.of(70L, 3_000L, 5_000_000L)) {
          List<HashRange> ranges =
              Batches.of(items, items * bytesEach, lanes).stream()
                  .flatMap(batch -> batch.ranges().stream())
                  .sorted(HashRange.ORDER)
                  .toList();
          HashRange.requireAll(ranges);
          assertThatThrownBy(() -> HashRange.requireAll(ranges.subList(1, ranges.size())))
              .hasMessageContaining("gap");
        }
      }
    }
  }
}
