package io.evenkeel.fanout;

import io.evenkeel.runtime.Request;
import java.util.List;

/** The messages of a fan-out. */
final class Protocol {
  private Protocol() {}

  /** Asks for one owner's shares of some groups: from the owner itself, or as a cover. */
  record AskShares(Frame frame, int owner, List<Integer> groups) implements Request<Reply> {}

  /** Asks a relay for every share of the owners from {@code first} to {@code last}. */
  record AskRange(Frame frame, int first, int last) implements Request<Reply> {}

  /**
   * One answer per plan, or none if everything was refused.
   *
   * @param refused the units that the answers leave out
   * @param newestMap the answering server's map version, from which the asker may catch up
   * @param outdated whether it refused because the frame's map version is gone there for good
   */
  record Reply(List<Answer> answers, List<Integer> refused, long newestMap, boolean outdated) {
    /** The most owners that one answer leaves out. Only a relay's leave out any. */
    int mostMissing() {
      int most = 0;
      for (Answer answer : answers) {
        most = Math.max(most, answer.missing().size());
      }
      return most;
    }
  }

  /** Answered at once, ahead of any search, to tell a busy server from a frozen one. */
  record Probe() implements Request<Probe> {}
}
