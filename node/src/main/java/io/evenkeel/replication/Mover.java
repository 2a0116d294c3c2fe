package io.evenkeel.replication;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moves listings between the members of the groups that this server leads. Thread-safe. */
public interface Mover {
  /** About how many moves one core of each member can make in a second, with their folds. */
  int MOVES_PER_CORE = 2_500;

  /**
   * The servers that may be given listings now, in rising order: the members that are in sync or
   * being readmitted, and that every searchable map version lists as owners. Empty unless this
   * server leads the group.
   */
  int[] candidates(int group);

  /**
   * The newest generation whose listings may move again. A listing whose owner has a later
   * generation moved in the last few seconds, and stays where it is for now.
   */
  long settledGeneration(int group);

  /**
   * The least {@link io.evenkeel.runtime.Headroom} among the in-sync members. Each pays for a move.
   */
  float headroom(int group);

  /** How many listings the group has moved since it was created; 0 if it is not held here. */
  long moved(int group);

  /**
   * Logs one batch of moves, and completes with the number moved once searches see them. It skips a
   * move whose listing is gone or edited, has not settled or is already there, or whose target is
   * no candidate. It completes with 0 at once if this server does not lead the group or a batch is
   * under way, and with 0 when leadership is lost, although the batch may still finish. It never
   * fails. Tombstones need no moves: they follow by themselves when their owner leaves.
   */
  CompletableFuture<Integer> move(int group, List<Move> moves);
}
