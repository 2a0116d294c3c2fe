package io.evenkeel.placement;

import io.evenkeel.placement.report.History;
import java.util.List;

/**
 * How level the tracked words are, from counts taken just now. Maxima are over the servers that
 * answer searches, and means over those that are not leaving.
 *
 * @param tracked the number of words that carry the promise
 * @param steered the number of words that placement looks at
 * @param moved the listings moved so far
 * @param waited the writes that have waited for balance, since their leaders started
 * @param words the least level tracked words, worst first; empty while none is tracked
 * @param history the worst ratio over the last ten minutes, oldest first
 * @param missing the names of servers whose counts are not included
 * @param filling the names of servers that are included, but have yet to be given their share
 */
public record Balance(
    int tracked,
    int steered,
    long moved,
    long waited,
    List<Word> words,
    List<History.Sample> history,
    List<String> missing,
    List<String> filling) {

  /**
   * A word of an index, and the server with the most listings that hold it.
   *
   * @param nearItsBest whether it is named as unlevelable, and moves have done what they can
   */
  public record Word(
      String index, String word, double mean, int max, String server, boolean nearItsBest) {
    public double ratio() {
      return max / mean;
    }
  }
}
