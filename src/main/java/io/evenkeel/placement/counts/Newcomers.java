package io.evenkeel.placement.counts;

import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.apache.datasketches.frequencies.FrequentLongsSketch;

/** Finds the words that are not steered and may need to be, for the root's polls. */
final class Newcomers {
  private static final int LOOKED_AGAIN_ONE_IN = 2000;
  private static final int MOST_POLLS_BETWEEN_LOOKS = 10;

  /** So many writes between two polls are sample enough to spot risers by. */
  private static final int MOST_SKETCHED = 200;

  private final WordCounts counts;
  private final Supplier<SteeredWords> steered;
  private long changesAtNews;

  // The unsteered words that were common at the last look.
  private List<Long> common = List.of();
  private long changesAtLook;
  private long listAtLook;
  private int pollsSinceLook;

  private long sketched;
  private FrequentLongsSketch written = Sketch.open();

  Newcomers(WordCounts counts, Supplier<SteeredWords> steered) {
    this.counts = counts;
    this.steered = steered;
  }

  /** Notes the words that a write has added. */
  void written(long[] gained) {
    if (sketched < MOST_SKETCHED) {
      sketched++;
      SteeredWords list = steered.get();
      Arrays.stream(gained).filter(word -> list.slotOf(word) < 0).forEach(written::update);
    }
  }

  /** Takes what has happened since the last call, given how often the counts have ever changed. */
  News take(long changes, LongToIntFunction commonFrom) {
    // Looking at every word takes milliseconds, and a few changes bring none far past the mark.
    long few = counts.count(SteeredWords.EVERY_LISTING) / LOOKED_AGAIN_ONE_IN;
    long listId = steered.get().id();
    if (changes - changesAtLook >= few
        || listId != listAtLook
        || ++pollsSinceLook >= MOST_POLLS_BETWEEN_LOOKS) {
      common = counts.unsteered(steered.get(), commonFrom);
      changesAtLook = changes;
      listAtLook = listId;
      pollsSinceLook = 0;
    }
    var news = new News(changes - changesAtNews, sketched, Sketch.of(written), common);
    changesAtNews = changes;
    sketched = 0;
    written = Sketch.open();
    return news;
  }
}
