package io.evenkeel.placement.counts;

import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/**
 * Samples the words that writes add and that are not steered, among which the root finds risers.
 */
final class Newcomers {

  /** So many writes a second, over all servers, are sample enough to spot risers by. */
  private static final int MOST_SKETCHED = 500;

  private final Supplier<SteeredWords> steered;
  private long sketched;
  private FrequentLongsSketch written = Sketch.open();

  Newcomers(Supplier<SteeredWords> steered) {

    this.steered = steered;
  }

  /** Notes the words that a write has added to one of so many servers. */
  void written(long[] gained, int servers) {
    if (sketched * servers < MOST_SKETCHED) {
      sketched++;
      SteeredWords list = steered.get();
      Arrays.stream(gained).filter(word -> list.slotOf(word) < 0).forEach(written::update);
    }
  }

  /** Takes what has happened since the last call. */
  News take() {
    if (sketched == 0) {
      return News.NONE;
    }
    var news = new News(sketched, Sketch.of(written), List.of());
    sketched = 0;
    written = Sketch.open();
    return news;
  }
}
