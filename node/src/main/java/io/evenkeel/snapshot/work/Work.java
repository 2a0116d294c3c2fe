package io.evenkeel.snapshot.work;

import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.store.GroupState;
import io.evenkeel.wire.Since;
import java.util.List;

/** What one node does for another in a repository. */
public sealed interface Work {
  Repository repository();

  /** Any node looks whether it sees that file. It gives {@link Counted}. */
  record Look(Repository repository, String file) implements Work {}

  /**
   * A server stores how a range within one of its groups differs from the layers of {@code base}.
   */
  record Upload(
      Repository repository, SnapshotId snapshot, long indexId, HashRange range, List<Layer> base)
      implements Work {}

  /** A router writes those items into an index that is being restored, and counts them. */
  record Load(Repository repository, long indexId, List<Slice> slices) implements Work {}

  /** The items that a stack of layers has in a range. */
  record Slice(HashRange range, List<Layer> layers) {}

  /** A server stores a stretch for each tail, if it sees a file that the repository has. */
  record Ship(Repository repository, String someFile, long roundMillis, List<Tail> tails)
      implements Work {}

  /**
   * A member stores a stretch for its leader, up to a state that the leader had at that time. It
   * gives none unless it has kept every write.
   *
   * @param ship has one tail
   */
  record Recall(Ship ship, GroupState state, long throughMillis) implements Work {
    @Override
    public Repository repository() {
      return ship.repository;
    }

    Tail tail() {
      return ship.tails.getFirst();
    }
  }

  /** The writes to a range within one group, from a mark on. */
  record Tail(long indexId, HashRange range, Mark from) {}

  /** A server counts 1 if it has kept a write to the range's group from after that time, or 0. */
  @Since(16)
  record FindWrite(Repository repository, long indexId, HashRange range, long afterMillis)
      implements Work {}

  /** A router brings a piece up to a moment, with new layers in that folder. */
  record Fold(
      Repository repository, String folder, Piece piece, List<Stretch> stretches, long untilMillis)
      implements Work {}

  /** What work gives. */
  sealed interface Result {}

  record Counted(long items) implements Result {}

  record Shipped(List<Stretch> stretches) implements Result {}

  record Stored(Piece piece) implements Result {}
}
