package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Since;

/** What must hold of an id's stored version for a write to go ahead. */
public sealed interface Condition {
  Condition NONE = new None();

  /**
   * No version meets this, so its write only asks whether its request is too late for the id. It
   * gets {@link WriteErrors#LATE} if so, and otherwise a conflict. The deletion of the index counts
   * as a write, unless the leader knew of it when the request came.
   */
  Condition NEVER = new IfSeqNo(-1, -1);

  /**
   * The same for a request whose alias has moved to another index. Its write does not undo the
   * deletion of this one, and so need not give way to that.
   */
  Condition MOVED = new IfSeqNo(-1, -2);

  /**
   * The same for a name while it meant no index. It goes to the id's group under {@link #INDEX_ID}.
   *
   * @param deletes whether it asks nothing, but has a delete noted for those that ask later
   * @param anyId whether it asks for all the group's ids, as a reindex does
   */
  @Since(NoIndex.LEVEL)
  record NoIndex(String name, boolean deletes, boolean anyId) implements Condition {
    public static final int LEVEL = 17;
    public static final long INDEX_ID = 0;

    public NoIndex(String name, boolean deletes) {
      this(name, deletes, false);
    }
  }

  /** Nothing. The version rises by one. */
  record None() implements Condition {}

  /** {@code if_seq_no} and {@code if_primary_term}: the last write must be that one. */
  record IfSeqNo(long seqNo, long term) implements Condition {}

  /**
   * An update has ended without a change, as with a noop or a 404, by what it found in that
   * version. Its write stores only stamps. {@link WriteOp#NO_LISTING} stands for none.
   */
  @Since(Unchanged.LEVEL)
  record Unchanged(IfSeqNo version) implements Condition {
    public static final int LEVEL = 17;
  }

  /** The id must have been neither written nor found unchanged since it was read so. */
  record Untouched(IfSeqNo version, Stamps stamps) implements Condition {
    public static Untouched since(Listing read) {
      return new Untouched(new IfSeqNo(read.seqNo(), read.term()), read.stamps());
    }
  }

  /**
   * {@code version_type=external}: the version must be above the stored one, and replaces it.
   *
   * @param orEqual {@code external_gte}: the same version will do too
   */
  record External(long version, boolean orEqual) implements Condition {}

  /**
   * {@code version_type=exported}: the write comes from an export, in which the id had this version
   * and no external one. The id's version becomes at least that. A listing replaces whatever is
   * stored, and a delete replaces only an older tombstone.
   */
  record Exported(long version) implements Condition {}
}
