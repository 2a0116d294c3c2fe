package io.evenkeel.index.match;

import com.carrotsearch.hppc.IntFloatHashMap;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import java.util.Map;

/** The slots with some ids, each with the score that the plan gives its id. */
final class ListedClause extends Clause {
  private final Slots listed;
  private final IntFloatHashMap scores;

  private ListedClause(Slots listed, IntFloatHashMap scores, float ceiling) {
    super(FIRST, ceiling);
    this.listed = listed;
    this.scores = scores;
  }

  static Clause of(Node.Listed node, Segment in, boolean scored, Scratch scratch) {
    Slots listed = scratch.sets.take();
    listed.clear();
    var scores = new IntFloatHashMap();
    float ceiling = 0;
    int mark = scratch.sets.mark();
    Slots all = Slots.range(0, in.size());
    Slots found = scratch.sets.take();
    for (Map.Entry<String, Float> entry : node.scores().entrySet()) {
      Postings id = in.ids().postings(scratch.utf8(entry.getKey()), scratch.buffer);
      if (id != null) {
        new PostingsClause(id, in.size()).match(all, found);
        listed.or(found);
        for (int slot = found.next(0); scored && slot >= 0; slot = found.next(slot + 1)) {
          scores.put(slot, entry.getValue());
          ceiling = Math.max(ceiling, entry.getValue());
        }
      }
    }
    scratch.sets.release(mark);
    return new ListedClause(listed, scores, ceiling);
  }

  @Override
  public void match(Slots in, Slots out) {
    out.setAnd(in, listed);
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = scores.get(slots[i]);
    }
  }
}
