package io.evenkeel.placement.counts;

import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A record store of two groups, which must never be scanned. */
final class TwoGroups implements RecordReader {
  final List<TreeMap<String, Listing>> groups = List.of(new TreeMap<>(), new TreeMap<>());
  final long[] positions = new long[groups.size()];

  @Override
  public @Nullable Listing get(int group, long indexId, long hash, String id) {
    return groups.get(group).get(id);
  }

  @Override
  public Scan scanFrom(int group, long indexId, long firstHash) {
    throw new AssertionError("a recount reads the search index");
  }
}
