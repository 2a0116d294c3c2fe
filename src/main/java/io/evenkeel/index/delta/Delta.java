package io.evenkeel.index.delta;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Role;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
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

/** A segment that takes listings one at a time, up to one run of them. One thread adds. */
public final class Delta {
  private static final long MAX_BYTES = 40 << 20;

  /** Its objects and maps, and those of a view. */
  private static final int BYTES_PER_DELTA = 1024;

  private static final int BYTES_PER_ROLE = 96;
  private static final int TIE_BREAK = 0;
  private static final int SEQ_NO = 1;
  private static final int STAMP = 2;
  private static final int ROLE = 3;
  private static final int PRIMARY_TERM = 4;
  private static final int ROW = 5;

  private final Map<String, GrowingTerms> terms = new HashMap<>();
  private final Map<String, GrowingNumbers> numbers = new HashMap<>();
  private final Map<String, GrowingChildren> children = new HashMap<>();
  private final Map<Role, Integer> rolePlaces = new HashMap<>();
  private final Map<String, GrowingTerms.Room> rooms = new HashMap<>();
  private Role[] roles = {};
  private long[] rows = {};
  private int size;

  /** About what its rooms take once their fields have come. */
  private long promisedBytes;

  private final Weight weight;

  public Delta() {
    this(new Weight());
  }

  /** One that adds to the weight of the delta that it is within. */
  Delta(Weight weight) {
    this.weight = weight;
    weight.add(0, BYTES_PER_DELTA);
  }

  /** Puts a listing, which must not be a tombstone, in the next slot. */
  public void add(int group, Listing listing, AnalysedListing values) {
    int slot = size++;
    int rowsBefore = rows.length;
    rows = ArrayUtil.grow(rows, ROW * size);
    weight.add(0, 8L * (rows.length - rowsBefore));
    rows[ROW * slot + TIE_BREAK] = Hashes.tieBreak(listing.hash());
    rows[ROW * slot + SEQ_NO] = listing.seqNo();
    rows[ROW * slot + PRIMARY_TERM] = listing.term();
    rows[ROW * slot + STAMP] = Identity.stamp(listing);
    rows[ROW * slot + ROLE] = placeOf(new Role(group, listing.owner()));
    add(slot, FieldTokens.exact(LuceneLayout.ID, listing.id()));
    for (FieldTokens tokens : values.tokens()) {
      add(slot, tokens);
    }
    for (AnalysedListing.Numbers field : values.numbers()) {
      numbers
          .computeIfAbsent(field.field(), _ -> new GrowingNumbers(field.points()))
          .add(slot, field.values(), weight);
    }
    values
        .children()
        .forEach(
            (path, objects) ->
                children
                    .computeIfAbsent(path, _ -> new GrowingChildren(weight))
                    .add(slot, group, listing, objects));
  }

  private void add(int slot, FieldTokens tokens) {
    terms
        .computeIfAbsent(
            tokens.field(),
            _ ->
                new GrowingTerms(
                    tokens.isText(), rooms.getOrDefault(tokens.field(), GrowingTerms.Room.NONE)))
        .add(slot, tokens, weight);
  }

  private int placeOf(Role role) {
    Integer place = rolePlaces.get(role);
    if (place == null) {
      place = rolePlaces.size();
      rolePlaces.put(role, place);
      roles = ArrayUtil.grow(roles, place + 1);
      roles[place] = role;
      weight.add(0, BYTES_PER_ROLE);
    }
    return place;
  }

  /**
   * An empty delta that takes as much room as this one at its first listing. Growing to that size
   * would allocate four times as much, and keep the collector marking.
   */
  public Delta nextAsLarge() {
    var next = new Delta();
    terms.forEach((name, field) -> next.rooms.put(name, field.room()));
    next.promisedBytes = weight.heapBytes();
    return next;
  }

  /** Whether it holds, or is about to take, more room than its listings need. */
  public boolean isRoomy() {
    return !rooms.isEmpty();
  }

  public int size() {
    return size;
  }

  /** How much of the heap it takes, with the room that it has yet to take or fill. */
  public long heapBytes() {
    return Math.max(promisedBytes, size == 0 ? 0 : weight.heapBytes());
  }

  /** Whether some slot has the id, whose hash is given. */
  public boolean hasId(BytesRef id, long hash) {
    GrowingTerms ids = terms.get(LuceneLayout.ID);
    return ids != null && ids.has(id, hash);
  }

  /** How full it is, from 0 up. At 1 it must take no more. */
  public double fullness() {
    return Math.max((double) size / Slots.RUN, (double) weight.usedBytes() / MAX_BYTES);
  }

  /** The listings added so far. Any thread may read it while more are added. */
  public Segment view() {
    Map<String, TermField> termViews = HashMap.newHashMap(terms.size());
    terms.forEach((name, field) -> termViews.put(name, field.view()));
    Map<String, NumberField> numberViews = HashMap.newHashMap(numbers.size());
    numbers.forEach((name, field) -> numberViews.put(name, field.view()));
    List<Role> known = Arrays.asList(roles).subList(0, rolePlaces.size());
    Map<String, List<Children>> childViews = HashMap.newHashMap(children.size());
    children.forEach((path, objects) -> childViews.put(path, objects.view()));
    return new View(size, heapBytes(), termViews, numberViews, childViews, known, rows);
  }

  private static final class View extends Segment {
    private final int size;
    private final long bytes;
    private final Map<String, TermField> terms;
    private final Map<String, NumberField> numbers;
    private final Map<String, List<Children>> children;
    private final List<Role> roles;
    private final long[] rows;

    View(
        int size,
        long bytes,
        Map<String, TermField> terms,
        Map<String, NumberField> numbers,
        Map<String, List<Children>> children,
        List<Role> roles,
        long[] rows) {
      this.children = children;
      this.size = size;
      this.bytes = bytes;
      this.terms = terms;
      this.numbers = numbers;
      this.roles = roles;
      this.rows = rows;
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
    public Map<String, List<Children>> children() {
      return children;
    }

    @Override
    public List<Role> roles() {
      return roles;
    }

    @Override
    public int role(int slot) {
      return (int) rows[ROW * slot + ROLE];
    }

    @Override
    public long tieBreak(int slot) {
      return rows[ROW * slot + TIE_BREAK];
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
    public long primaryTerm(int slot) {
      return rows[ROW * slot + PRIMARY_TERM];
    }

    @Override
    public long stamp(int slot) {
      return rows[ROW * slot + STAMP];
    }

    @Override
    public long bytes() {
      return bytes;
    }
  }
}
