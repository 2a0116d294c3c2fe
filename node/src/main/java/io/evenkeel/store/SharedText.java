package io.evenkeel.store;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Cuts samples down to what many of them share. A dictionary outlives the listings that it was
 * trained on, and zstd's trainer copies whole stretches, with any name or address in them.
 */
final class SharedText {
  /** Every run of eight bytes that is kept is in at least this many samples. */
  static final int LEAST_SHARERS = 16;

  private static final int GRAM_BYTES = Long.BYTES;

  /** The n-grams are counted in so many passes, which keeps the tables to a few MB. */
  private static final int PASSES = 8;

  private SharedText() {}

  /**
   * As many samples, made of the shared passages. They are dealt out at random, since the passages
   * around one listing's own text would together tell of that listing.
   */
  static List<byte[]> of(List<byte[]> samples) {
    var shared = new LongHashSet();
    for (int pass = 0; pass < PASSES; pass++) {
      addShared(samples, pass, shared);
    }
    List<ByteArrayOutputStream> dealt =
        Stream.generate(ByteArrayOutputStream::new).limit(samples.size()).toList();
    var dice = new SplittableRandom(samples.size());
    for (byte[] sample : samples) {
      ByteBuffer bytes = ByteBuffer.wrap(sample);
      for (int from = 0, at = 0; at + GRAM_BYTES <= sample.length + 1; at++) {
        if (at + GRAM_BYTES > sample.length || !shared.contains(bytes.getLong(at))) {
          if (at > from) {
            dealt.get(dice.nextInt(dealt.size())).write(sample, from, at - 1 + GRAM_BYTES - from);
          }
          from = at + 1;
        }
      }
    }
    return dealt.stream().map(ByteArrayOutputStream::toByteArray).toList();
  }

  private static void addShared(List<byte[]> samples, int pass, LongHashSet shared) {
    var sharers = new LongIntHashMap();
    for (byte[] sample : samples) {
      var seen = new LongHashSet();
      ByteBuffer bytes = ByteBuffer.wrap(sample);
      for (int at = 0; at + GRAM_BYTES <= sample.length; at++) {
        long gram = bytes.getLong(at);
        if ((BitMixer.mix64(gram) >>> Integer.SIZE) % PASSES == pass
            && seen.add(gram)
            && sharers.addTo(gram, 1) == LEAST_SHARERS) {
          shared.add(gram);
        }
      }
    }
  }
}
