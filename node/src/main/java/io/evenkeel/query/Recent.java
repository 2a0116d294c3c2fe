package io.evenkeel.query;

import io.evenkeel.wire.Hashes;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What was made of texts that have come more than once. It holds them weakly, so each collection
 * empties it: it takes no room that anything else needs, and the collector copies none of it.
 * Threads race for a place harmlessly.
 */
final class Recent<V> {
  /** The hashes of this many times as many texts are remembered as texts are kept. */
  private static final int SEEN_PER_PLACE = 8;

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Entry<V>(byte[] text, Object reading, V value) {}

  private final int[] seen;
  private final @Nullable WeakReference<Entry<V>>[] entries;

  /** The number of places is a power of two. */
  @SuppressWarnings("unchecked")
  Recent(int places) {
    seen = new int[SEEN_PER_PLACE * places];
    entries = (WeakReference<Entry<V>>[]) new WeakReference<?>[places];
  }

  /** A text's place, which is null unless the text has come before. The text must never change. */
  @Nullable Place meet(byte[] text) {
    long hash = Hashes.of(text, 0, text.length);
    int at = (int) (hash >>> Integer.SIZE) & (seen.length - 1);
    if (seen[at] == (int) hash) {
      return new Place(text, at / SEEN_PER_PLACE);
    }
    seen[at] = (int) hash;
    return null;
  }

  /** A <em>reading</em> stands for all else that decides what is made of the text. */
  final class Place {
    private final byte[] text;
    private final int at;

    private Place(byte[] text, int at) {
      this.text = text;
      this.at = at;
    }

    @Nullable V get(Object reading) {
      WeakReference<Entry<V>> held = entries[at];
      Entry<V> entry = held == null ? null : held.get();
      return entry != null && Arrays.equals(entry.text, text) && entry.reading.equals(reading)
          ? entry.value
          : null;
    }

    void put(Object reading, V value) {
      entries[at] = new WeakReference<>(new Entry<>(text, reading, value));
    }
  }
}
