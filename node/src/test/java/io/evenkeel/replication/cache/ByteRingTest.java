package io.evenkeel.replication.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteRingTest {
  @Test
  void givesTheLastEntryPutOrNoneThroughManyLapsAndKeepsMostOfTheNewest() {
    var ring = new ByteRing(1 << 20);
    var random = new Random(1);
    Map<Long, byte[]> last = new HashMap<>();
    int found = 0;
    for (int step = 0; step < 100_000; step++) {
      long hash = Hashes.of("id-" + random.nextInt(4000));
      long address = ring.find(hash);
      if (address != ByteRing.NOWHERE) {
        assertThat(ring.read(address).readBytes()).isEqualTo(last.get(hash));
        found++;
      }
      byte[] value = new byte[random.nextInt(1000)];
      random.nextBytes(value);
      last.put(hash, value);
      var entry = new ByteWriter();
      entry.writeBytes(value);
      ring.put(hash, entry.view());
    }

    assertThat(found).as("the last 2,090 puts name 41% of the ids").isBetween(37_000, 41_000);
  }

  @Test
  void losesHardlyAnyEntryThatItHasRoomFor() {
    var ring = new ByteRing(16 << 20);
    int entries = 75_000;
    for (int i = 0; i < entries; i++) {
      ring.put(Hashes.of("id-" + i), ByteBuffer.allocate(200));
    }

    long lost =
        IntStream.range(0, entries)
            .filter(i -> ring.find(Hashes.of("id-" + i)) == ByteRing.NOWHERE)
            .count();
    assertThat(lost).isLessThan(entries / 1000);
  }

  @Test
  void entriesOfAnySizeStayWholeAtTheEndsOfTheLargestChunks() {
    var ring = new ByteRing(64 << 20);
    var random = new Random(1);
    for (long hash = 0; hash < 500_000; hash++) {
      byte[] value = new byte[random.nextInt(hash % 100 == 0 ? 60_000 : 20)];
      Arrays.fill(value, (byte) hash);
      var entry = new ByteWriter();
      entry.writeBytes(value);
      ring.put(hash, entry.view());
      ring.prefetch(new long[] {hash});

      assertThat(Arrays.equals(ring.read(ring.find(hash)).readBytes(), value)).isTrue();
    }
  }

  @Test
  void aRingWithoutRoomHoldsNothing() {
    var ring = new ByteRing(0);
    ring.put(0, new ByteWriter().view());

    assertThat(ring.find(0)).isEqualTo(ByteRing.NOWHERE);
  }
}
