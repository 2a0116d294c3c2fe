package io.evenkeel.index;

import io.evenkeel.store.LogPoint;
import java.util.List;
import java.util.Map;

/**
 * What an index held at one moment, in terms that outlast the process. With the few log entries
 * since, it spares a restart the scan of every listing.
 *
 * <p>It says something only of immutable files and of points in logs, so it never turns false. It
 * just stops being of use, once one of its files is gone or a log no longer reaches back to it.
 *
 * @param shelves for each, its files' live slots as bitmaps, by name
 * @param groups those that were ready, by {@linkplain io.evenkeel.index.segment.Visibility#range
 *     range}
 */
record Checkpoint(List<Map<String, long[]>> shelves, Map<Integer, Group> groups) {
  /**
   * Says that the group's live slots were exactly its listings at that point, but for some.
   *
   * @param unfolded the ids of those that were only in a delta
   */
  record Group(LogPoint point, List<String> unfolded) {}
}
