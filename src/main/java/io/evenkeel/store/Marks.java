package io.evenkeel.store;

/**
 * A group's running totals as of one entry. Each entry carries them whole.
 *
 * @param mapVersion the leader's map, which a member must have before it applies the entry
 * @param indexId the index that the listings belong to, or 0. A change discards them all
 * @param generation the placement generation of the last batch of moves
 * @param oldestMapVersion the listings no longer tell who owned them before this version
 */
public record Marks(
    long mapVersion, long indexId, long nextSeqNo, long generation, long oldestMapVersion) {
  static final Marks NONE = new Marks(0, 0, 0, 0, 0);

  /** These marks under a map with that version and index. */
  public Marks under(long newMapVersion, long newIndexId) {
    long seqNo = newIndexId == indexId ? nextSeqNo : 0;
    return new Marks(newMapVersion, newIndexId, seqNo, generation, oldestMapVersion);
  }

  public Marks withNextSeqNo(long seqNo) {
    return new Marks(mapVersion, indexId, seqNo, generation, oldestMapVersion);
  }

  public Marks withGeneration(long newGeneration) {
    return new Marks(mapVersion, indexId, nextSeqNo, newGeneration, oldestMapVersion);
  }

  /** These marks, with searches before that map version ruled out. */
  public Marks notBefore(long version) {
    return new Marks(
        mapVersion, indexId, nextSeqNo, generation, Math.max(oldestMapVersion, version));
  }
}
