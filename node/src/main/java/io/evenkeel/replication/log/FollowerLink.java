package io.evenkeel.replication.log;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.CopyTaken;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.Mismatch;
import io.evenkeel.replication.PeerMessage.Pledge;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.TimedEdits.Announcement;
import io.evenkeel.replication.TimedEdits.Echo;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.catchup.CopyBudget;
import io.evenkeel.replication.catchup.CopySender;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Notices;
import io.evenkeel.replication.member.StallWatch;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LiveEntry;
import io.evenkeel.store.LogPoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's view of one follower, and the sending of the log or of a copy to it. */
final class FollowerLink {
  private static final long BATCH_BYTES = 512 << 10;
  private static final long PROBE = 150 * Timing.MILLI;

  private enum Purpose {
    ENTRIES,
    NOTICE,
    /** It may have no news, and so get no answer. */
    RENEWAL,
    PROBE
  }

  final Replica replica;
  private final Leader leader;
  private final Member member;
  private final Host host;
  private final CopyBudget copies;
  private final StallWatch watch;

  private final long madeNanos;
  private long sent;
  private long sentCommitted;
  private long round;
  private long rollCall;
  private long sentCall;

  /** The last query of a delete that went with that call, and the last that the follower has. */
  private long sentQuery;

  private long knownQuery;
  private long activeNanos;
  private boolean triedStart;
  private boolean stalled;
  private boolean wantsSearchable;
  private @Nullable CopySender copy;

  /** The last roll call that the follower has answered. */
  long answeredCall;

  // What the follower has reported in this epoch.
  long durable;
  long applied;
  long released;
  long searchable;
  boolean fenced;
  boolean pledged;
  private @Nullable Echo echo;
  private long echoedNanos;

  /** The last step that it has been sent, and when it is next to be sent an announcement. */
  long toldStep;

  long renewNanos;

  FollowerLink(Leader leader, Replica replica, CopyBudget copies) {
    this.copies = copies;
    this.leader = leader;
    member = leader.member;
    this.replica = replica;
    host = member.host;
    madeNanos = host.now();
    watch = new StallWatch(host.loop, Timing.STALL);
    sent = member.log().last().position();
    beginEpoch();
  }

  void beginEpoch() {
    host.loop.requireInLoop();
    sentQuery = 0;
    knownQuery = 0;
    durable = -1;
    applied = -1;
    released = -1;
    searchable = IndexProgress.NOT_READY;
    fenced = true;
    pledged = false;
    echo = null;
    toldStep = 0;
    renewNanos = host.now();
    activeNanos = host.now() - PROBE;
  }

  /**
   * Whether commits need this follower. One that is still catching up is sent a batch at a time.
   */
  private boolean needed() {
    Pledge pledge = member.pledge();
    return member.group().inSync().contains(replica)
        || (pledge != null && pledge.joiner().equals(replica));
  }

  boolean stalled() {
    return stalled;
  }

  boolean isStalling() {
    return watch.isStalling();
  }

  /** Whether it is being copied to, or sent entries that are already applied here. */
  boolean catchingUp() {
    return copy != null || (sent < member.log().applied() && !stalled);
  }

  /** Asks the follower to keep the leader told of what it can search, or to stop. */
  void askSearchable(boolean wanted) {
    host.loop.requireInLoop();
    boolean newlyWanted = wanted && !wantsSearchable;
    wantsSearchable = wanted;
    if (newlyWanted) {
      probe();
    }
  }

  /** Has the follower answer that roll call, from the next flush on. */
  void call(long number) {
    host.loop.requireInLoop();
    rollCall = number;
  }

  /** Sends what the follower has not been sent. */
  void flush() {
    host.loop.requireInLoop();
    if (copy != null) {
      return;
    }
    GroupLog log = member.log();
    boolean needed = needed();
    while (sent < log.last().position() && (needed || digested()) && sent >= log.start()) {
      send(Purpose.ENTRIES);
    }
    if ((sentCommitted < log.committed() || sentCall < rollCall) && durable >= 0) {
      inform();
    }
  }

  /** Catching up goes at the pace of the follower's index, which its other groups depend on. */
  private boolean digested() {
    return durable >= sent && released >= Math.min(sent, sentCommitted);
  }

  /** Tells the follower what is committed and cleared. It answers only if it has news. */
  void inform() {
    host.loop.requireInLoop();
    if (copy == null) {
      send(Purpose.NOTICE);
    }
  }

  /** The same, but it puts off no probe for an answer that was lost. */
  void renew() {
    host.loop.requireInLoop();
    if (copy == null) {
      send(Purpose.RENEWAL);
    }
  }

  void probe() {
    host.loop.requireInLoop();
    if (copy == null) {
      send(Purpose.PROBE);
    }
  }

