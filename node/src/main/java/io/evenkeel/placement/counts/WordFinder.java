package io.evenkeel.placement.counts;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.placement.steering.ServedWord;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds a group's listings by their placement words, without reading any. Thread-safe. */
public interface WordFinder {
  /** A version of a listing, which may have been replaced since. */
  record Found(String id, long hash, long seqNo) {}

  /**
   * Those that have any of the words, in the record store's order from that hash on. It is null
   * while this server's search index cannot tell.
   */
  @Nullable List<Found> find(int group, IndexInfo index, Set<ServedWord> words, long firstHash);
}
