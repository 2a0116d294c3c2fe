package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trains each index's dictionary as it grows, on {@linkplain SharedText what a sample of its
 * listings share}. A new one is stored only if it clearly beats the last. Thread-safe.
 */
final class DictionaryTrainer implements Compressor.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(DictionaryTrainer.class);

  /**
   * Trains no dictionary. That saves about 10 us for each copy that is written, and no listing then
   * needs any row but its own. It is off because sources take 1.3 to 2.2 times the room. Turn it on
   * if not even what many deleted listings shared may stay while their index does. See
   * journal/source-compression.md.
   */
  private static final boolean PLAIN_ZSTD = Boolean.getBoolean("evenkeel.plainZstd");

  static final int SAMPLE_BYTES = 4 << 20;
  private static final int LONGEST_SAMPLE_BYTES = 128 << 10;
  private static final int MOST_SAMPLES = 20_000;
  private static final int GROWTH_BETWEEN_CHOICES = 16;
  private static final int HELD_OUT_ONE_IN = 8;
  private static final double GOOD_RATIO = 0.8;
  private static final double WORTHWHILE_RATIO = 0.95;

  /** The JSON that an index has had compressed in this run, and at how much it next chooses. */
  private static final class Growth {
    long bytes;
    long dueBytes = SAMPLE_BYTES;
  }

  private final RecordStore store;
  private final Map<Long, Growth> byIndex = new HashMap<>();
  private final AtomicInteger lastNumber = new AtomicInteger();
  private boolean busy;

  DictionaryTrainer(RecordStore store) {
    this.store = store;
  }

  /** Takes the highest number that the store has ever given. */
  void numberAbove(int number) {
    lastNumber.set(number);
  }

  /** Gives those of the indexes a dictionary that have none that is good. It blocks. */
  void chooseFirst(Set<Long> indexIds) {
    indexIds.forEach(indexId -> choose(indexId, false));
  }

  @Override
  public synchronized void compressed(long indexId, int jsonBytes) {
    Growth growth = byIndex.computeIfAbsent(indexId, _ -> new Growth());
    growth.bytes += jsonBytes;
    if (growth.bytes >= growth.dueBytes && !busy) {
      busy = true;
      store.disk().inBackground(() -> run(indexId, growth));
    }
  }

  private void run(long indexId, Growth growth) {
    boolean sampled = false;
    try {
      sampled = choose(indexId, growth.dueBytes > SAMPLE_BYTES);
    } catch (StoreException e) {
      LOG.debug("No dictionary is chosen for index {}", indexId, e);
    } finally {
      synchronized (this) {
        // The listings of a copy, or of a long log, can be read only some time later.
        growth.dueBytes = growth.bytes * (sampled ? GROWTH_BETWEEN_CHOICES : 2);
        busy = false;
      }
    }
  }

  /**
   * Says whether there was enough to go by. It blocks.
   *
   * @param grown false for an index's first choice in this run, when any good dictionary will do
   */
  boolean choose(long indexId, boolean grown) {
    Compressor compressor = store.compressor;
    if (PLAIN_ZSTD || !compressor.keepsToOwn() || store.space().isFull()) {
      return false;
    }
    var training = new ArrayList<byte[]>();
    var heldOut = new ArrayList<byte[]>();
    for (byte[] json : sample(indexId)) {
      ((training.size() + heldOut.size()) % HELD_OUT_ONE_IN == 0 ? heldOut : training).add(json);
    }
    if (training.stream().mapToLong(json -> json.length).sum() < SAMPLE_BYTES / 16) {
      return false;
    }
    ZstdDictionary best = compressor.dictionaryOf(indexId);
    if (!grown && bytesOf(heldOut, best) < GOOD_RATIO * bytesOf(heldOut, ZstdDictionary.NONE)) {
      return true;
    }
    ZstdDictionary fresh =
        ZstdDictionary.trained(lastNumber.incrementAndGet(), indexId, SharedText.of(training));
    if (fresh.isStored() && bytesOf(heldOut, fresh) < WORTHWHILE_RATIO * bytesOf(heldOut, best)) {
      store
          .disk()
          .writeAndSync(
              DictionaryRows.stepsToStore(fresh),
              () -> {
                compressor.add(fresh);
                store.disk().wroteInBulk();
                store.shedder.review(); // Its index may have gone meanwhile.
              });
    }
    return true;
  }

  /** Listings lie in the order of their hashes, so the first ones are a random sample. */
  private List<byte[]> sample(long indexId) {
    var samples = new ArrayList<byte[]>();
    long bytes = 0;
    int read = 0;
    for (int group : store.groups()) {
      try (RecordReader.Scan scan = store.scan(group, indexId)) {
        for (Listing each;
            bytes < SAMPLE_BYTES && read < MOST_SAMPLES && (each = scan.next()) != null;
            read++) {
          if (!each.deleted() && each.bytes() <= LONGEST_SAMPLE_BYTES) {
            samples.add(requireNonNull(each.source()));
            bytes += samples.getLast().length;
          }
        }
      }
    }
    return samples;
  }

  private static long bytesOf(List<byte[]> samples, ZstdDictionary dictionary) {
    return samples.stream()
        .mapToLong(json -> dictionary.compressAfter(new byte[0], json).length)
        .sum();
  }
}