  private void send(Purpose purpose) {
    GroupLog log = member.log();
    if (sent < log.start()) {
      startCopy();
      return;
    }
    LogPoint previous = log.pointAt(sent);
    var entries = new ArrayList<LiveEntry>();
    boolean withEntries = purpose == Purpose.ENTRIES;
    for (long bytes = 0; withEntries && bytes < BATCH_BYTES && sent < log.last().position(); ) {
      entries.add(log.entry(++sent));
      bytes += entries.getLast().bytes();
    }
    Announcement announcement = leader.announcer.announceTo(this);
    sentCommitted = log.committed();
    sentQuery = sentCall < rollCall ? member.deletes.lastNumber() : sentQuery;
    sentCall = rollCall;
    activeNanos = purpose == Purpose.RENEWAL ? activeNanos : host.now();
    host.send(
        replica.server(),
        new Append(
            member.id,
            member.group().epoch(),
            host.self,
            replica.bootId(),
            host.map.version(),
            round,
            previous,
            entries,
            sentCommitted,
            log.overwrites().cleared(),
            member.pledge(),
            wantsSearchable,
            rollCall,
            entries.isEmpty() && (withEntries || purpose == Purpose.PROBE),
            answeredCall < rollCall || durable < 0
                ? member.deletes.ages(host.now(), knownQuery)
                : List.of(),
            entries.isEmpty() ? null : leader.tracesFor(replica, previous.position(), sent),
            leader.releasedWithout(replica),
            announcement,
            leader.searchableWithout(replica)));
  }

  void receive(GroupMessage message) {
    host.loop.requireInLoop();
    if (message instanceof CopyTaken taken) {
      taken(taken);
    } else if (message.epoch() == member.group().epoch() && copy == null) {
      if (message instanceof Progress progress) {
        progressed(progress);
      } else if (message instanceof Mismatch mismatch) {
        goBack(mismatch);
      } else {
        probe();
      }
    }
  }

  private void progressed(Progress progress) {
    durable = Math.max(durable, progress.durable());
    applied = Math.max(applied, progress.applied());
    released = Math.max(released, progress.released());
    searchable = progress.searchable();
    answeredCall = Math.max(answeredCall, progress.rollCall());
    knownQuery = answeredCall >= sentCall ? sentQuery : knownQuery;
    fenced &= progress.fenced();
    pledged |= progress.pledged();
    sent = Math.max(sent, durable);
    Echo newer = progress.echo();
    if (newer != null && (echo == null || newer.nanos() - echo.nanos() >= 0)) {
      echo = newer;
      echoedNanos = host.now();
      leader.announcer.hear(this, newer);
    }
  }

  /** A time on this server's clock after which the follower sent its last echo. */
  @Nullable Long heardNanos() {
    return echo == null ? null : echo.yourNanos();
  }

  /** How far its indexes had all got when it last reported, if edits are timed. */
  long indexed() {
    return echo == null ? IndexProgress.NOT_READY : echo.searchable();
  }

  /** Null unless it is being searched. */
  @Nullable Long wantedNoticeNanos() {
    Long wanted = echo == null ? null : echo.noticeNanos();
    return wanted == null ? null : Notices.faded(wanted, host.now() - echoedNanos);
  }

  /** Whether it has been sent a step, and not echoed it. */
  boolean lacksStep() {
    return toldStep > (echo == null ? 0 : echo.known());
  }

  private void goBack(Mismatch mismatch) {
    if (mismatch.round() != round) {
      return;
    }
    round++;
    GroupLog log = member.log();
    long after = mismatch.retryAfter();
    if (member.group().inSync().contains(replica)) {
      // It holds every committed entry, whatever it has applied, and must never be wiped.
      sent = Math.clamp(after, log.committed(), log.last().position());
    } else if (after != Mismatch.NOWHERE && after < log.start() && !triedStart) {
      // It may have applied less than the kept log goes back, and still hold the entries between.
      triedStart = true;
      sent = log.start();
    } else if (after < log.start() || after > log.last().position()) {
      startCopy();
      return;
    } else {
      sent = after;
    }
    send(Purpose.ENTRIES);
  }

  private void startCopy() {
    if (!needed()) {
      beginEpoch();
      copy = new CopySender(member, replica, copies);
    }
  }

  private void taken(CopyTaken taken) {
    if (copy != null && copy.receive(taken)) {
      sent = copy.position();
      endCopy();
      probe();
    }
  }

  private void endCopy() {
    if (copy != null) {
      copy.close();
      copy = null;
      round++;
    }
  }

  void tick() {
    host.loop.requireInLoop();
    if (copy != null) {
      if (!copy.tick()) {
        endCopy();
        sent = member.log().last().position();
      }
      return;
    }
    GroupLog log = member.log();
    boolean unsynced = durable < log.last().position();
    boolean unreleased = released < log.committed();
    // One that waits for its index may apply no more. It watches that index itself.
    boolean unapplied = applied < log.committed() && released >= applied;
    long patience = host.neighbours.patienceNanos(replica);
    stalled = watch.stalled(unsynced || unapplied, durable + applied, patience) && !connecting();
    boolean unpledged = member.pledge() != null && !pledged;
    if ((unsynced
            || unreleased
            || lacksStep()
            || fenced
            || unpledged
            || answeredCall < rollCall
            || wantsSearchable)
        && host.now() - activeNanos >= PROBE) {
      probe();
    }
  }

  /** Entries have a connection of their own, which is slow to open when a whole cluster starts. */
  private boolean connecting() {
    return durable < 0
        && member.group().epoch() == 1
        && host.now() - madeNanos < Timing.FIRST_CONTACT;
  }

  void close() {
    host.loop.requireInLoop();
    endCopy();
  }
}
