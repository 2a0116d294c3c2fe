package io.evenkeel.coordinator;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import io.microraft.MembershipChangeMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One coordinator's question to another: what does your disk hold, and do you lead? */
record Survey() implements NodeRequest<Survey.Report> {
  static final int HISTORY_LEVEL = 18;

  /**
   * The answer.
   *
   * @param holding null if the disk is empty
   * @param lead set only if a quorum confirmed the lead after the question came
   */
  record Report(@Nullable Holding holding, @Nullable Lead lead) {}

  /** A store's owner, its term, the end of its log, and the newest roster and map in it. */
  record Holding(RaftMember member, int term, Position last, Roster roster, Origin origin) {
    /**
     * Whether the other's log must not replace this one. One that has no layout yet may be an old
     * disk of this cluster, but is then behind.
     */
    boolean refuses(Holding other) {
      return differsFrom(other) && (other.origin.laidOut || !other.last.isBelow(last));
    }

    boolean differsFrom(Holding other) {
      return origin.laidOut && origin.founding != other.origin.founding;
    }
  }

  /** A founding is committed before the layout is logged, so a log with a layout is sure of it. */
  record Origin(long founding, boolean laidOut) {}

  /**
   * A working leader's committed roster, and the one that its log starts from.
   *
   * @param history that of its map, or null from an earlier level
   */
  record Lead(
      int leader,
      Roster roster,
      Roster founders,
      @Since(HISTORY_LEVEL) @Nullable List<CatalogHistory.Point> history) {}

  /** Asks the leader for one change of the roster, if that of the log index is still in force. */
  record Admit(RaftMember member, MembershipChangeMode mode, long rosterIndex)
      implements NodeRequest<Admit.Reply> {
    record Reply(boolean done) {}
  }
}
