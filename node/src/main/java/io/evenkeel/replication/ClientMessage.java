package io.evenkeel.replication;

import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Replica;
import io.evenkeel.map.Seal;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What routers and servers send each other about listings. */
public sealed interface ClientMessage extends Message.OfListings {
  /** A reply with listings takes no more once it is this large. */
  long REPLY_BYTES = 1 << 20;

  /**
   * The writes of one request to one group. Its receipt may cover only the first of them.
   *
   * @param depth that of the range which its router took the group to have
   * @param numbers one for each write, which its router gives to no other
   * @param ops the writes. On the wire it may leave out the first, if the leader has kept them
   * @param settled in a part with no writes, the ids whose earlier writes it settles. Only a router
   *     of feature level 17 names any
   * @param settler the arrival of the request that settles them, if it has one
   * @param bulk whether the whole request has many writes
   * @param original the request whose receipt answers it: its own, unless it asks one half of a
   *     group what became of a part that was sent to the whole
   * @param stalledNanos a time after all its requests came. Only a leader whose newest feature
   *     level is 16 reads it, and without it would let them undo some later ones
   * @param deleting the query, if it settles all ids for a delete by query
   * @param seal if it has one, it settles nothing: see {@link DocumentClient#confirm}
   */
  record Part(
      RequestId request,
      int group,
      int depth,
      long indexId,
      long[] numbers,
      List<WriteOp> ops,
      List<String> settled,
      WriteOp.@Nullable Arrival settler,
      boolean bulk,
      Stage stage,
      RequestId original,
      @Since(16) @Nullable Long stalledNanos,
      @Since(16) @Nullable DeleteQuery deleting,
      @Since(Seal.LEVEL) @Nullable Seal seal) {
    /** A part that names no id settles every id of the group, in every index. */
    public boolean settlesAll() {
      return numbers.length == 0 && settled.isEmpty() && stage != Stage.WITHDRAWN;
    }

    /** Whether it logs nothing: it settles all ids, or some for a request that was refused. */
    public boolean isBarrier() {
      return ops.isEmpty() && (settled.isEmpty() || settler == null);
    }

    public Part at(Stage next) {
      return next == Stage.WITHDRAWN
          ? new Part(
              request,
              group,
              depth,
              indexId,
              new long[0],
              List.of(),
              List.of(),
              null,
              bulk,
              next,
              original,
              stalledNanos,
              deleting,
              null)
          : new Part(
              request,
              group,
              depth,
              indexId,
              numbers,
              ops,
              settled,
              settler,
              bulk,
              next,
              original,
              stalledNanos,
              deleting,
              seal);
    }

    /** The same part, with these as the last of its writes. */
    public Part carrying(List<WriteOp> last) {
      return new Part(
          request,
          group,
          depth,
          indexId,
          numbers,
          last,
          settled,
          settler,
          bulk,
          stage,
          original,
          stalledNanos,
          deleting,
          seal);
    }

    /** The part that asks one of the groups into which this one's has split what became of it. */
    public Part inquiry(RequestId own, int half, int halfsDepth) {
      return new Part(
          own,
          half,
          halfsDepth,
          indexId,
          numbers,
          ops,
          settled,
          settler,
          bulk,
          stage,
          original,
          stalledNanos,
          deleting,
          seal);
    }

    public boolean isInquiry() {
      return !original.equals(request);
    }
  }

  /** What a router still wants of a part. */
  enum Stage {
    /** The leader may decline it as {@link Obstacle#VAGUE}. */
    FRESH,
    /** It has been declined so several times, and is to be judged by the date that it has. */
    REDATED,
    /**
     * It is sent without its writes. The leader answers with the receipt of an earlier attempt, or
     * else logs one that defers them all, so that no attempt can apply them.
     */
    WITHDRAWN
  }

  /** Makes a reservation at its id's leader, or ends it. */
  record Booking(Reservation reservation, boolean ends) {}

