package io.evenkeel.placement;

import java.util.List;

/** Servers against the least level tracked words, worst first. Its size is bounded. */
public record HeatMap(List<String> words, List<Row> rows) {
  /**
   * One server, or in a large cluster a run of servers.
   *
   * @param label such as {@code server-3} or {@code server-0 to server-41}
   * @param ratios for each word, the highest count in the row over the word's mean
   */
  public record Row(String label, List<Double> ratios) {}
}
