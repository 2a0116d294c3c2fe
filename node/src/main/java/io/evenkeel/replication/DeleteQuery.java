package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Wish;
import io.evenkeel.wire.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a delete by query matches. A group's members keep it, to refuse the earlier writes that
 * would undo it.
 *
 * @param mappingVersion the definition that it was planned under
 * @param plan encoded, or empty if it may match anything
 * @param closed whether it reads only fields that were mapped, by name, so that no new field can
 *     change what it means
 * @param scripted whether it is a script's, which may as well keep what it matches
 */
public record DeleteQuery(
    int mappingVersion,
    byte[] plan,
    @Since(Asked.LEVEL) Boolean closed,
    @Since(Asked.LEVEL) Boolean scripted) {
  public static final DeleteQuery ANY = new DeleteQuery(0, new byte[0]);

  public DeleteQuery {
    closed = Boolean.TRUE.equals(closed);
    scripted = !Boolean.FALSE.equals(scripted);
  }

  public DeleteQuery(int mappingVersion, byte[] plan) {
    this(mappingVersion, plan, false, false);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DeleteQuery that
        && mappingVersion == that.mappingVersion
        && closed.equals(that.closed)
        && scripted.equals(that.scripted)
        && Arrays.equals(plan, that.plan);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(plan);
  }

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
    Matches firstMatches(IndexInfo index, List<DeleteQuery> queries, List<WriteOp> writes);
  }

  /**
   * What some queries match.
   *
   * @param first for each id that has one, the place of the first query that matches a write of it
   * @param run how many of the queries were run. The next may match anything
   */
  public record Matches(Map<String, Integer> first, int run) {
    public static final Matches UNKNOWN = new Matches(Map.of(), 0);

    /** The place of the first query that may match, or their number if there is none. */
    public int firstPossible(String id) {
      return first.getOrDefault(id, run);
    }
  }
}
