package io.evenkeel.replication.client;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A part that a router has yet to answer, and what it knows of its attempts. */
final class PendingPart {
  /** Over a slow link every date is vague, so there is no use in trying for ever. */
  private static final int MOST_REDATINGS = 3;

  /** A burst is over by then. A small request is refused if its leader stays busy for longer. */
  static final long BURST = Timing.SECOND;

  /**
   * What a part has from the earlier ones of its request.
   *
   * @param first whether there were none to its group
   * @param sent how many of its first writes their leader has been sent
   * @param roomByNanos until when it may wait for room
   * @param calledNanos when the router was given its writes
   */
  record History(boolean first, int sent, long roomByNanos, long calledNanos) {}

  final Part part;
  final long bytes;
  final long calledNanos;
  final long createdNanos;
  final Permit permit;
  final CompletableFuture<List<WriteResult>> results = new CompletableFuture<>();

  /** Those of its acknowledgement, once it has its results. */
  @Nullable Stamps stamps;

  /** How much of its group's window it takes up. */
  long windowBytes;

  /** Whether it was last declined for a seal on its index. */
  boolean sealed;

  /** The attempts that were not declined, and so may have been admitted. */
  private final Set<Long> open = new HashSet<>();

  private final long deadlineNanos;
  private long roomByNanos;

  /** How many of the first writes the leader should have kept. */
  private int kept;

  private final Map<Obstacle, Integer> declines = new TreeMap<>();
  private long firstSentNanos;
  private long lastExpiryNanos;
  private long startedNanos;
  private long heardNanos;
  private long busyNanos;
  private long dueNanos;
  private long pauseNanos = 5 * Timing.MILLI;
  private long lastAttempt = -1;
  private long sentEpoch;
  private int redatings;
  private long longestLeaderlessNanos = Timing.REFUSAL;

  /** When it is given up if its leader is still busy. */
  private OptionalLong shedAtNanos = OptionalLong.empty();

  private Obstacle obstacle = Obstacle.NOT_LEADER;

  /**
   * Why no further attempt is to bring the writes. If one is in doubt, the part is withdrawn, so
   * that its client learns whether that was applied.
   */
  private @Nullable Obstacle refusal;

  PendingPart(Part part, long bytes, Permit permit, History history, long nowNanos) {
    kept = history.sent;
    deadlineNanos = history.roomByNanos;
    this.permit = permit;
    this.part = part;
    this.bytes = bytes;
    calledNanos = history.calledNanos;
    createdNanos = nowNanos;
  }

  /** Says where its time has gone. */
  String account(long nowNanos) {
    long firstSent = lastAttempt < 0 ? nowNanos : firstSentNanos;
    long lastSent = lastAttempt < 0 ? nowNanos : lastExpiryNanos - Timing.ADMISSION;
    return "%d ms behind earlier writes, %d unsent, %d in earlier attempts %s, %d in the last"
        .formatted(
            (createdNanos - calledNanos) / Timing.MILLI,
            (firstSent - createdNanos) / Timing.MILLI,
            (lastSent - firstSent) / Timing.MILLI,
            declines,
            (nowNanos - lastSent) / Timing.MILLI);
  }

  /** Whether some attempt may have been admitted. */
  boolean isInDoubt() {
    return !open.isEmpty();
  }

  /** An inquiry about this part, under way. It ends as unknown, and by when, this would have. */
  PendingPart continuedBy(Part inquiry, long nowNanos) {
    var next =
        new PendingPart(
            inquiry, 0, permit, new History(false, 0, deadlineNanos, calledNanos), nowNanos);
    next.start(nowNanos);
    next.open.addAll(open);
    next.lastExpiryNanos = lastExpiryNanos;
    next.startedNanos = startedNanos;
    next.heardNanos = heardNanos;
    return next;
  }

  void start(long nowNanos) {
    startedNanos = nowNanos;
    progressed(nowNanos);
    heardNanos = nowNanos;
    busyNanos = nowNanos;
    dueNanos = nowNanos;
  }

