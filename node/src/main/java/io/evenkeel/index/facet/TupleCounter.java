package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.KeySource;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Finds the first buckets of a composite aggregation, in one pass over the matches. */
final class TupleCounter {
  /** The listings that have one tuple. They are listed only if the plan has sub-aggregations. */
  final class Bucket {
    private final long keyBytes;
    private int count;

    /** Each is a part's place above a slot. They ascend, and only the gaps are written. */
    private final ByteWriter members = new ByteWriter(16);

    private long lastMember;

    private Bucket(List<@Nullable String> tuple) {
      keyBytes = BYTES_PER_BUCKET + 2L * KeySource.joined(tuple).length();
      scratch.hold(keyBytes);
    }

    private void add(int slot) {
      count++;
      if (!plan.subs().isEmpty()) {
        long member = (long) part << Integer.SIZE | slot;
        int before = members.size();
        members.writeUnsigned(member - lastMember);
        lastMember = member;
        scratch.hold(ROOM_PER_BYTE * (members.size() - before));
      }
    }

    private void release() {
      scratch.hold(-keyBytes - ROOM_PER_BYTE * members.size());
    }

    int count() {
      return count;
    }

    /** Its sets are taken from the scratch. */
    Matches members() {
      Matches all = matches.another();
      var gaps = new ByteReader(members.view().array(), members.size());
      scratch.budget.spend(members.size() / 8);
      for (long member = next(0, gaps); member >= 0; ) {
        long own = member >>> Integer.SIZE;
        Slots set = scratch.sets.take();
        set.clear();
        int size = 0;
        for (; member >= 0 && member >>> Integer.SIZE == own; size++) {
          int slot = (int) member;
          set.add(slot >>> 6, 1L << slot);
          member = next(member, gaps);
        }
        all.add(matches.parts().get((int) own).segment(), set, size);
      }
      return all;
    }

    private static long next(long member, ByteReader gaps) {
      return gaps.remaining() > 0 ? member + gaps.readUnsigned() : -1;
    }
  }

  private static final int BYTES_PER_BUCKET = 256;

  /** A writer doubles its array. */
  private static final long ROOM_PER_BYTE = 2;

  private final AggPlan.Composite plan;
  private final Matches matches;
  private final Scratch scratch;
  private final Comparator<List<@Nullable String>> order;
  private final @Nullable List<@Nullable String> after;
  private final TreeMap<List<@Nullable String>, Bucket> buckets;
  private final List<LongUnaryOperator> roundings;
  private final List<@Nullable String> tuple = new ArrayList<>();
  private int part;

  TupleCounter(AggPlan.Composite plan, Matches matches, Scratch scratch) {
    this.plan = plan;
    this.matches = matches;
    this.scratch = scratch;
    order = KeySource.order(plan.sources());
    after = plan.after() == null ? null : KeySource.split(plan.after());
    buckets = new TreeMap<>(order);
    roundings = plan.sources().stream().map(KeySource::keys).toList();
    for (; part < matches.parts().size(); part++) {
      Matches.Part some = matches.parts().get(part);
      for (int i = 0; i < some.size(); i++) {
        extend(some.segment(), some.slots()[i]);
      }
    }
  }

  Map<List<@Nullable String>, Bucket> buckets() {
    return buckets;
  }

  void release() {
    buckets.values().forEach(Bucket::release);
  }

  /**
   * Counts each of a slot's tuples that starts as {@link #tuple} does, and could be on the page.
   */
  private void extend(Segment segment, int slot) {
    boolean whole = tuple.size() + 1 == plan.sources().size();
    for (String key : keys(tuple.size(), segment, slot)) {
      scratch.budget.spend(4);
      tuple.add(key);
      boolean tooEarly = after != null && order.compare(tuple, after) < (whole ? 1 : 0);
      if (!tooEarly
          && (buckets.size() < plan.limit() || order.compare(tuple, buckets.lastKey()) <= 0)) {
        if (whole) {
          count(slot);
        } else {
          extend(segment, slot);
        }
      }
      tuple.removeLast();
    }
  }

  private void count(int slot) {
    buckets.computeIfAbsent(new ArrayList<>(tuple), Bucket::new).add(slot);
    if (buckets.size() > plan.limit()) {
      Objects.requireNonNull(buckets.pollLastEntry()).getValue().release();
    }
  }

  private Collection<@Nullable String> keys(int place, Segment segment, int slot) {
    KeySource source = plan.sources().get(place);
    List<@Nullable String> keys = new ArrayList<>(1);
    TermField keywords = segment.terms(source.field());
    NumberField numbers = segment.numbers(source.field());
    if (keywords != null) {
      IntsRef tokens = keywords.tokens(slot, scratch.tokens);
      for (int i = 0; i < tokens.length; i++) {
        keys.add(keywords.term(tokens.ints[tokens.offset + i], scratch.bytes).utf8ToString());
      }
    } else if (numbers != null) {
      for (int at = numbers.start(slot); at < numbers.end(slot); at++) {
        keys.add(SortKey.NumberAsText.text(roundings.get(place).applyAsLong(numbers.value(at))));
      }
    }
    if (keys.isEmpty() && source.missing() != KeySource.Missing.NOWHERE) {
      keys.add(null);
    }
    return keys.size() > 1 ? new HashSet<>(keys) : keys;
  }
}
