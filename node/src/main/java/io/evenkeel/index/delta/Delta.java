package io.evenkeel.index.delta;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.base.GrowingTerms;
import io.evenkeel.index.base.GrowingVectorField;
import io.evenkeel.index.base.Region;
import io.evenkeel.index.base.SlotContents;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Cohorts;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TieLeaders;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.index.segment.VectorField;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.FieldTokens;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * A segment that takes listings one at a time. One thread adds. Its memory is freed once it is
 * closed and each retained {@link #view} is released.
 *
 * <p>Adding only stores a listing's terms. They are <em>inverted</em>, into postings, when a view
 * needs that, on any thread. So a delta that is folded unsearched is spared it.
 */
public final class Delta implements AutoCloseable {
  public static final int MAX_SLOTS = GrowingTerms.CAPACITY;

  private static final long MAX_BYTES = 100 << 20;

  /** Sorting and folding its terms takes up to this much of the heap for each, for a moment. */
  private static final int BYTES_TO_FOLD_TERM = 128;

  /** A server has several times its heap outside it, so a byte there weighs less. */
  private static final int OFF_HEAP_DISCOUNT = 4;

  /** A field's objects, with a view of them and their entries in maps. */
  private static final int BYTES_PER_FIELD = 700;

  /** Its objects and maps, and those of a view. */
  private static final int BYTES_PER_DELTA = 1024;

  private static final int BYTES_TO_INVERT_TOKEN = 6;
  private static final int BYTES_PER_ROLE = 96;
  private static final int TIE_BREAK = 0;
  private static final int SEQ_NO = 1;
  private static final int STAMP = 2;

  private static final int PRIMARY_TERM = 3;
  private static final int DIGEST = 4;
  private static final int FIRST_SEQ_NO = 5;
  private static final int ROW = 6;

  /** What a slot holds besides its listing's values. */
  record Label(
      String id,
      Visibility role,
      long tieBreak,
      long seqNo,
      long firstSeqNo,
      long primaryTerm,
      long stamp) {}

  private final Map<String, GrowingTerms> terms = new HashMap<>();
  private final Map<String, GrowingNumbers> numbers = new HashMap<>();
  private final Map<String, GrowingVectorField> vectors = new HashMap<>();
  private final Map<String, GrowingChildren> children = new HashMap<>();
  private final Map<Visibility, Integer> rolePlaces = new HashMap<>();
  private final Cohorts.Builder cohorts = new Cohorts.Builder();
  private Visibility[] roles = {};
  private long[] rows = {};

  /** Apart from the rows, since each new cover reads all of it. */
  private int[] roleBySlot = {};

  private int size;
  private int invertedSlots;
  private boolean halfInverted;
  private long uninvertedTokens;
  private @Nullable Segment searchable;

  private final Commons commons;

  public Delta() {
    this(new Commons());
  }

  /** One that is laid out for listings like those of a base. */
  public Delta(Segment model) {
    this();
    commons.modelOn(model);
  }

  /** One for the nested objects of another. */
  Delta(Commons commons) {
    this.commons = commons;
    commons.takeHeap(BYTES_PER_DELTA);
  }

  /** Puts a listing, which must not be a tombstone, in the next slot. */
  public void add(int group, Listing listing, AnalysedListing values) {
    add(group, listing, 0, values);
  }

  /** The same for one whose {@link Segment#firstSeqNo} is known. */
  public void add(int group, Listing listing, long firstSeqNo, AnalysedListing values) {
    add(
        new Label(
            listing.id(),
            new Visibility(group, listing.owner()),
            Hashes.tieBreak(listing.hash()),
            listing.seqNo(),
            firstSeqNo,
            listing.term(),
            Identity.stamp(listing)),
        values);
  }

  /** Copies another segment's listing to the next slot. Returns false if it cannot be read back. */
  public boolean copy(Segment from, int slot) {
    AnalysedListing values = SlotContents.of(from, slot);
    if (values == null) {
      return false;
    }
    add(
        new Label(
            from.id(slot, new BytesRefBuilder()).utf8ToString(),
            from.roles().get(from.role(slot)),
            from.tieBreak(slot),
            from.seqNo(slot),
            from.firstSeqNo(slot),
            from.primaryTerm(slot),
            from.stamp(slot)),
        values);
    return true;
  }

  synchronized void add(Label label, AnalysedListing values) {
    int slot = size++;
    int rowsBefore = rows.length;
    rows = ArrayUtil.grow(rows, ROW * size);
    commons.takeHeap(8L * (rows.length - rowsBefore) + Integer.BYTES);
    rows[ROW * slot + TIE_BREAK] = label.tieBreak;
    rows[ROW * slot + SEQ_NO] = label.seqNo;
    rows[ROW * slot + FIRST_SEQ_NO] = label.firstSeqNo;
    rows[ROW * slot + PRIMARY_TERM] = label.primaryTerm;
    rows[ROW * slot + STAMP] = label.stamp;
    rows[ROW * slot + DIGEST] = Identity.digest(values);
    roleBySlot = ArrayUtil.grow(roleBySlot, size);
    roleBySlot[slot] = placeOf(label.role);
    add(slot, FieldTokens.exact(LuceneLayout.ID, label.id));
    for (FieldTokens tokens : values.tokens()) {
      add(slot, tokens);
    }
    for (AnalysedListing.Numbers field : values.numbers()) {
      if (!numbers.containsKey(field.field())) {
        numbers.put(field.field().intern(), new GrowingNumbers(field.points()));
      }
      requireNonNull(numbers.get(field.field())).add(slot, field.values(), commons);
    }
    values.vectors().forEach((name, vector) -> add(slot, name, vector));
    values
        .children()
        .forEach(
            (path, objects) ->
                children
                    .computeIfAbsent(path, _ -> new GrowingChildren(commons))
                    .add(slot, label, objects));
  }

  private void add(int slot, String name, float[] vector) {
    commons.takeHeap(vectors.containsKey(name) ? 0 : BYTES_PER_FIELD);
    vectors
        .computeIfAbsent(name, _ -> new GrowingVectorField(commons.region, vector.length))
        .add(slot, vector);
  }

  private void add(int slot, FieldTokens tokens) {
    GrowingTerms field = terms.get(tokens.field());
    if (field == null) {
      field = commons.newField(tokens);
      terms.put(tokens.field().intern(), field);
      commons.takeHeap(BYTES_PER_FIELD);
    }
    int before = field.size();
    field.add(slot, tokens);
    uninvertedTokens += tokens.size();
    commons.terms += field.size() - before;
  }

  private int placeOf(Visibility role) {
    Integer place = rolePlaces.get(role);
    if (place == null) {
      place = rolePlaces.size();
      rolePlaces.put(role, place);
      roles = ArrayUtil.grow(roles, place + 1);
      roles[place] = role;
      cohorts.add(role);
      commons.takeHeap(BYTES_PER_ROLE);
    }
    return place;
  }

  public int size() {
    return size;
  }

  /** The memory that it takes, in bytes of the heap. */
  public synchronized long weight() {
    return size == 0 ? 0 : commons.heapBytes() + commons.region.usedBytes() / OFF_HEAP_DISCOUNT;
  }

  /** Whether some slot has the id, whose hash is given. */
  public synchronized boolean hasId(BytesRef id, long hash) {
    GrowingTerms ids = terms.get(LuceneLayout.ID);
    return ids != null && ids.view(size).find(id, hash) != TermField.NO_TERM;
  }

  /** How full it is, from 0 up. At 1 it must take no more. */
  public synchronized double fullness() {
    long bytes =
        commons.region.usedBytes()
            + BYTES_TO_INVERT_TOKEN * uninvertedTokens
            + 2 * commons.heapBytes();
    long most = Math.max(bytes, 2L * BYTES_TO_FOLD_TERM * commons.terms);
    return Math.max((double) size / MAX_SLOTS, (double) most / MAX_BYTES);
  }

  /** The same as releasing one of its views that was not retained. */
  @Override
  public void close() {
    commons.region.release();
  }

  /** The listings added so far. Any thread may read it while more are added. */
  public synchronized Segment view() {
    if (searchable == null || searchable.size() < size) {
      invertSome(size);
      var view = new View(parts());
      view.tieLeaders =
          (searchable == null ? TieLeaders.NONE : searchable.tieLeaders()).grownTo(view);
      searchable = view;
    }
    return searchable;
  }

  /** The same, but it may be {@link Uninverted}. Its ids have their postings. */
  public synchronized Segment storedView() {
    if (invertedSlots == size) {
      return view();
    }
    requireNonNull(terms.get(LuceneLayout.ID)).invertBelow(size);
    return new StoredView(parts());
  }

  /** Inverts that many more slots, and returns whether there are none left. */
  public synchronized boolean invertSome(int more) {
    if (halfInverted) {
      throw new IllegalStateException("an earlier inversion of this delta failed");
    }
    halfInverted = true;
    invertedSlots = Math.min(size, invertedSlots + more);
    terms.values().forEach(field -> field.invertBelow(invertedSlots));
    uninvertedTokens = invertedSlots == size ? 0 : uninvertedTokens;
    halfInverted = false;
    return invertedSlots == size;
  }

  private Parts parts() {
    Map<String, TermField> termViews = HashMap.newHashMap(terms.size());
    terms.forEach((name, field) -> termViews.put(name, field.view(size)));
    Map<String, NumberField> numberViews = HashMap.newHashMap(numbers.size());
    numbers.forEach((name, field) -> numberViews.put(name, field.view(commons.region, size)));
    Map<String, VectorField> vectorViews = HashMap.newHashMap(vectors.size());
    vectors.forEach((name, field) -> vectorViews.put(name, field.view(size)));
    List<Visibility> known = Arrays.asList(roles).subList(0, rolePlaces.size());
    Map<String, List<Children>> childViews = HashMap.newHashMap(children.size());
    children.forEach((path, objects) -> childViews.put(path, objects.view()));
    return new Parts(
        commons.region,
        size,
        weight(),
        termViews,
        numberViews,
        vectorViews,
        childViews,
        known,
        cohorts.build(),
        roleBySlot,
        rows);
  }

  private record Parts(
      Region region,
      int size,
      long bytes,
      Map<String, TermField> terms,
      Map<String, NumberField> numbers,
      Map<String, VectorField> vectors,
      Map<String, List<Children>> children,
      List<Visibility> roles,
      Cohorts cohorts,
      int[] roleBySlot,
      long[] rows) {}

  private final class StoredView extends View implements Uninverted {
    StoredView(Parts parts) {
      super(parts);
    }

    @Override
    public Segment inverted() {
      return view();
    }

    @Override
    public long bytesToSearch() {
      synchronized (Delta.this) {
        return bytesToFree() + BYTES_TO_INVERT_TOKEN * uninvertedTokens;
      }
    }
  }

  private static class View extends Segment {
    private final Region region;
    private final int size;
    private final long bytes;
    private final Map<String, TermField> terms;
    private final Map<String, NumberField> numbers;
    private final Map<String, VectorField> vectors;
    private final Map<String, List<Children>> children;
    private final List<Visibility> roles;
    private final Cohorts cohorts;
    private final int[] roleBySlot;
    private final long[] rows;
    private TieLeaders tieLeaders = TieLeaders.NONE;

    View(Parts parts) {
      children = parts.children;
      region = parts.region;
      size = parts.size;
      bytes = parts.bytes;
      terms = parts.terms;
      numbers = parts.numbers;
      vectors = parts.vectors;
      roles = parts.roles;
      roleBySlot = parts.roleBySlot;
      cohorts = parts.cohorts;
      rows = parts.rows;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public Map<String, TermField> termFields() {
      return terms;
    }

    @Override
    public Map<String, NumberField> numberFields() {
      return numbers;
    }

    @Override
    public Map<String, VectorField> vectorFields() {
      return vectors;
    }

    @Override
    public Map<String, List<Children>> children() {
      return children;
    }

    @Override
    public List<Visibility> roles() {
      return roles;
    }

    @Override
    public Cohorts cohorts() {
      return cohorts;
    }

    @Override
    public int role(int slot) {
      return roleBySlot[slot];
    }

    @Override
    public long tieBreak(int slot) {
      return rows[ROW * slot + TIE_BREAK];
    }

    @Override
    public TieLeaders tieLeaders() {
      return tieLeaders;
    }

    @Override
    public BytesRef id(int slot, BytesRefBuilder buffer) {
      IntsRef only = ids().tokens(slot, new TokenBuffer());
      return ids().term(only.ints[only.offset], buffer);
    }

    @Override
    public long seqNo(int slot) {
      return rows[ROW * slot + SEQ_NO];
    }

    @Override
    public long firstSeqNo(int slot) {
      return rows[ROW * slot + FIRST_SEQ_NO];
    }

    @Override
    public long primaryTerm(int slot) {
      return rows[ROW * slot + PRIMARY_TERM];
    }

    @Override
    public long stamp(int slot) {
      return rows[ROW * slot + STAMP];
    }

    @Override
    public long digest(int slot) {
      return rows[ROW * slot + DIGEST];
    }

    @Override
    public Object lineage() {
      return region;
    }

    @Override
    public boolean isGrowing() {
      return true;
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public long bytesToFree() {
      return region.usedBytes();
    }

    @Override
    public long bytesToSearch() {
      return bytesToFree();
    }

    @Override
    public void retain() {
      region.retain();
    }

    @Override
    public void release() {
      region.release();
    }
  }
}
