package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.Selection;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** A table as of one Lucene reader. */
public final class Edition {
  /**
   * How an edition follows from those before it.
   *
   * @param sizeBefore the size of the last edition
   * @param slotsOfLastTable where the slots of the table before this one went
   */
  record History(Extent extent, int sizeBefore, int[] slotsOfLastTable) {}

  /** Reads a segment's documents from {@code firstDoc} on. */
  interface SegmentReader {
    void read(LeafReaderContext segment, int firstDoc, SegmentSlots slots) throws IOException;
  }

  /** Takes the slot of the document that an iterator is on. */
  interface SlotSink {
    void accept(int slot) throws IOException;
  }

  private final IndexReader reader;
  private final List<SegmentSlots> segments;
  private final Table table;
  private final History history;
  private final long[] live;
  private final int roleCount;
  private final int[] roleOfSlot;
  private final Derivations derivations;

  Edition(
      IndexReader reader,
      List<SegmentSlots> segments,
      Table table,
      History history,
      long[] live,
      Derivations derivations) {
    this.reader = reader;
    this.segments = segments;
    this.table = table;
    this.history = history;
    this.live = live;
    this.roleCount = table.roleCount();
    this.roleOfSlot = table.roleNumbers();
    this.derivations = derivations;
  }

  /** Searches over the listings that the selection sees. */
  public KernelSearch select(Selection selection) {
    long[] seen = new long[roleCount];
    int[] owners = new int[roleCount];
    long ownerBits = 0;
    boolean all = true;
    for (int role = 0; role < roleCount; role++) {
      seen[role] = selection.sees(table.role(role)) ? 1 : 0;
      owners[role] = seen[role] == 0 ? -1 : selection.ownerOf(table.role(role));
      ownerBits |= seen[role] << owners[role];
      all &= seen[role] != 0;
    }
    return new KernelSearch(
        this, slot -> owners[roleOfSlot[slot]], all ? live : liveWithRoles(seen, ownerBits));
  }

  private long[] liveWithRoles(long[] seen, long ownerBits) {
    long[] visible = new long[live.length];
    for (int word = 0; word < visible.length; word++) {
      long bits = 0;
      long candidates = (table.ownerBits(word) & ownerBits) == 0 ? 0 : live[word];
      for (long rest = candidates; rest != 0; rest &= rest - 1) {
        int slot = Words.lowest(word, rest);
        bits |= seen[roleOfSlot[slot]] << slot;
      }
      visible[word] = bits;
    }
    return visible;
  }

  IndexReader reader() {
    return reader;
  }

  Table table() {
    return table;
  }

  Lexicons lexicons() {
    return table.lexicons();
  }

  /** The slot of each of the reader's documents. */
  int[] slotsByDocument() {
    int[] all = new int[reader.maxDoc()];
    for (LeafReaderContext leaf : reader.leaves()) {
      int[] slots = segments.get(leaf.ord).slots();
      System.arraycopy(slots, 0, all, leaf.docBase, slots.length);
    }
    return all;
  }

  Derivations derivations() {
    return derivations;
  }

  /** The slots of the live listings with these ids. */
  Postings withIds(List<String> ids) throws IOException, Declined {
    var builder = new PostingsBuilder(0, extent().size(), derive(new Lengths.Of("")));
    for (String id : ids) {
      int slot = table.slotOfId(id, candidate -> Words.get(live, candidate));
      if (slot != SegmentSlots.NONE) {
        builder.add(slot, 1);
      }
    }
    return builder.smallest(table);
  }

  History history() {
    return history;
  }

  Extent extent() {
    return history.extent();
  }

  /** The source's value, up to date for this edition. */
  <T> T derive(Source<T> source) throws IOException, Declined {
    return derivations.get(source, this);
  }

  /** The same, or null for one of {@link Source#usesWithout}. */
  <T> @Nullable T deriveIfRepeated(Source<T> source) throws IOException, Declined {
    return derivations.getIfRepeated(source, this);
  }

  /** The source's value, when it is not a search that asks. */
  <T> T deriveForOther(Source<T> source) throws IOException, Declined {
    return derivations.warm(source, this);
  }

  /** Visits the segments that have documents from that serial on. */
  void readFrom(long serial, SegmentReader segmentReader) throws IOException {
    List<LeafReaderContext> leaves = reader.leaves();
    for (int i = 0; i < leaves.size(); i++) {
      SegmentSlots segment = segments.get(i);
      int firstDoc = segment.firstFrom(serial);
      if (firstDoc >= 0) {
        segmentReader.read(leaves.get(i), firstDoc, segment);
      }
    }
  }

  /** Gives the sink each of the iterator's documents whose slot is {@code firstSlot} or later. */
  static void forEachSlot(
      DocIdSetIterator docs, int firstDoc, SegmentSlots segment, int firstSlot, SlotSink sink)
      throws IOException {
    int[] slots = segment.slots();
    for (int doc = docs.advance(firstDoc); doc < slots.length; doc = docs.nextDoc()) {
      if (slots[doc] >= firstSlot) {
        sink.accept(slots[doc]);
      }
    }
  }
}
