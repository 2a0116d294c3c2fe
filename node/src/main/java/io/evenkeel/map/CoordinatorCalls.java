package io.evenkeel.map;

import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that other nodes make of a coordinator. */
public final class CoordinatorCalls {
  private CoordinatorCalls() {}

  /**
   * Commands for the leader. Without a ticket they are taken however late they come.
   *
   * @param canWait whether the sender allows for a whole {@link Publications#gap}
   * @param history the end of that of the sender's map, which the leader's must include
   */
  public record Submit(
      List<Command> commands,
      @Nullable Ticket ticket,
      boolean canWait,
      CatalogHistory.@Since(CatalogHistory.LEVEL) @Nullable Point history)
      implements Bypass.Passable<Reply> {}

  /** Asks the leader for a {@link Ticket}. */
  public record AskTicket() implements Bypass.Passable<Reply> {}

  /** A reading of the clock of one run of a coordinator, which honours it for a short time. */
  public record Ticket(long run, long issuedNanos) implements Reply {
    public static final Duration LIFE = Duration.ofSeconds(1);

    /** Whether the coordinator that would issue that one now may still honour this one. */
    public boolean isGoodAt(Ticket now) {
      return run == now.run && now.issuedNanos - issuedNanos <= LIFE.toNanos();
    }
  }

  /** A coordinator's answer to {@link Submit} or {@link AskTicket}. */
  public sealed interface Reply {}

  /** One outcome for each command. */
  public record Done(List<Outcome> outcomes) implements Reply {}

  /** Ask another coordinator: the one of that number, unless it is -1. */
  public record NotLeader(int leader) implements Reply {}

  /** The operator's word that a coordinator's disk will not come back. */
  public record Excuse(int coordinator) implements NodeRequest<Standing> {}

  /** Asks a coordinator whether it has a store. */
  @Since(16)
  public record AskStore() implements Bypass.Passable<Boolean> {}

  /** Asks a coordinator how it is. */
  public record Inquire() implements NodeRequest<Standing> {}

  /**
   * A coordinator's own account.
   *
   * @param working whether it votes, is in touch with a leader, and has a map if it leads
   * @param detail its role, or what it is waiting for
   * @param awaited the servers without whose word a leader changes no index and adds no server
   * @param rolledBack the logs that a leader has {@linkplain Commits#refused refused}
   * @param forked the servers that a leader has found to have a fork of the map
   * @param voters the numbers of the coordinators that vote, or none unless it is working
   */
  public record Standing(
      String name,
      boolean working,
      String detail,
      List<String> awaited,
      List<LogPosition> rolledBack,
      @Since(CatalogHistory.LEVEL) List<ServerInfo> forked,
      @Since(17) List<Integer> voters) {

    public static final String LEADS = "leads";

    public Standing {
      forked = Objects.requireNonNullElse(forked, List.of());
      voters = Objects.requireNonNullElse(voters, List.of());
    }

    public boolean leads() {
      return working && detail.equals(LEADS);
    }

    static Standing silent(String name) {
      return new Standing(
          name, false, "does not answer", List.of(), List.of(), List.of(), List.of());
    }
  }
}
