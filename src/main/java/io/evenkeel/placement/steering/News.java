package io.evenkeel.placement.steering;

import java.util.List;
import java.util.stream.Stream;

/**
 * What servers have seen since they were last asked.
 *
 * @param changes how many served listings were added, edited, deleted, moved or recounted
 * @param writes how many writes the sketch was made from
 * @param written the words that those writes added and that are not steered
 * @param common the words that are not steered although a server has enough of them
 */
public record News(long changes, long writes, Sketch written, List<Long> common) {
  public static final News NONE = new News(0, 0, Sketch.EMPTY, List.of());

  public News merge(News other) {
    List<Long> both = Stream.concat(common.stream(), other.common.stream()).distinct().toList();
    return new News(
        changes + other.changes, writes + other.writes, written.merge(other.written), both);
  }
}
