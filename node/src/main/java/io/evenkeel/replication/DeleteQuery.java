package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Wish;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a delete by query matches. Leaders keep it, to refuse the earlier writes that would undo it.
 *
 * @param mappingVersion the definition that it was planned under
 * @param plan encoded, or empty if it may match anything
 */
public record DeleteQuery(int mappingVersion, byte[] plan) {
  public static final DeleteQuery ANY = new DeleteQuery(0, new byte[0]);

  /** For {@link Condition.NoIndex}: all that is written under these names or patterns. */
  public static DeleteQuery ofNames(List<String> names) {
    return new DeleteQuery(0, String.join(",", names).getBytes(UTF_8));
  }

  /** Whether one that was made by {@link #ofNames}, or is {@link #ANY}, may concern the name. */
  public boolean mayHaveName(String name) {
    return plan.length == 0
        || Stream.of(new String(plan, UTF_8).split(",")).anyMatch(each -> Wish.mayMeet(each, name));
  }

  /** Runs such queries on listings that are not stored yet. It is slow, and any thread may call. */
  public interface Matcher {
    /** For each id that has one, the place of the first query that may match a write of it. */
    Map<String, Integer> firstMatches(
        IndexInfo index, List<DeleteQuery> queries, List<WriteOp> writes);
  }
}