  /** What to send now, if it was declined, or got no answer, or its group has changed since. */
  @Nullable Part due(long nowNanos, long epoch) {
    noteRefusal(nowNanos);
    if ((nowNanos - dueNanos < 0 && epoch == sentEpoch) || overdue(nowNanos)) {
      return null;
    }
    if (part.isInquiry() || refusal != null) {
      return permit.state() != Permit.State.ENDED || othersWait() ? part.at(Stage.WITHDRAWN) : null;
    }
    return switch (permit.state()) {
      case HOLDS ->
          part.at(redatings < MOST_REDATINGS ? Stage.FRESH : Stage.REDATED)
              .carrying(
                  part.ops()
                      .subList(
                          lastAttempt < 0 || epoch == sentEpoch ? kept : 0, part.ops().size()));
      case SUSPENDED -> null;
      case ENDED -> othersWait() && !open.isEmpty() ? part.at(Stage.WITHDRAWN) : null;
    };
  }

  private boolean othersWait() {
    return permit instanceof SharedPermit shared && shared.anyWaits();
  }

  void sent(long attempt, long epoch, long nowNanos) {
    open.add(attempt);
    firstSentNanos = lastAttempt < 0 ? nowNanos : firstSentNanos;
    lastAttempt = attempt;
    kept = part.ops().size();
    sentEpoch = epoch;
    lastExpiryNanos = nowNanos + Timing.ADMISSION;
    dueNanos = nowNanos + Timing.RESEND * Math.min(open.size(), 4);
  }

  private void progressed(long nowNanos) {
    roomByNanos = nowNanos + Math.min(Timing.BALANCE_WAIT, deadlineNanos - nowNanos);
  }

  void reassured(long nowNanos) {
    heardNanos = nowNanos;
    dueNanos = nowNanos + Timing.RESEND;
  }

  /** How long no leader has said that it holds the part. */
  long unheardFor(long nowNanos) {
    return nowNanos - heardNanos;
  }

  /** The same, but for the time spent waiting for a busy leader, which is no part of a failover. */
  long leaderlessFor(long nowNanos) {
    boolean awaitsCall =
        obstacle == Obstacle.WAITLISTED && open.isEmpty() && nowNanos - dueNanos < 0;
    return awaitsCall ? 0 : Math.min(unheardFor(nowNanos), nowNanos - busyNanos);
  }

  /** Notes that its group can replace a silent leader, once its patience with that one ends. */
  void expectFailover() {
    longestLeaderlessNanos = Timing.FAILOVER;
  }

  /** Returns the pause before the next attempt. */
  long declined(long attempt, Obstacle why, long nowNanos) {
    declines.merge(why, 1, Integer::sum);
    boolean repeated = !open.remove(attempt);
    if (why == Obstacle.QUEUED || (why == Obstacle.WAITLISTED && repeated)) {
      progressed(nowNanos);
      heardNanos = nowNanos;
    }
    if ((why == Obstacle.WAITLISTED || why == Obstacle.QUEUED) && open.isEmpty()) {
      startedNanos = nowNanos; // No receipt exists that a later attempt could outlive.
    }
    if (attempt == lastAttempt) {
      obstacle = why == Obstacle.QUEUED ? Obstacle.UNEVEN : why;
      kept = why == Obstacle.INCOMPLETE ? 0 : kept;
      if (why != Obstacle.BUSY && why != Obstacle.INCOMPLETE) {
        shedAtNanos = OptionalLong.empty();
      }
      redatings += why == Obstacle.VAGUE ? 1 : 0;
      busyNanos = isBusy() ? nowNanos : busyNanos;
      pauseNanos =
          switch (why) {
            case UNEVEN, QUEUED, IN_LINE -> Timing.MILLI; // It has had its pause at the leader.
            case WAITLISTED -> Timing.WAITLIST_NEWS + Timing.RESEND;
            // Others may wait behind it, so the pause only keeps a large part from flooding.
            case OVERTAKEN, VAGUE -> Timing.MILLI * (1 + Math.min(bytes >> 14, 50));
            default -> Math.min(2 * pauseNanos, 250 * Timing.MILLI);
          };
      dueNanos = nowNanos + pauseNanos;
    }
    return pauseNanos;
  }

