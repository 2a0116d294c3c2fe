package io.evenkeel.coordinator;

import io.evenkeel.runtime.Request;
import io.microraft.MembershipChangeMode;
import org.jspecify.annotations.Nullable;

/** One coordinator's question to another: what does your disk hold, and do you lead? */
record Survey() implements Request<Survey.Report> {
  /**
   * The answer.
   *
   * @param holding null if the disk is empty
   * @param lead set only if a quorum confirmed the lead after the question came
   */
  record Report(@Nullable Holding holding, @Nullable Lead lead) {}

  /** A store's owner, its term, the end of its log and the newest roster in it. */
  record Holding(Member member, int term, Position last, Roster roster) {}

  /** A working leader's committed roster, and the one that its log starts from. */
  record Lead(int leader, Roster roster, Roster founders) {}

  /** Asks the leader for one change of the roster, if that of the log index is still in force. */
  record Admit(Member member, MembershipChangeMode mode, long rosterIndex)
      implements Request<Admit.Reply> {
    record Reply(boolean done) {}
  }
}
