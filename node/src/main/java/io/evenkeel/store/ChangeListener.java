package io.evenkeel.store;

import java.util.List;

/**
 * Keeps something derived from the record store up to date. It is called on the replication loop,
 * and must not block.
 *
 * <p>The listings of a deleted index leave without a call: a listener watches the map for that.
 */
public interface ChangeListener {
  /**
   * Gives the changes of a committed entry, in order, once a {@link RecordReader} shows them. Every
   * position is reported, even one without changes. This server's current map already has the index
   * and the mapping version of each listing, or later ones.
   */
  void applied(int group, LogPoint point, List<Change> changes);

  /**
   * Says that the group's listings were replaced whole: it was opened, copied or dropped. Its
   * position may have gone back. The listener reconciles itself with a scan that it opens after
   * this call, and skips later calls of {@link #applied} up to that scan's position.
   */
  void reset(int group);

  /**
   * Says that a group of that depth has given the upper half of its listings to another. Both go on
   * from its position.
   */
  default void split(int group, int depth, int child) {
    reset(group);
    reset(child);
  }
}
