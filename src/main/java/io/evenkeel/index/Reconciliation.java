package io.evenkeel.index;

import com.carrotsearch.hppc.ObjectLongHashMap;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Makes both indexes agree with a scan of one group, whatever they held, by rewriting only the
 * listings that differ. It goes a listing at a time, and later changes are applied meanwhile.
 */
final class Reconciliation implements AutoCloseable {
  /** The stamps of the documents on one side that the scan has not reached, by id. */
  private record Unchecked(IndexPair.Side side, ObjectLongHashMap<String> stamps) {}

  private final int group;
  private final RecordReader.Scan scan;
  private final List<Unchecked> sides = new ArrayList<>();
  private final Set<String> changedSinceScan = new HashSet<>();
  private @Nullable Listing next;
  private long generation;

  /** Takes over the scan. */
  Reconciliation(int group, RecordReader.Scan scan) {
    this.group = group;
    this.scan = scan;
  }

  void start(IndexPair indexes) throws IOException {
    for (IndexPair.Side side : indexes.sides()) {
      sides.add(new Unchecked(side, stamps(side.folder().refresh())));
    }
    next = scan.next();
  }

  int group() {
    return group;
  }

  /** The newest placement generation that the scan has shown. */
  long generation() {
    return generation;
  }

  /** Leaves an id alone from now on, because a change newer than the scan has been indexed. */
  void skip(String id) {
    changedSinceScan.add(id);
  }

  boolean scanned() {
    return next == null;
  }

  /** Checks the next listing. Returns false if there is none, or its mapping is not here yet. */
  boolean step(IndexInfo index, Schema schema, long floor) throws IOException {
    Listing listing = next;
    if (listing == null || listing.mappingVersion() > index.mappingVersion()) {
      return false;
    }
    generation = Math.max(generation, listing.owner().generation());
    if (!listing.deleted() && !changedSinceScan.contains(listing.id())) {
      for (Unchecked unchecked : sides) {
        if (unchecked.side().holds(listing.owner(), floor)) {
          update(unchecked, schema, listing);
        }
      }
    }
    next = scan.next();
    return true;
  }

  private void update(Unchecked unchecked, Schema schema, Listing listing) throws IOException {
    if (!unchecked.stamps().containsKey(listing.id())) {
      unchecked.side().add(schema, group, listing);
    } else if (unchecked.stamps().remove(listing.id()) != ListingFields.stamp(listing)) {
      unchecked.side().replace(schema, group, listing);
    }
  }

  /** Removes the documents that no scanned listing accounted for. */
  void finish() throws IOException {
    for (Unchecked unchecked : sides) {
      for (var id : unchecked.stamps().keys()) {
        if (!changedSinceScan.contains(id.value)) {
          unchecked.side().folder().remove(id.value);
        }
      }
    }
  }

  @Override
  public void close() {
    scan.close();
  }

  private ObjectLongHashMap<String> stamps(Segments segments) throws IOException {
    var stamps = new ObjectLongHashMap<String>();
    for (LeafReaderContext leaf : segments.reader().leaves()) {
      SegmentRoles roles = segments.roles().get(leaf.ord);
      if (roles.roles().stream().anyMatch(role -> role.group() == group)) {
        readStamps(leaf.reader(), roles, stamps);
      }
    }
    return stamps;
  }

  private void readStamps(LeafReader segment, SegmentRoles roles, ObjectLongHashMap<String> into)
      throws IOException {
    Bits live = segment.getLiveDocs();
    SegmentRoles.Ordinals ordinals = roles.ordinals(segment);
    SortedDocValues ids = DocValues.getSorted(segment, ListingFields.ID);
    NumericDocValues stamps = DocValues.getNumeric(segment, ListingFields.STAMP);
    for (int doc = 0; doc < segment.maxDoc(); doc++) {
      if (roles.roles().get(ordinals.of(doc)).group() == group
          && (live == null || live.get(doc))
          && ids.advanceExact(doc)
          && stamps.advanceExact(doc)) {
        // A reassigned document's stamp is of a role that it no longer has, so it must not match.
        long stamp = roles.isReassigned(doc) ? ~stamps.longValue() : stamps.longValue();
        into.put(ids.lookupOrd(ids.ordValue()).utf8ToString(), stamp);
      }
    }
  }
}
