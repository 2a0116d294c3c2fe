package io.evenkeel.snapshot;

import io.evenkeel.store.GroupState;
import io.evenkeel.store.Listing;

/**
 * A place among one group's writes to one index. It has the epoch too, since a group that goes on
 * from an old copy uses sequence numbers again.
 */
public record Mark(long epoch, long nextSeqNo) {
  public static Mark of(GroupState state, long indexId) {
    return new Mark(state.applied().epoch(), state.marks().nextSeqNo(indexId));
  }

  public static Mark after(Listing write) {
    return new Mark(write.term(), write.seqNo() + 1);
  }

  public boolean isBefore(Mark other) {
    return epoch != other.epoch ? epoch < other.epoch : nextSeqNo < other.nextSeqNo;
  }
}
