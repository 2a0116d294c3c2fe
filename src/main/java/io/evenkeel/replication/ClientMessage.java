package io.evenkeel.replication;

import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Request;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import java.util.List;

/** What routers and servers send each other about listings. */
sealed interface ClientMessage extends Message {
  /** The writes of one request to one group. They are logged together or not at all. */
  record Part(RequestId request, int group, long indexId, List<WriteOp> ops) {}

  /**
   * One attempt at some parts. With none, it only asks for the server's clock and map version.
   *
   * @param boot the run of the server that may admit them
   * @param expiresNanos the reading of that run's clock after which it may not
   * @param mapVersion a map that has the parts' indexes and mappings
   */
  record WriteAttempt(
      RequestId attempt, long boot, long expiresNanos, long mapVersion, List<Part> parts)
      implements ClientMessage {
    @Override
    public boolean bulky() {
      return !parts.isEmpty();
    }
  }

  /** The verdicts on some parts of an attempt, with the server's clock and map version. */
  record WriteReply(
      RequestId attempt, Replica from, long nowNanos, long mapVersion, List<Verdict> verdicts)
      implements ClientMessage {}

  /** What a server made of one part. */
  sealed interface Verdict {
    /** Acknowledged. */
    record Done(Receipt receipt, int copies) implements Verdict {}

    /** Logged, and waiting for a member. There is no need to send it again yet. */
    record Waiting(RequestId request) implements Verdict {}

    /** This attempt was not admitted and never will be. It says nothing of other attempts. */
    record Declined(RequestId request, Obstacle obstacle) implements Verdict {}
  }

  /** Why a part was declined. */
  enum Obstacle {
    EXPIRED,
    NOT_LEADER,
    TOO_FEW_REPLICAS,
    OVERLOADED,
    NO_INDEX
  }

  /** Asks for listings by id. */
  record ReadIds(long number, long indexId, List<String> ids) implements ClientMessage {}

  /** One result for each id asked for. */
  record ReadReply(long number, long mapVersion, List<ReadResult> results)
      implements ClientMessage {}

  /** Asks for a page of one group, from a hash on. The page's next hash is null at its end. */
  record ScanGroup(int group, long indexId, long fromHash, int limit)
      implements ClientMessage, Request<ScanPage> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** Asks for a reply once all that the server has applied is searchable there. */
  record AwaitSearchable(boolean hurry) implements ClientMessage, Request<Searchable> {}

  /** The reply to {@link AwaitSearchable}. */
  record Searchable() {}
}
