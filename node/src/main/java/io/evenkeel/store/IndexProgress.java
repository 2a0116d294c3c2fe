package io.evenkeel.store;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.DiskSpace;
import java.util.Collection;
import java.util.Set;

/**
 * How far the search indexes have followed the record store. Every method is cheap and thread-safe.
 */
public interface IndexProgress {
  /** From this feature level, servers tell of their {@link #memory}, and groups go by it. */
  int MEMORY_LEVEL = 18;

  /** The position of a group that has been reset and not yet reconciled. */
  long NOT_READY = -1;

  /**
   * The last position whose changes, in both roles, a search that starts now would see, whichever
   * index it is of.
   */
  long searchablePosition(int group);

  /** The same, but an index that is not ready counts only if it is one of these. */
  default long searchablePosition(int group, Collection<Long> indexIds) {
    return searchablePosition(group);
  }

  /** The same for a search of that index, as of that version of the map. */
  default long searchablePosition(int group, long indexId, long mapVersion) {
    return searchablePosition(group);
  }

  /** The furthest that any search of that index has seen, whichever map version it named. */
  default long furthestSearched(int group, long indexId) {
    return readyPosition(group);
  }

  /**
   * A write that was checked against an earlier version may lack a field, or have come through an
   * alias that has left the index.
   */
  default int oldestWritableMapping(IndexInfo index) {
    return index.mappingVersion();
  }

  /**
   * The same over the indexes that are ready for the group. Those that are not answer no search.
   */
  default long readyPosition(int group) {
    return searchablePosition(group);
  }

  /**
   * Whether every change handed over so far should be searchable within about 1.2 seconds from now.
   * While this is false, writes are acknowledged only once they are searchable. It must turn false
   * as soon as a large backlog arrives, before that backlog has had time to grow old.
   */
  boolean keepsUp();

  /**
   * Whether more of the group's changes can be handed over. If not, it does not {@linkplain
   * #keepsUp keep up} either. Changes that come anyway are kept.
   */
  default boolean hasRoom(int group) {
    return true;
  }

  /**
   * The ids of the indexes that are closed or have failed, and have not been ready since. Nobody
   * can tell when they will be, so only searches may wait for them.
   */
  default Set<Long> broken() {
    return Set.of();
  }

  /**
   * The room for the indexes to grow in. One that is closed takes no more, so it makes this low but
   * never full.
   */
  default DiskSpace.Level memory() {
    return DiskSpace.Level.AMPLE;
  }

  /** Rises while groups are being reconciled, and is 0 once none is. */
  default long buildingSteps() {
    return 0;
  }

  /**
   * From now on the indexes remember what each edit after that cut has replaced, so that a search
   * can leave the edit out. The cut moves on. An index that cannot leave an edit out says that it
   * shows it, so this affects only speed.
   */
  default void keepReplacedAfter(Cut cut) {}

  /** Runs the task, on any thread, whenever a position advances or the index keeps up again. */
  void onProgress(Runnable task);
}
