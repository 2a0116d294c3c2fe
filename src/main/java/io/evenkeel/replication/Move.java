package io.evenkeel.replication;

/**
 * A wish that the listing with this id in that index be served by the target server.
 *
 * @param seqNo that of the version for which the target has room, or {@link #ANY_VERSION}
 */
public record Move(long indexId, String id, long seqNo, int target) {
  public static final long ANY_VERSION = -1;

  public Move(long indexId, String id, int target) {
    this(indexId, id, ANY_VERSION, target);
  }
}
