package io.evenkeel.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.LayerReader;
import io.evenkeel.snapshot.MemoryBlobs;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RestoreWriterTest {
  @Test
  void aBatchFetchesFewLargeReplacedListingsAtOnce() {
    var fetching = new AtomicLong();
    var mostBytes = new AtomicLong();
    var slow =
        new MemoryBlobs() {
          @Override
          public byte[] read(String name, int offset, int length) {
            mostBytes.accumulateAndGet(fetching.addAndGet(length), Math::max);
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            fetching.addAndGet(-length);
            return super.read(name, offset, length);
          }
        };
    var large = new byte[1 << 20];
    new Random(1).nextBytes(large);
    var slices = new ArrayList<Work.Slice>();
    for (int id = 0; id < 16; id++) {
      List<Layer> layers = List.of();
      for (byte[] source : List.of(large, new byte[1])) {
        var layer = new Layer.Writer(slow, "layers/");
        layer.add(List.of(new Item("job-" + id, 1, false, source)));
        layers = layer.finishOn(layers);
      }
      slices.add(new Work.Slice(HashRange.ALL, layers));
    }

    assertThat(RestoreWriter.read(slices, new LayerReader(), slow))
        .hasSize(16)
        .allMatch(item -> item.source().length == 1);
    assertThat(mostBytes).hasValueLessThanOrEqualTo(4 << 20);
  }
}
