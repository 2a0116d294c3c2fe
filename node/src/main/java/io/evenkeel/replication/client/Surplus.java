package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * The edits of a convoy that one part has no room for, and that a later one replaces anyway. They
 * are never sent, and are superseded once that one is acknowledged. So an id's queue empties in one
 * commit, however long it has grown.
 */
final class Surplus {
  private Surplus() {}

  /**
   * Gives each one's replacement, by place.
   *
   * @param ops writes to one index, in the order of arrival
   * @param roomBytes for the last of them
   */
  static Map<Integer, Integer> among(List<WriteOp> ops, long roomBytes) {
    var surplus = new HashMap<Integer, Integer>();
    var lastById = new HashMap<String, Integer>();
    var sent = new HashSet<WriteOp.Chain>();
    long bytes = 0;
    for (int place = ops.size() - 1; place >= 0; place--) {
      WriteOp op = ops.get(place);
      Integer last = lastById.get(op.id());
      if (!isPlainEdit(op)) {
        lastById.remove(op.id()); // It may depend on those before it.
      } else if (last == null) {
        lastById.put(op.id(), place);
      } else if (bytes + op.bytes() > roomBytes
          && !sent.contains(op.chain())
          && surelyCameFirst(op, ops.get(last))) {
        surplus.put(place, last);
        continue;
      }
      sent.add(op.chain());
      bytes += op.bytes();
    }
    return surplus;
  }

  private static boolean isPlainEdit(WriteOp op) {
    WriteOp.Arrival request = op.arrival();
    return op.kind() == WriteOp.Kind.INDEX && op.isPlain() && request != null && request.yields();
  }

  private static boolean surelyCameFirst(WriteOp op, WriteOp other) {
    WriteOp.Arrival own = requireNonNull(op.arrival());
    return requireNonNull(other.arrival()).earliestNanos() - own.latestNanos() >= 0;
  }

  /** What becomes of one, given what became of its replacement. */
  static WriteResult resultAfter(WriteResult replacement, int group) {
    return switch (replacement) {
      case WriteResult.Written it ->
          new WriteResult.Written(
              WriteResult.Effect.NOOP, it.version(), Versions.NO_SEQ_NO, it.term(), it.copies());
      case WriteResult.Failed failed when failed.isUnknown() ->
          WriteErrors.refused(group, Obstacle.NOT_LEADER);
      default -> replacement;
    };
  }
}
