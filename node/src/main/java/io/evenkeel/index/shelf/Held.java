package io.evenkeel.index.shelf;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.index.base.Base;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;

/**
 * A segment on a shelf. Slots that are killed wait in a set until somebody looks, so that a burst
 * of deletes copies the set of live slots only once.
 */
final class Held {
  /** A base has none. */
  final Backups backups = new Backups();

  private final IntHashSet killed = new IntHashSet();
  private LiveSegment live;

  Held(LiveSegment live) {
    this.live = live;
  }

  Segment segment() {
    return live.segment();
  }

  LiveSegment live() {
    if (!killed.isEmpty()) {
      live = live.without(new IntArrayList(killed));
      killed.release();
    }
    return live;
  }

  /** Goes on to a later view of a delta. */
  void grow(Segment later) {
    live = live.grownTo(later);
  }

  /** Goes on to another form of a base, which it takes over, and lets go of this one. */
  void exchange(Base same) {
    Segment old = segment();
    grow(same);
    old.release();
  }

  /**
   * Kills the slots of an id, whose hash is given, and passes on and counts those that were live.
   */
  int kill(BytesRef id, long hash, Postings.Buffer buffer, ObjIntConsumer<Segment> each) {
    int number = segment().ids().find(id, hash);
    if (number == TermField.NO_TERM) {
      return 0;
    }
    int before = killed.size();
    Postings postings = segment().ids().postings(number, buffer);
    for (long runs = postings.runs(); runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      for (long words = postings.read(run, buffer.words); words != 0; words &= words - 1) {
        int word = Slots.lowest(words);
        for (long rest = buffer.words[word]; rest != 0; rest &= rest - 1) {
          int slot = (run << Slots.RUN_SHIFT) + (word << 6) + Slots.lowest(rest);
          if (live.isLive(slot) && killed.add(slot)) {
            each.accept(segment(), slot);
          }
        }
      }
    }
    return killed.size() - before;
  }

  /** Kills some live slots, and counts them. */
  int kill(IntArrayList slots) {
    live = live().without(slots);
    return slots.size();
  }

  /** Kills the slots below one. */
  void killBelow(int slot) {
    live = live().without(each -> each < slot);
  }

  /** Lets go of the segment, and leaves its files. */
  void close() {
    backups.stop();
    segment().release();
  }

  /** Deletes its files too. Searches that still hold it read on. */
  void discard() {
    if (segment() instanceof Base base) {
      base.discard();
    } else {
      close();
      backups.delete();
    }
  }
}