  /**
   * Notes that its leader is busy. A bulk may wait until its deadline.
   *
   * @param overloaded whether others have just waited in vain, so that this one need not
   */
  void crowdedOut(boolean overloaded, long nowNanos) {
    if (shedAtNanos.isEmpty()) {
      long patience = part.bulk() ? Math.max(BURST, roomByNanos - nowNanos) : BURST;
      shedAtNanos = OptionalLong.of(nowNanos + (overloaded ? 0 : patience));
    }
  }

  /** Whether its leader was still busy when its patience had run out. */
  boolean isShed() {
    return obstacle == Obstacle.BUSY
        && open.isEmpty()
        && shedAtNanos.isPresent()
        && busyNanos - shedAtNanos.getAsLong() >= 0;
  }

  private boolean waitsForBalance() {
    return obstacle == Obstacle.UNEVEN || obstacle == Obstacle.WAITLISTED;
  }

  private boolean isBusy() {
    return obstacle == Obstacle.BUSY
        || obstacle == Obstacle.OVERLOADED
        || obstacle == Obstacle.IN_LINE
        || waitsForBalance()
        || obstacle == Obstacle.INCOMPLETE
        || obstacle == Obstacle.OVERTAKEN
        || obstacle == Obstacle.VAGUE
        || obstacle == Obstacle.EXPIRED;
  }

  private void noteRefusal(long nowNanos) {
    boolean noRoom = waitsForBalance() && !open.contains(lastAttempt) && nowNanos - roomByNanos > 0;
    if (refusal == null && (obstacle.isIndexChange() || obstacle == Obstacle.DISK_FULL || noRoom)) {
      refusal = obstacle;
      dueNanos = nowNanos;
    }
  }

  private boolean overdue(long nowNanos) {
    boolean declinedLast = !open.contains(lastAttempt);
    boolean hopeless = open.isEmpty() || (declinedLast && obstacle == Obstacle.TOO_FEW_REPLICAS);

    return (refusal != null && open.isEmpty())
        || isShed()
        || (hopeless && !isBusy() && leaderlessFor(nowNanos) > longestLeaderlessNanos)
        || unheardFor(nowNanos) > Timing.WRITE_DEADLINE
        || nowNanos - startedNanos > Timing.LONGEST_WRITE;
  }

  /** The failure to report, once no attempt is worth making and none can still be admitted. */
  WriteResult.@Nullable Failed failure(long nowNanos) {
    noteRefusal(nowNanos);
    boolean unwanted = permit.state() == Permit.State.ENDED;
    boolean awaited = !unwanted || (othersWait() && !open.isEmpty());
    if (awaited && !overdue(nowNanos)) {
      return null;
    }
    if (open.isEmpty()) {
      return unwanted ? WriteErrors.unwanted() : refused();
    }
    return nowNanos - lastExpiryNanos >= 0 ? WriteErrors.unknown(part.group()) : null;
  }

  private WriteResult.Failed refused() {
    return sealed
        ? WriteErrors.SEALED
        : WriteErrors.refused(part.group(), refusal == null ? obstacle : refusal);
  }

  /** A part with no writes has a result only if it fails. */
  void fail(WriteResult.Failed failure) {
    results.complete(Collections.nCopies(Math.max(1, part.ops().size()), failure));
  }

  void acknowledge(Verdict.Done done) {
    if (refusal != null && done.receipt().items().equals(List.of(Receipt.Item.DEFERRED))) {
      fail(refused());
      return;
    }
    if (part.seal() != null && done.receipt().items().contains(Receipt.Item.LATE)) {
      fail(WriteErrors.LATE);
      return;
    }
    var all = new ArrayList<WriteResult>(part.ops().size());
    for (Receipt.Item item : done.receipt().items()) {
      all.add(Versions.result(part.ops().get(all.size()), item, done.copies()));
    }
    stamps = done.start();
    results.complete(all);
  }
}
