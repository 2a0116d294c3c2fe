package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.Aim;
import java.util.List;
import java.util.Map;

/**
 * What the steward has decided and seen, which every server is told.
 *
 * @param unlevelable the text of each word that no move can level
 * @param worstRatio that of the least level tracked word
 * @param moved the listings moved so far
 */
public record Orders(
    List<Long> pinned,
    Map<Long, Aim> aims,
    Map<Long, String> unlevelable,
    float worstRatio,
    long moved) {
  public static final Orders NONE = new Orders(List.of(), Map.of(), Map.of(), 0, 0);

  Orders naming(Map<Long, String> words) {
    return new Orders(pinned, aims, Map.copyOf(words), worstRatio, moved);
  }
}
