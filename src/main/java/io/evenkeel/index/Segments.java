package io.evenkeel.index;

import io.evenkeel.index.kernel.Edition;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.index.lucene.SegmentRoles;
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
import org.jspecify.annotations.Nullable;

/** One index at one moment: a reader, the roles in each of its segments, and the kernel's form. */
record Segments(IndexReader reader, List<SegmentRoles> roles, @Nullable Edition edition) {
  static Segments none() {
    try {
      return new Segments(new MultiReader(), List.of(), null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same index at a later moment. Only segments that are new are read. */
  Segments next(IndexReader newer, Kernel kernel) throws IOException {
    Map<IndexReader.CacheKey, SegmentRoles> known = new HashMap<>();
    for (LeafReaderContext leaf : reader.leaves()) {
      known.put(leaf.reader().getCoreCacheHelper().getKey(), roles.get(leaf.ord));
    }
    List<SegmentRoles> newRoles = new ArrayList<>();
    for (LeafReaderContext leaf : newer.leaves()) {
      SegmentRoles kept = known.get(leaf.reader().getCoreCacheHelper().getKey());
      newRoles.add(kept != null ? kept : new SegmentRoles(leaf.reader()));
    }
    return new Segments(newer, List.copyOf(newRoles), kernel.advance(newer));
  }

  Stream<Role> distinctRoles() {
    return roles.stream().flatMap(segment -> segment.roles().stream()).distinct();
  }
}
