package io.evenkeel.replication;

import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import org.jspecify.annotations.Nullable;

/**
 * A wish that the listing with this id in that index be served by the target server.
 *
 * @param seqNo that of the version for which the target has room, or {@link #ANY_VERSION}
 */
public record Move(long indexId, String id, long seqNo, int target, @Nullable Analysed analysed) {
  public static final long ANY_VERSION = -1;

  /** The {@link Change#analysis} of one version of the listing. */
  public record Analysed(long term, long seqNo, byte[] analysis) {}

  public Move(long indexId, String id, int target) {
    this(indexId, id, ANY_VERSION, target, null);
  }

  /** The analysis to send with the move of that version. */
  public byte[] analysisOf(Listing moving) {
    return analysed != null && moving.isVersion(analysed.term, analysed.seqNo)
        ? analysed.analysis
        : Change.UNANALYSED;
  }
}
