package io.evenkeel.replication;

import io.evenkeel.map.IndexInfo;
import java.util.List;
import java.util.Map;

/**
 * What a delete by query matches. Leaders keep it, to refuse the earlier writes that would undo it.
 *
 * @param mappingVersion the definition that it was planned under
 * @param plan encoded, or empty if it may match anything
 */
public record DeleteQuery(int mappingVersion, byte[] plan) {
  public static final DeleteQuery ANY = new DeleteQuery(0, new byte[0]);

  /** Runs such queries on listings that are not stored yet. It is slow, and any thread may call. */
  public interface Matcher {
    /** For each id that has one, the place of the first query that may match a write of it. */
    Map<String, Integer> firstMatches(
        IndexInfo index, List<DeleteQuery> queries, List<WriteOp> writes);
  }
}
