package io.evenkeel.index;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.Role;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.Bits;

/**
 * The roles that the documents of one refresh are to have at the next. A move changes nothing else
 * in a listing, so an index that already has it need not analyse it again. Confined to the
 * indexer's thread.
 */
final class Reassignments {
  private final Segments segments;
  private final List<IntObjectHashMap<Role>> bySegment = new ArrayList<>();

  // Invariant: an id whose hash code is not here has just the document that the refresh shows.
  private final IntHashSet rewritten = new IntHashSet();

  Reassignments(Segments segments) {
    this.segments = segments;
    segments.roles().forEach(_ -> bySegment.add(new IntObjectHashMap<>()));
  }

  /** Notes that a document with the id has been added or removed. */
  void rewritten(String id) {
    rewritten.add(id.hashCode());
  }

  /** Gives the listing's document its role. Returns false unless one has all else right. */
  boolean add(int group, Listing listing) throws IOException {
    if (rewritten.contains(listing.id().hashCode())) {
      return false;
    }
    for (LeafReaderContext leaf : segments.reader().leaves()) {
      int doc = liveDocument(leaf.reader(), listing.id());
      if (doc != PostingsEnum.NO_MORE_DOCS) {
        boolean same = differsOnlyInOwner(leaf.reader(), doc, listing);
        if (same) {
          bySegment.get(leaf.ord).put(doc, new Role(group, listing.owner()));
        }
        return same;
      }
    }
    return false;
  }

  private static int liveDocument(LeafReader segment, String id) throws IOException {
    PostingsEnum docs = segment.postings(ListingFields.idTerm(id), PostingsEnum.NONE);
    Bits live = segment.getLiveDocs();
    int doc = docs == null ? PostingsEnum.NO_MORE_DOCS : docs.nextDoc();
    while (docs != null && doc != PostingsEnum.NO_MORE_DOCS && live != null && !live.get(doc)) {
      doc = docs.nextDoc();
    }
    return doc;
  }

  private static boolean differsOnlyInOwner(LeafReader segment, int doc, Listing listing)
      throws IOException {
    SortedDocValues roles = DocValues.getSorted(segment, ListingFields.ROLE);
    NumericDocValues stamps = DocValues.getNumeric(segment, ListingFields.STAMP);
    ListingFields.require(roles.advanceExact(doc) && stamps.advanceExact(doc));
    Role written = Role.of(roles.lookupOrd(roles.ordValue()));
    return stamps.longValue() == ListingFields.stamp(listing.withOwner(written.owner()));
  }

  /** The ids of the documents with such roles. Any that has changed since is for a later call. */
  List<String> idsWith(Predicate<Role> sought) throws IOException {
    List<String> found = new ArrayList<>();
    for (LeafReaderContext leaf : segments.reader().leaves()) {
      List<Role> roles = segments.roles().get(leaf.ord).roles();
      var ordinals = new BitSet();
      for (int ordinal = 0; ordinal < roles.size(); ordinal++) {
        ordinals.set(ordinal, sought.test(roles.get(ordinal)));
      }
      if (!ordinals.isEmpty()) {
        addIds(leaf, ordinals, found);
      }
    }
    found.removeIf(id -> rewritten.contains(id.hashCode()));
    return found;
  }

  private void addIds(LeafReaderContext leaf, BitSet sought, List<String> into) throws IOException {
    LeafReader segment = leaf.reader();
    SegmentRoles.Ordinals ordinals = segments.roles().get(leaf.ord).ordinals(segment);
    SortedDocValues ids = DocValues.getSorted(segment, ListingFields.ID);
    Bits live = segment.getLiveDocs();
    for (int doc = 0; doc < segment.maxDoc(); doc++) {
      if ((live == null || live.get(doc))
          && sought.get(ordinals.of(doc))
          && !bySegment.get(leaf.ord).containsKey(doc)) {
        ListingFields.require(ids.advanceExact(doc));
        into.add(ids.lookupOrd(ids.ordValue()).utf8ToString());
      }
    }
  }

  boolean isEmpty() {
    return bySegment.stream().allMatch(IntObjectHashMap::isEmpty);
  }

  /** The refresh's segments with the new roles, and no edition yet. */
  Segments applied() throws IOException {
    List<SegmentRoles> roles = new ArrayList<>();
    for (LeafReaderContext leaf : segments.reader().leaves()) {
      roles.add(segments.roles().get(leaf.ord).with(leaf.reader(), bySegment.get(leaf.ord)));
    }
    return new Segments(segments.reader(), roles, null);
  }
}
