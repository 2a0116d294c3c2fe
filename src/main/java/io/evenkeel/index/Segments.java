package io.evenkeel.index;

import io.evenkeel.index.lucene.LuceneSearch;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.index.lucene.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;

/** One index at one moment: a reader, and the roles in each of its segments. */
record Segments(IndexReader reader, List<SegmentRoles> roles) {
  static Segments none() {
    try {
      return new Segments(new MultiReader(), List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same index at a later moment. Only segments that are new are read. */
  Segments next(IndexReader newer) throws IOException {
    Map<IndexReader.CacheKey, SegmentRoles> known = new HashMap<>();
    for (LeafReaderContext leaf : reader.leaves()) {
      known.put(leaf.reader().getCoreCacheHelper().getKey(), roles.get(leaf.ord));
    }
    List<SegmentRoles> newRoles = new ArrayList<>();
    for (LeafReaderContext leaf : newer.leaves()) {
      SegmentRoles kept = known.get(leaf.reader().getCoreCacheHelper().getKey());
      newRoles.add(kept != null ? kept : new SegmentRoles(leaf.reader()));
    }
    return new Segments(newer, List.copyOf(newRoles));
  }

  Stream<Role> distinctRoles() {
    return roles.stream().flatMap(segment -> segment.roles().stream()).distinct();
  }

  LuceneSearch select(Selection selection) throws IOException {
    return new LuceneSearch(reader, roles, selection);
  }
}
