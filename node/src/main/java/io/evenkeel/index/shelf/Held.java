package io.evenkeel.index.shelf;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import io.evenkeel.index.base.Base;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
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
    int before = killed.size();
    live.forEachOf(
        id,
        hash,
        buffer,
        slot -> {
          if (killed.add(slot)) {
            each.accept(segment(), slot);
          }
        });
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
