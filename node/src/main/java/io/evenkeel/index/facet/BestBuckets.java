package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.query.plan.AggPlan;
import java.util.Arrays;

/** Takes any number of buckets in order, in room for a few times a plan's limit. */
final class BestBuckets implements OrderedBuckets.Sink {
  private static final int FIRST_ROOM = 256;
  private static final long BYTES_EACH = 2 * Integer.BYTES;

  private final AggPlan.Terms plan;
  private final OrderedBuckets source;
  private final Scratch scratch;
  private int[] keys = {};
  private int[] counts = {};
  private int size;
  private TermBuckets.LeftOut leftOut = TermBuckets.LeftOut.NONE;

  BestBuckets(AggPlan.Terms plan, OrderedBuckets source, Scratch scratch) {
    this.plan = plan;
    this.source = source;
    this.scratch = scratch;
  }

  @Override
  public void accept(int key, int count) {
    if (size == keys.length) {
      makeRoom();
    }
    keys[size] = key;
    counts[size++] = count;
  }

  private void makeRoom() {
    if (size >= FIRST_ROOM && size / 2 >= plan.limit()) {
      TermBuckets.Kept kept = buckets().limit(plan);
      size = kept.size();
      leftOut = new TermBuckets.LeftOut(kept.otherCount(), kept.errorBound());
    } else {
      int room = Math.max(FIRST_ROOM, 2 * size);
      scratch.hold(BYTES_EACH * (room - size));
      keys = Arrays.copyOf(keys, room);
      counts = Arrays.copyOf(counts, room);
    }
  }

  private TermBuckets buckets() {
    return new TermBuckets(keys, counts, size, leftOut, source::valueOf, KeywordNotes.NOTHING_SENT);
  }

  TermBuckets finish() {
    scratch.hold(-BYTES_EACH * keys.length);
    return buckets();
  }
}
