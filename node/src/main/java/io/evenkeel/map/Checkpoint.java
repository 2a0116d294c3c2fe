package io.evenkeel.map;

/**
 * A point in the writes to one index. The halves of a group go on from its sequence number, so it
 * holds through later splits.
 *
 * @param founded as in {@link Ranges}
 * @param nextSeqNos by group, the lowest sequence number that follows the point
 */
public record Checkpoint(int founded, long[] nextSeqNos) {
  /** The feature level from which servers know of checkpoints. */
  public static final int LEVEL = 16;

  public Checkpoint {
    if (founded < 1 || founded > nextSeqNos.length) {
      throw new IllegalArgumentException(nextSeqNos.length + " groups of " + founded);
    }
  }

  /** Whether a write to the id with that hash came before the point. */
  public boolean covers(long idHash, long seqNo) {
    return seqNo < nextOfHash(idHash);
  }

  public long nextOfHash(long idHash) {
    return nextSeqNos[ranges().groupOf(idHash)];
  }

  /** That of the group, or of the one that it has been split from since. */
  public long nextOfGroup(int group) {
    return nextSeqNos[ranges().ancestorOf(group)];
  }

  public Ranges ranges() {
    return new Ranges(founded, nextSeqNos.length);
  }
}
