package io.evenkeel.index;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import io.evenkeel.index.kernel.Edition;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.index.lucene.SegmentRoles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.NumericDocValues;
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
    Map<IndexReader.CacheKey, LeafReaderContext> gone = new HashMap<>();
    reader.leaves().forEach(leaf -> gone.put(keyOf(leaf), leaf));
    Map<Integer, SegmentRoles> kept = new HashMap<>();
    for (LeafReaderContext leaf : newer.leaves()) {
      LeafReaderContext before = gone.remove(keyOf(leaf));
      if (before != null) {
        kept.put(leaf.ord, roles.get(before.ord));
      }
    }
    LongObjectHashMap<Role> merged = reassignedIn(gone.values());
    List<SegmentRoles> newRoles = new ArrayList<>();
    for (LeafReaderContext leaf : newer.leaves()) {
      SegmentRoles known = kept.get(leaf.ord);
      newRoles.add(known != null ? known : rolesOf(leaf.reader(), merged));
    }
    return new Segments(newer, List.copyOf(newRoles), kernel.advance(newer, newRoles));
  }

  private static IndexReader.CacheKey keyOf(LeafReaderContext leaf) {
    return leaf.reader().getCoreCacheHelper().getKey();
  }

  /** The reassigned roles in those segments, by serial, since a merge writes only the old ones. */
  private LongObjectHashMap<Role> reassignedIn(Collection<LeafReaderContext> leaves)
      throws IOException {
    var bySerial = new LongObjectHashMap<Role>();
    for (LeafReaderContext leaf : leaves) {
      SegmentRoles known = roles.get(leaf.ord);
      SegmentRoles.Ordinals ordinals = known.ordinals(leaf.reader());
      NumericDocValues serials = DocValues.getNumeric(leaf.reader(), ListingFields.SERIAL);
      for (int doc = known.nextReassigned(0); doc >= 0; doc = known.nextReassigned(doc + 1)) {
        ListingFields.require(serials.advanceExact(doc));
        bySerial.put(serials.longValue(), known.roles().get(ordinals.of(doc)));
      }
    }
    return bySerial;
  }

  private static SegmentRoles rolesOf(LeafReader segment, LongObjectHashMap<Role> bySerial)
      throws IOException {
    var byDoc = new IntObjectHashMap<Role>();
    NumericDocValues serials = DocValues.getNumeric(segment, ListingFields.SERIAL);
    while (!bySerial.isEmpty() && serials.nextDoc() != NumericDocValues.NO_MORE_DOCS) {
      Role role = bySerial.get(serials.longValue());
      if (role != null) {
        byDoc.put(serials.docID(), role);
      }
    }
    return new SegmentRoles(segment).with(segment, byDoc);
  }
}
