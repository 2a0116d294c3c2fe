package io.evenkeel.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * A segment, and which of its slots still hold a listing's newest form. It never changes: a delete
 * makes another.
 */
public final class LiveSegment {
  private final Segment segment;
  private final Slots slots;
  private final int liveCount;

  private LiveSegment(Segment segment, Slots slots) {
    this.segment = segment;
    this.slots = slots;
    liveCount = slots.count();
  }

  /** A segment in which every slot is live. */
  public static LiveSegment of(Segment segment) {
    return new LiveSegment(segment, Slots.range(0, segment.size()));
  }

  /** The same for a later view of a delta. Its new slots are live. */
  public LiveSegment grownTo(Segment later) {
    Slots live = Slots.range(segment.size(), later.size());
    live.or(slots);
    return new LiveSegment(later, live);
  }

  /** The same without the slots below one. */
  public LiveSegment from(int slot) {
    Slots live = Slots.range(slot, segment.size());
    live.setAnd(live, slots);
    return new LiveSegment(segment, live);
  }

  /** The same with only the slots that a selection sees. */
  public LiveSegment within(Selection selection) {
    Slots seen = segment.sight(selection).slots();
    if (seen == null) {
      return this;
    }
    var live = new Slots(segment.size());
    if (!seen.isEmpty()) {
      live.setAnd(slots, seen);
    }
    return new LiveSegment(segment, live);
  }

  public LiveSegment without(IntArrayList killed) {
    if (killed.isEmpty()) {
      return this;
    }
    var live = new Slots(segment.size());
    live.set(slots);
    for (int i = 0; i < killed.size(); i++) {
      live.remove(killed.get(i));
    }
    return new LiveSegment(segment, live);
  }

  /** The same without the live slots that a test accepts. */
  public LiveSegment without(IntPredicate test) {
    var killed = new IntArrayList();
    forEachLive(
        slot -> {
          if (test.test(slot)) {
            killed.add(slot);
          }
        });
    return without(killed);
  }

  public Segment segment() {
    return segment;
  }

  public int liveCount() {
    return liveCount;
  }

  /** The live slots, which must not be changed. */
  public Slots slots() {
    return slots;
  }

  public boolean isLive(int slot) {
    return slots.has(slot) != 0;
  }

  public void forEachLive(IntConsumer action) {
    for (int slot = 0; slot < segment.size(); slot++) {
      if (isLive(slot)) {
        action.accept(slot);
      }
    }
  }

  /** Passes on the live slots of an id, whose hash is given. */
  public void forEachOf(BytesRef id, long hash, Postings.Buffer buffer, IntConsumer action) {
    int number = liveCount == 0 ? TermField.NO_TERM : segment.ids().find(id, hash);
    if (number == TermField.NO_TERM) {
      return;
    }
    Postings postings = segment.ids().postings(number, buffer);
    for (long runs = postings.runs(); runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      for (long words = postings.read(run, buffer.words); words != 0; words &= words - 1) {
        int word = Slots.lowest(words);
        for (long rest = buffer.words[word]; rest != 0; rest &= rest - 1) {
          int slot = (run << Slots.RUN_SHIFT) + (word << 6) + Slots.lowest(rest);
          if (isLive(slot)) {
            action.accept(slot);
          }
        }
      }
    }
  }

  /** A field's counts over the live slots alone. */
  public record Counts(int[] byTerm, int listings, long tokens) {}

  /** It takes time for each term and each dead slot, and none for the live ones. */
  public Counts count(TermField field) {
    int[] byTerm = field.listings();
    int listings = field.totals().listings();
    long tokens = field.totals().tokens();
    int[] lastSeenIn = new int[liveCount == segment.size() ? 0 : field.size()];
    var buffer = new TokenBuffer();
    for (int slot = 0; slot < segment.size() && lastSeenIn.length > 0; slot++) {
      if (!isLive(slot)) {
        IntsRef dead = field.tokens(slot, buffer);
        long before = tokens;
        for (int at = dead.offset; at < dead.offset + dead.length; at++) {
          int number = dead.ints[at];
          if (number >= 0) {
            tokens--;
            byTerm[number] -= lastSeenIn[number] == slot + 1 ? 0 : 1;
            lastSeenIn[number] = slot + 1;
          }
        }
        listings -= tokens < before ? 1 : 0;
      }
    }
    return new Counts(byTerm, listings, tokens);
  }
}
