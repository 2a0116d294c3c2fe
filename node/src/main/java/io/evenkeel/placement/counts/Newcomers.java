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

  /**
   * While one in so many of a small server's listings is written each second, words are soon listed
   * by their counts. The root's time is then better spent on the caps.
   */
  private static final int LOADING_ONE_IN = 50;

  private static final int SMALL_SERVER = 5_000;

  private final Supplier<SteeredWords> steered;
  private long turn;
  private long writes;
  private long sketched;
  private FrequentLongsSketch written = Sketch.open();

  Newcomers(int self, Supplier<SteeredWords> steered) {
    turn = self;
    this.steered = steered;
  }

  /** Notes the words that a write has added to one of so many servers. Many take turns. */
  void written(long[] gained, int servers) {
    writes++;
    if (sketched * servers < MOST_SKETCHED && turn % (1 + servers / MOST_SKETCHED) == 0) {
      sketched++;
      SteeredWords list = steered.get();
      Arrays.stream(gained).filter(word -> list.slotOf(word) < 0).forEach(written::update);
    }
  }

  /** Takes what has happened since the last call, on a server that now has so many listings. */
  News take(int listings) {
    boolean told = sketched > 0 && Math.min(writes * LOADING_ONE_IN, SMALL_SERVER) <= listings;
    News news = told ? new News(sketched, Sketch.of(written), List.of()) : News.NONE;
    turn++;
    writes = 0;
    sketched = 0;
    written = Sketch.open();
    return news;
  }
}
