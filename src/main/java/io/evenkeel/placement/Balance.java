package io.evenkeel.placement;

import java.util.List;

/**
 * How level the tracked words are, from counts taken just now. Means and maxima are over the
 * servers that are up and not draining.
 *
 * @param tracked the number of words that carry the promise
 * @param floor the mean from which a word is tracked now
 * @param ratioFrom32 the worst ratio if the floor were 32, or 0 if no word would be tracked
 * @param steered the number of words that placement looks at
 * @param moved the listings moved so far
 * @param words the least level tracked words, worst first; empty while none is tracked
 * @param history the worst ratio over the last ten minutes, oldest first
 * @param missing the names of servers whose counts are not included
 * @param filling the names of servers that are included, but have yet to be given their share
 */
public record Balance(
    int tracked,
    double floor,
    double ratioFrom32,
    int steered,
    long moved,
    List<Word> words,
    List<Sample> history,
    List<String> missing,
    List<String> filling) {

  /** A word, and the server with the most listings that hold it. */
  public record Word(String word, double mean, int max, String server) {
    public double ratio() {
      return max / mean;
    }
  }

  /** The worst tracked word's ratio (0 if none was tracked), and the listings moved until then. */
  public record Sample(int secondsAgo, float ratio, long moved) {}
}
