package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Role;
import io.evenkeel.schema.Schema;
import java.util.List;
import java.util.function.Predicate;

/** Counts whole groups' words from the search index. */
public interface GroupTally extends AutoCloseable {
  /** Adds an index's listings that have those roles to a group's counts, and returns how many. */
  int add(int group, List<LiveSegment> segments, Schema schema, Predicate<Role> served);

  @Override
  default void close() {}
}
