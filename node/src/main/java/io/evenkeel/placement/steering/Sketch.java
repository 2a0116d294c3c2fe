package io.evenkeel.placement.steering;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/** A frequent-items sketch of word hashes, in the form that travels. Empty bytes hold nothing. */
public record Sketch(byte[] bytes) {
  public static final Sketch EMPTY = new Sketch(new byte[0]);

  /** Finds a word in 1% of writes when each write has about 50 words that are not steered. */
  private static final int MAX_ENTRIES = 16_384;

  /** A sketch to fill. It starts small and grows to a fixed bound. */
  public static FrequentLongsSketch open() {
    return new FrequentLongsSketch(MAX_ENTRIES);
  }

  public static Sketch of(FrequentLongsSketch filled) {
    return filled.isEmpty() ? EMPTY : new Sketch(filled.toByteArray());
  }

  static Sketch merged(List<Sketch> all) {
    List<Sketch> filled = all.stream().filter(each -> each.bytes.length > 0).toList();
    return filled.size() == 1
        ? filled.getFirst()
        : filled.stream()
            .map(Sketch::read)
            .reduce(FrequentLongsSketch::merge)
            .map(Sketch::of)
            .orElse(EMPTY);
  }

  /** Up to {@code limit} words that certainly reach the count, the most frequent first. */
  long[] wordsFrom(long count, int limit) {
    return Arrays.stream(read().getFrequentItems(count - 1, ErrorType.NO_FALSE_NEGATIVES))
        .filter(row -> row.getLowerBound() >= count)
        .limit(limit)
        .mapToLong(FrequentLongsSketch.Row::getItem)
        .toArray();
  }

  private FrequentLongsSketch read() {
    return bytes.length == 0
        ? open()
        : FrequentLongsSketch.getInstance(MemorySegment.ofArray(bytes));
  }
}
