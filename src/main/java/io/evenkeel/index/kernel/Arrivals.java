package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.SegmentRoles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.BitUtil;

/**
 * The documents that one refresh adds to a table. They are seated by owner, so that a cover reads
 * few words, and then by place, so that a radius does.
 */
final class Arrivals {
  /** Stands for the slot of a document that is about to get one. */
  static final int WAITING = -2;

  /** The most documents that a sort key can tell apart. */
  static final int MAX_COUNT = 1 << 24;

  private static final int COUNT_BITS = Integer.numberOfTrailingZeros(MAX_COUNT);
  private static final int COORDINATE_BITS = 15;

  private record Segment(
      LeafReader reader, int[] slots, long[] serials, int[] docs, SegmentRoles roles) {}

  private final String placeField;
  private final List<Segment> segments = new ArrayList<>();
  private final LongArrayList sortKeys = new LongArrayList();
  private final IntIntHashMap ownerNumbers = new IntIntHashMap();

  Arrivals(IndexReader reader) {
    placeField = placeField(reader);
  }

  /** The first geo_point field of the largest segment that has one. */
  private static String placeField(IndexReader reader) {
    String chosen = "";
    int most = 0;
    for (LeafReaderContext leaf : reader.leaves()) {
      for (FieldInfo field : leaf.reader().getFieldInfos()) {
        if (field.getPointDimensionCount() == 2 && leaf.reader().maxDoc() > most) {
          chosen = field.name;
          most = leaf.reader().maxDoc();
        }
      }
    }
    return chosen;
  }

  int count() {
    return sortKeys.size();
  }

  /** Notes a segment's waiting documents. {@link #seat} fills in their slots. */
  void add(LeafReader reader, SegmentRoles roles, int[] slots, long[] serials) throws IOException {
    int[] docs = IntStream.range(0, slots.length).filter(doc -> slots[doc] == WAITING).toArray();
    if (docs.length == 0) {
      return;
    }
    SegmentRoles.Ordinals ordinals = roles.ordinals(reader);
    SortedNumericDocValues points = DocValues.getSortedNumeric(reader, placeField);
    for (int doc : docs) {
      int owner = roles.roles().get(ordinals.of(doc)).owner().server();
      ownerNumbers.putIfAbsent(owner, ownerNumbers.size());
      long place = points.advanceExact(doc) ? zOrder(points.nextValue()) : 0;
      long order = (long) ownerNumbers.get(owner) << (2 * COORDINATE_BITS) | place;
      sortKeys.add(order << COUNT_BITS | sortKeys.size());
    }
    segments.add(new Segment(reader, slots, serials, docs, roles));
  }

  private static long zOrder(long point) {
    int dropped = Integer.SIZE - COORDINATE_BITS;
    return BitUtil.interleave((int) (point >>> 32) >>> dropped, (int) point >>> dropped);
  }

  /** Gives the documents the slots from {@code firstSlot} on, and writes their rows. */
  void seat(Table table, int firstSlot) throws IOException {
    long[] sorted = sortKeys.toArray();
    Arrays.sort(sorted);
    int[] slotOfArrival = new int[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      slotOfArrival[(int) sorted[i] & (MAX_COUNT - 1)] = firstSlot + i;
    }
    int arrival = 0;
    for (Segment segment : segments) {
      for (int doc : segment.docs()) {
        segment.slots()[doc] = slotOfArrival[arrival++];
      }
      writeRows(segment, table);
      writeIds(segment, table);
    }
  }

  private static void writeRows(Segment segment, Table table) throws IOException {
    int[] roleNumbers = segment.roles().roles().stream().mapToInt(table::numberOf).toArray();
    SegmentRoles.Ordinals roles = segment.roles().ordinals(segment.reader());
    NumericDocValues hashes = DocValues.getNumeric(segment.reader(), ListingFields.HASH);
    NumericDocValues seqNos = DocValues.getNumeric(segment.reader(), ListingFields.SEQ_NO);
    for (int doc : segment.docs()) {
      ListingFields.require(hashes.advanceExact(doc) && seqNos.advanceExact(doc));
      table.setRow(
          segment.slots()[doc],
          segment.serials()[doc],
          hashes.longValue(),
          seqNos.longValue(),
          roleNumbers[roles.of(doc)]);
    }
  }

  /** Reads the ids in their own order, in which each compressed block is unpacked only once. */
  private static void writeIds(Segment segment, Table table) throws IOException {
    SortedDocValues ids = DocValues.getSorted(segment.reader(), ListingFields.ID);
    int[] slotOfOrdinal = new int[ids.getValueCount()];
    Arrays.fill(slotOfOrdinal, SegmentSlots.NONE);
    for (int doc : segment.docs()) {
      slotOfOrdinal[ordinal(ids, doc)] = segment.slots()[doc];
    }
    for (int ordinal = 0; ordinal < slotOfOrdinal.length; ordinal++) {
      if (slotOfOrdinal[ordinal] != SegmentSlots.NONE) {
        table.setId(slotOfOrdinal[ordinal], ids.lookupOrd(ordinal));
      }
    }
  }

  private static int ordinal(SortedDocValues values, int doc) throws IOException {
    ListingFields.require(values.advanceExact(doc));
    return values.ordValue();
  }
}