  /**
   * One attempt at some parts. With none and no bookings, it only asks for the server's clock and
   * map version.
   *
   * @param boot the run of the server that may admit them
   * @param expiresNanos the reading of that run's clock after which it may not
   * @param sentNanos the reading of the router's clock from which that was worked out
   * @param mapVersion a map that has the parts' indexes and mappings
   * @param bookings they take effect before the parts, and get no answer
   */
  record WriteAttempt(
      RequestId attempt,
      long boot,
      long expiresNanos,
      long sentNanos,
      long mapVersion,
      List<Part> parts,
      @Since(Asked.LEVEL) List<Booking> bookings)
      implements ClientMessage {
    public WriteAttempt {
      bookings = Objects.requireNonNullElse(bookings, List.of());
    }

    /** What is needed to decline it. */
    public WriteAttempt withoutWrites() {
      return with(parts.stream().map(part -> part.carrying(List.of())).toList(), bookings);
    }

    /** What one part needs while it waits, so that it keeps no other in memory. */
    public WriteAttempt withoutParts() {
      return with(List.of(), List.of());
    }

    private WriteAttempt with(List<Part> others, List<Booking> booked) {
      return new WriteAttempt(attempt, boot, expiresNanos, sentNanos, mapVersion, others, booked);
    }

    /** A reading that the server's clock had reached when this was sent. */
    public long sentAfterNanos() {
      return expiresNanos - Timing.ADMISSION + Clock.drift(Timing.ADMISSION);
    }

    @Override
    public boolean bulky() {
      return !parts.isEmpty() || !bookings.isEmpty();
    }
  }

  /** The verdicts on some parts of an attempt, with the server's clock and map version. */
  record WriteReply(
      RequestId attempt, Replica from, long nowNanos, long mapVersion, List<Verdict> verdicts)
      implements ClientMessage {}

  /** What a server made of one part. */
  sealed interface Verdict {
    /**
     * Acknowledged.
     *
     * @param start see {@link DocumentClient#settleAll}
     * @param commit an entry that every holder has synced, and that is no earlier than the part's
     */
    record Done(
        Receipt receipt,
        int copies,
        @Nullable Stamps start,
        @Since(16) @Nullable LogPosition commit)
        implements Verdict {}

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
    /** The group has a backlog, and waits for a member. Or the index has a {@link Seal}. */
    OVERLOADED,
    /** The leader is at work, and has all the writes that it can take for now. */
    BUSY,
    /** It has waited behind earlier parts, and keeps its place if it is sent again at once. */
    IN_LINE,
    /** Its first write could take a word past the promise, and moves have yet to make room. */
    UNEVEN,
    /** The same for a bulk, while other writes that waited at its leader have been getting room. */
    QUEUED,

    /**
     * Many parts wait for balance before it. The leader keeps its place, repeats this while the
     * line moves, and declines the attempt once more when it is to be sent again.
     */
    WAITLISTED,
    /** It leaves out a write that the leader has not kept. */
    INCOMPLETE,
    NO_INDEX,
    OLD_MAPPING,
    /** A member's disk has room for none of its writes. */
    DISK_FULL,
    /**
     * One of its ids may have been written after it was sent, or another part waits to write it.
     */
    OVERTAKEN,
    /**
     * The leader knows too little of when it was sent, as after a long silence or a stall. The
     * reply brings the router a new reading of the leader's clock.
     */
    VAGUE;

    /** Whether only checking the writes against a newer map can help. */
    public boolean isIndexChange() {
      return this == NO_INDEX || this == OLD_MAPPING;
    }
  }

  /**
   * Asks for listings by id.
   *
   * @param mostBytes what the router has made room for. The reply takes no more once it has that
   */
  record ReadIds(
      long number, long indexId, Excerpt excerpt, List<Wanted> ids, long mostBytes, boolean bulky)
      implements ClientMessage {}

  /**
   * One finding for each id asked for, or null for an id that the reply had no room for or holds.
   *
   * @param held the places of the ids whose last edit some index may lack. Their findings follow,
   *     at the same places, in a reply with the number {@link #sequel}
   */
  record ReadReply(
      long number,
      long mapVersion,
      List<@Nullable ReadResult> findings,
      List<Integer> held,
      boolean bulky)
      implements ClientMessage {
    /** It is negative, as no request's number is, and its own sequel is the request's. */
    public static long sequel(long number) {
      return ~number;
    }
  }

  /** Asks for a page of a range of unsigned hashes within one group. */
  record ScanGroup(int group, long indexId, long fromHash, long lastHash, int limit)
      implements ClientMessage, NodeRequest<ScanPage> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * Asks for a reply once all that the server has applied is searchable there.
   *
   * @param indexes the names of those that are waited for even if they are being rebuilt, or none
   *     for all
   */
  record AwaitSearchable(List<String> indexes) implements ClientMessage, NodeRequest<Searchable> {}

  /** The reply to {@link AwaitSearchable}, with the map that the server acts on. */
  record Searchable(long mapVersion) {}
}
