package io.evenkeel.map;

import io.evenkeel.runtime.Request;
import java.util.List;

/** The requests that other nodes make of a coordinator. */
public final class CoordinatorCalls {
  private CoordinatorCalls() {}

  /** Commands for the leader. */
  public record Submit(List<Command> commands) implements Request<Reply> {}

  /** A coordinator's answer to {@link Submit}. */
  public sealed interface Reply {}

  /** One outcome for each command. */
  public record Done(List<Outcome> outcomes) implements Reply {}

  /** Ask another coordinator: the one of that number, unless it is -1. */
  public record NotLeader(int leader) implements Reply {}

  /** The operator's word that a coordinator's disk will not come back. */
  public record Excuse(int coordinator) implements Request<Standing> {}

  /** Asks a coordinator how it is. */
  public record Inquire() implements Request<Standing> {}

  /**
   * A coordinator's own account.
   *
   * @param working whether it votes and is in touch with a leader
   * @param detail its role, or what it is waiting for
   */
  public record Standing(String name, boolean working, String detail) {

    static Standing silent(String name) {
      return new Standing(name, false, "does not answer");
    }
  }
}
