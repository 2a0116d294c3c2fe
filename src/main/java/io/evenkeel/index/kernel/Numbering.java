package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.SegmentRoles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** Fills one table, and follows its documents from segment to segment by their serials. */
final class Numbering {
  private final Table table;
  private final LiveSlots live;
  private final SlotRoles slotRoles;

  private Map<IndexReader.CacheKey, SegmentSlots> known = Map.of();
  private int size;
  private long nextSerial;

  Numbering(Table table) {
    this.table = table;
    this.live = new LiveSlots(table);
    this.slotRoles = new SlotRoles(table);
  }

  LiveSlots live() {
    return live;
  }

  /** How many times a slot has changed role. */
  int reassigned() {
    return slotRoles.changes();
  }

  Table table() {
    return table;
  }

  int size() {
    return size;
  }

  /** Above the serial of every document seen. */
  long nextSerial() {
    return nextSerial;
  }

  /** The slots of each of the reader's segments, or null if the new documents do not fit. */
  @Nullable List<SegmentSlots> follow(IndexReader reader, List<SegmentRoles> roles)
      throws IOException {
    Map<IndexReader.CacheKey, SegmentSlots> current = new HashMap<>();
    List<SegmentSlots> segments = new ArrayList<>();
    var arrivals = new Arrivals(reader);
    for (LeafReaderContext leaf : reader.leaves()) {
      IndexReader.CacheKey key = leaf.reader().getCoreCacheHelper().getKey();
      SegmentSlots slots = known.get(key);
      segments.add(slots != null ? slots : locate(leaf.reader(), roles.get(leaf.ord), arrivals));
      current.put(key, segments.getLast());
    }
    int end = size + arrivals.count();
    if (end > table.capacity()) {
      return null;
    }
    arrivals.seat(table, size);
    slotRoles.follow(reader, segments, roles);
    size = end;
    known = current;
    return segments;
  }

  private SegmentSlots locate(LeafReader segment, SegmentRoles roles, Arrivals arrivals)
      throws IOException {
    long[] serials = new long[segment.maxDoc()];
    int[] slots = new int[segment.maxDoc()];
    Bits liveDocs = segment.getLiveDocs();
    NumericDocValues values = DocValues.getNumeric(segment, ListingFields.SERIAL);
    for (int doc = 0; doc < slots.length; doc++) {
      slots[doc] = SegmentSlots.NONE;
      if ((liveDocs == null || liveDocs.get(doc)) && values.advanceExact(doc)) {
        serials[doc] = values.longValue();
        nextSerial = Math.max(nextSerial, serials[doc] + 1);
        int slot = table.slotOfSerial(serials[doc]);
        slots[doc] = slot == SegmentSlots.NONE ? Arrivals.WAITING : slot;
      }
    }
    arrivals.add(segment, roles, slots, serials);
    return SegmentSlots.of(slots, serials);
  }

  /** For each of the first slots of an earlier table, its slot in this one, or NONE. */
  int[] slotsOf(Numbering earlier) {
    int[] slots = new int[earlier.size];
    for (int slot = 0; slot < slots.length; slot++) {
      slots[slot] = table.slotOfSerial(earlier.table.serial(slot));
    }
    return slots;
  }
}
