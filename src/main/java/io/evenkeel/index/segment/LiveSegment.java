package io.evenkeel.index.segment;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * A segment, and which of its slots still hold a listing's newest form. It never changes: a delete
 * makes another, which shares the bits of all the other runs.
 */
public final class LiveSegment {
  private final Segment segment;
  private final Slots[] runs;
  private final int liveCount;

  private LiveSegment(Segment segment, Slots[] runs, int liveCount) {
    this.segment = segment;
    this.runs = runs;
    this.liveCount = liveCount;
  }

  /** A segment in which every slot is live. */
  public static LiveSegment of(Segment segment) {
    var runs = new Slots[Slots.runsOf(segment.size())];
    Arrays.setAll(runs, run -> range(0, segment.size() - run * Slots.RUN));
    return new LiveSegment(segment, runs, segment.size());
  }

  /** The same for a later view of a segment of one run. Its new slots are live. */
  public LiveSegment grownTo(Segment later) {
    Slots live = range(segment.size(), later.size());
    if (runs.length > 0) {
      live.or(runs[0]);
    }
    return new LiveSegment(later, new Slots[] {live}, liveCount + later.size() - segment.size());
  }

  private static Slots range(int from, int to) {
    var slots = new Slots();
    for (int word = from >>> 6; word < Slots.WORDS && word << 6 < to; word++) {
      long fromOn = word == from >>> 6 ? -1L << from : -1;
      slots.words[word] = fromOn & (word == to >>> 6 ? ~(-1L << to) : -1);
      slots.summary |= Slots.bit(slots.words[word], word);
    }
    return slots;
  }

  /** The same without the slots of an id, whose hash is given. */
  public LiveSegment without(BytesRef id, long hash, Postings.Buffer buffer) {
    int number = segment.ids().find(id, hash);
    if (number == TermField.NO_TERM) {
      return this;
    }
    Postings postings = segment.ids().postings(number, buffer);
    return without(postings.runs(), (run, dead) -> postings.match(run, runs[run], dead));
  }

  /** The same without the live slots that a test accepts. */
  public LiveSegment without(IntPredicate test) {
    int[] slots = new int[Slots.RUN + Slots.LIST_SPARE];
    return without(
        -1,
        (run, dead) -> {
          int found = 0;
          for (int i = 0, count = runs[run].list(run, slots, 0); i < count; i++) {
            slots[found] = slots[i];
            found += test.test(slots[i]) ? 1 : 0;
          }
          dead.set(slots, 0, found);
        });
  }

  private interface Deaths {
    /** Sets {@code dead} to some of the run's live slots. */
    void find(int run, Slots dead);
  }

  private LiveSegment without(long inRuns, Deaths deaths) {
    Slots[] changed = runs.clone();
    int left = liveCount;
    var dead = new Slots();
    for (int run = 0; run < runs.length; run++) {
      if ((inRuns >>> run & 1) != 0) {
        deaths.find(run, dead);
        if (!dead.isEmpty()) {
          left -= dead.count();
          changed[run] = new Slots();
          changed[run].set(runs[run]);
          changed[run].andNot(dead);
        }
      }
    }
    return left == liveCount ? this : new LiveSegment(segment, changed, left);
  }

  public Segment segment() {
    return segment;
  }

  public int liveCount() {
    return liveCount;
  }

  public int runs() {
    return runs.length;
  }

  /** The live slots of a run, which must not be changed. */
  public Slots run(int run) {
    return runs[run];
  }

  public boolean isLive(int slot) {
    return runs[slot >>> Slots.RUN_SHIFT].has(slot) != 0;
  }

  public void forEachLive(IntConsumer action) {
    for (int slot = 0; slot < segment.size(); slot++) {
      if (isLive(slot)) {
        action.accept(slot);
      }
    }
  }

  /** A field's counts over the live slots alone. */
  public record Counts(int[] byTerm, int listings, long tokens) {}

  /** It takes time for each term and each dead slot, and none for the live ones. */
  public Counts count(TermField field) {
    int[] byTerm = new int[field.size()];
    Arrays.setAll(byTerm, field::listings);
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
