package io.evenkeel.replication;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.util.List;

/** Asks a server how far it has applied an index's writes. It replies once those are searchable. */
@Since(Checkpoint.LEVEL)
public record AwaitCheckpoint(long indexId, String index)
    implements NodeRequest<AwaitCheckpoint.Reached> {
  /**
   * The reply.
   *
   * @param groups those for which it held leases, and had applied every acknowledged write
   */
  @Since(Checkpoint.LEVEL)
  public record Reached(long mapVersion, List<Applied> groups) {}

  /** How far one group's copy, of that depth, had come. */
  public record Applied(int group, int depth, long nextSeqNo) {}
}
