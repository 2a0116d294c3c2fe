package io.evenkeel.index.match;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Node;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;

/** The slots of a {@link Node.Before}. */
final class BeforeClause extends Filter {
  private final Node.Before node;
  private final Segment segment;
  private final BytesRefBuilder buffer = new BytesRefBuilder();

  /** A lower sequence number is early enough in any group, so its id need not be hashed. */
  private final long lowest;

  /** From this one on, it is too late in any. */
  private final long highest;

  BeforeClause(Node.Before node, Segment segment, Scratch scratch) {
    super(scratch);
    this.node = node;
    this.segment = segment;
    lowest = Arrays.stream(node.checkpoint().nextSeqNos()).min().orElseThrow();
    highest = Arrays.stream(node.checkpoint().nextSeqNos()).max().orElseThrow();
  }

  @Override
  protected int keep(int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long seqNo = node.unedited() ? segment.seqNo(slot) : segment.firstSeqNo(slot);
      if (seqNo < lowest
          || (seqNo < highest && node.checkpoint().covers(segment.hash(slot, buffer), seqNo))) {
        slots[kept++] = slot;
      }
    }
    return kept;
  }
}
