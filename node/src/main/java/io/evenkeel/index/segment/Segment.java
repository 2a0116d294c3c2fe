package io.evenkeel.index.segment;

import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Some listings in searchable form, each in a slot. Nothing that it shows ever changes. */
public abstract class Segment {
  /** So that the runs of a segment are the bits of one long. */
  public static final int MAX_SLOTS = Long.SIZE * Slots.RUN;

  private static final int RECENT_BITS = 6;
  private static final AtomicLong SERIALS = new AtomicLong();

  private record Named(String name, @Nullable TermField terms, @Nullable NumberField numbers) {}

  /** Fields that were asked for, by a hash of their names. Threads race for a place harmlessly. */
  private final @Nullable Named[] recent = new Named[1 << RECENT_BITS];

  private final JointColumns jointColumns = new JointColumns();
  private final long serial = SERIALS.incrementAndGet();

  /** A number that no other segment of this process has, by which to name it without holding it. */
  public final long serial() {
    return serial;
  }

  /** The number of slots. */
  public abstract int size();

  /** The text and keyword fields, by name. The ids are the keyword field {@code _id}. */
  public abstract Map<String, ? extends TermField> termFields();

  public abstract Map<String, ? extends NumberField> numberFields();

  public abstract Map<String, VectorField> vectorFields();

  /** By path, its slots' nested objects, in as many parts as their number takes. */
  public abstract Map<String, List<Children>> children();

  /** The distinct roles of its listings. */
  public abstract List<Visibility> roles();

  public abstract Cohorts cohorts();

  /** The place of a listing's role in {@link #roles}. */
  public abstract int role(int slot);

  /** {@code Hashes.tieBreak} of the listing. */
  public abstract long tieBreak(int slot);

  public TieLeaders tieLeaders() {
    return TieLeaders.NONE;
  }

  /** Returns the listing's id, which is valid until the buffer is used again. */
  public abstract BytesRef id(int slot, BytesRefBuilder buffer);

  /** The hash of the listing's id, which is worked out anew. */
  public final long hash(int slot, BytesRefBuilder buffer) {
    BytesRef id = id(slot, buffer);
    return Hashes.of(id.bytes, id.offset, id.length);
  }

  public abstract long seqNo(int slot);

  /**
   * The sequence number of the write that created the listing. The record store lacks it, so it is
   * 0 for a listing that was indexed from a scan.
   */
  public abstract long firstSeqNo(int slot);

  public abstract long primaryTerm(int slot);

  /** See {@link Identity#stamp}. */
  public abstract long stamp(int slot);

  /** See {@link Identity#digest}. */
  public abstract long digest(int slot);

  /** Equal for all forms of one base, and for all views of one delta, whose slots mean the same. */
  public Object lineage() {
    return this;
  }

  /** Whether the next write replaces it with a later view. */
  public boolean isGrowing() {
    return false;
  }

  /** About how much memory it takes. */
  public abstract long bytes();

  /** The memory outside the heap that its fields take now, and give back once it is closed. */
  public long bytesToFree() {
    return isResident() ? bytes() : 0;
  }

  /** The memory outside the heap that it takes once it can be searched. */
  public long bytesToSearch() {
    return bytes();
  }

  /** Whether its fields can be read without a wait for the disk. */
  public boolean isResident() {
    return true;
  }

  /** A fold holds one field's distinct terms, or all its numbers, on the heap. */
  public long heapToFold() {
    long most = 0;
    for (TermField field : termFields().values()) {
      most = Math.max(most, heapToFoldTerms(field.size(), field.termBytes()));
    }
    for (NumberField field : numberFields().values()) {
      most = Math.max(most, heapToFoldValues(field.end(size() - 1)));
    }
    for (List<Children> parts : children().values()) {
      most = Math.max(most, parts.stream().mapToLong(part -> part.segment().heapToFold()).sum());
    }
    return most;
  }

  /** Their spellings are there twice while the array of those grows. */
  protected static long heapToFoldTerms(int terms, long spelledBytes) {
    return 56L * terms + 2 * spelledBytes;
  }

  protected static long heapToFoldValues(int values) {
    return 32L * values;
  }

  /** Keeps it readable until the matching {@link #release}. The caller must already hold it. */
  public void retain() {}

  public void release() {}

  public Sight sight(Selection selection) {
    return Sight.of(this, selection, (_, looking) -> looking.get());
  }

  public final @Nullable TermField terms(String field) {
    return named(field).terms;
  }

  public final @Nullable NumberField numbers(String field) {
    return named(field).numbers;
  }

  private Named named(String name) {
    int place = (name.hashCode() * 0x9E37_79B1) >>> -RECENT_BITS;
    Named known = recent[place];
    return known != null && known.name.equals(name) ? known : lookUp(name, place);
  }

  private Named lookUp(String name, int place) {
    var found = new Named(name, termFields().get(name), numberFields().get(name));
    recent[place] = found;
    return found;
  }

  public final JointColumns jointColumns() {
    return jointColumns;
  }

  /** The ids of a segment that is not empty. */
  public TermField ids() {
    return Objects.requireNonNull(terms(LuceneLayout.ID));
  }
}
