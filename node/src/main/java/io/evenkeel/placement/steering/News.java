package io.evenkeel.placement.steering;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What servers have seen since they were last asked.
 *
 * @param writes how many writes the sketch was made from
 * @param written the words that those writes added and that are not steered
 * @param stuck the words that have held a write up for long
 */
public record News(long writes, Sketch written, List<Long> stuck) {
  /** Every word costs every server some hundred bytes while it is counted. Others come later. */
  public static final int MOST_COMMON = 100_000;

  public static final News NONE = new News(0, Sketch.EMPTY, List.of());

  /** The root's thread must keep up, however many writes wait. Other words come later. */
  private static final int MOST_STUCK = 512;

  public News {
    stuck = stuck.size() > MOST_STUCK ? List.copyOf(stuck.subList(0, MOST_STUCK)) : stuck;
  }

  public boolean isEmpty() {
    return writes == 0 && stuck.isEmpty();
  }

  /** Merging many at once costs far less than one by one. */
  public static News merged(List<News> all) {
    return new News(
        all.stream().mapToLong(News::writes).sum(),
        Sketch.merged(all.stream().map(News::written).toList()),
        all.stream().flatMap(each -> each.stuck.stream()).distinct().limit(MOST_STUCK).toList());
  }

  /** The first word of each list, then the second of each, up to {@link #MOST_COMMON} in all. */
  public static List<Long> inTurn(List<List<Long>> lists) {
    return IntStream.range(0, lists.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(at -> lists.stream().filter(list -> at < list.size()).map(list -> list.get(at)))
        .distinct()
        .limit(MOST_COMMON)
        .toList();
  }
}
