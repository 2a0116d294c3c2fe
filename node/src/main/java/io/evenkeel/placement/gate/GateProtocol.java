package io.evenkeel.placement.gate;

import io.evenkeel.placement.bank.Allowance;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What leaders and desks say to each other. */
public final class GateProtocol {
  private GateProtocol() {}

  /**
   * How a server knows a claim's change when it sees it in the log.
   *
   * @param seqNo that of the version that is replaced or moved, or -1 for a new id
   */
  public record Subject(long indexId, long idHash, long seqNo, boolean move) {}

  /** What a claim is for. */
  public enum Purpose {
    /** A new listing that has other members to try. It is not given the last of a word's room. */
    CHOICE,
    /** Its claim has all the listing's words. */
    DELETE,
    OTHER
  }

  /** One claim, under a number that no other has. */
  public record Item(long ticket, Subject subject, Claim claim, Purpose purpose) {}

  /** Asks for room. Earlier items have the first call on it. */
  public record Ask(Address leader, List<Item> items) implements NodeRequest<Answer> {
    @Override
    public long queuedBytes() {
      return NodeRequest.super.queuedBytes()
          + items.stream()
              .map(Item::claim)
              .mapToLong(claim -> (long) Long.BYTES * (claim.gained().length + claim.lost().length))
              .sum();
    }

    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * Why a claim was refused.
   *
   * @param needs {@linkplain io.evenkeel.placement.bank.Needs those} that cannot be met
   * @param room if all can, the few such claims that would fit
   */
  public record Obstacle(long ticket, List<Long> needs, int room) {}

  /** The tickets that were granted, and what was in the way of the others. */
  public record Answer(List<Long> granted, List<Obstacle> obstacles) {}

  /**
   * Ends the leader's last loan, under which no write is left to be counted, and asks for another.
   */
  public record Borrow(long run, long number) implements Message {}

  /** The answer, with no allowance if the server has none to spare. */
  public record Lent(int server, long run, long number, @Nullable Allowance allowance)
      implements Message {
    @Override
    public boolean bulky() {
      return allowance != null;
    }
  }

  /**
   * Tells a borrower that an entry of a group's log has been counted.
   *
   * @param recalled whether it must stop using the loan, and end it as soon as it can
   */
  public record Counted(
      int server, long run, long number, int group, long position, boolean recalled)
      implements Message {
    static final int NO_GROUP = -1;

    /** So that it can share a packet with the follower's next report. */
    @Override
    public boolean bulky() {
      return !recalled;
    }
  }

  /** Gives back claims, unless their changes have landed. It follows the ask on its connection. */
  public record Cancel(List<Long> tickets) implements Message {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * Tells a leader that needs which it was refused can be met. It follows the refusal on its
   * connection.
   */
  public record Room(int server, List<Long> needs) implements Message {
    @Override
    public boolean bulky() {
      return true;
    }
  }
}
