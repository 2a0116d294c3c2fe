package io.evenkeel.placement.steering;

import io.evenkeel.schema.WordKeys;
import java.util.List;

/**
 * The word spaces whose bounds do not hold for now, because so many of their words are over their
 * limits already that no listing fits anywhere.
 *
 * @param forMoves those in which a move may pass caps, if it relieves more than it crowds
 * @param forWrites those of them that no search finds yet, in which writes need no room either
 */
public record Waivers(List<Integer> forMoves, List<Integer> forWrites) {
  public static final Waivers NONE = new Waivers(List.of(), List.of());

  public boolean freesMoves(long word) {
    return !forMoves.isEmpty() && forMoves.contains(WordKeys.spaceOf(word));
  }

  public boolean freesWrites(long word) {
    return !forWrites.isEmpty() && forWrites.contains(WordKeys.spaceOf(word));
  }

  /** Whether words that searches find may be moved past their caps. */
  public boolean suspendPromise() {
    return !forWrites.containsAll(forMoves);
  }
}
