package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.schema.Schema;
import java.util.List;

/** Counts whole groups' words from the search index. */
public interface GroupTally extends AutoCloseable {
  /** Adds an index's listings that the filter picks to a group's counts, and returns how many. */
  int add(int group, List<LiveSegment> segments, Schema schema, GroupFilter served);

  @Override
  default void close() {}
}
