package io.evenkeel.replication;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.TimedEdits.Announcement;
import io.evenkeel.replication.TimedEdits.Echo;
import io.evenkeel.replication.TimedEdits.Owed;
import io.evenkeel.replication.Trace.Sent;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.Disk;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupRepair;
import io.evenkeel.store.GroupSlice;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LiveEntry;
import io.evenkeel.store.LogPoint;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the members of a group send each other. Any of it may be lost, repeated or overtaken. */
public sealed interface PeerMessage extends Message {
  /**
   * Asks a neighbour for a lease, and grants it the one that it last asked for.
   *
   * @param mapVersion the sender acts on this map. A grant counts only once its holder does too
   * @param granted the echo of the receiver's last request, if there was one
   * @param wantsAnswer the sender has no lease, and would like one at once
   * @param headroom the part of their full pace at which the sender can take moves and copies
   * @param stuck the sender is ailing in such a way that no write gets past it
   * @param exitSecret that of the sender's {@link ExitWatch}, if it has one
   * @param late the sender's neighbours that have lately missed heartbeats
   * @param idlePercent how idle the sender's machine has lately been, if that is known
   * @param memory the room for the sender's search indexes
   */
  record Heartbeat(
      Replica from,
      long toBoot,
      long mapVersion,
      LeaseRequest asked,
      @Nullable LeaseRequest granted,
      boolean wantsAnswer,
      Health health,
      float headroom,
      Level space,
      @Since(16) Boolean stuck,
      @Since(17) @Nullable Long exitSecret,
      @Since(17) List<Integer> late,
      @Since(17) @Nullable Integer idlePercent,
      @Since(IndexProgress.MEMORY_LEVEL) Level memory)
      implements PeerMessage, SignOfLife {
    public Heartbeat {
      memory = Objects.requireNonNullElse(memory, Level.AMPLE);
      stuck = Boolean.TRUE.equals(stuck);
      late = Objects.requireNonNullElse(late, List.of());
    }
  }

  /**
   * A request for a lease, which is granted by echoing it.
   *
   * @param nanos the asker's clock
   * @param pairNanos how long the lease is to last in an in-sync set of two
   */
  record LeaseRequest(long nanos, long pairNanos) {}

  /**
   * Asks one run of a server how much of a group's log it knows to be committed. Only a copy of the
   * same depth knows of the same listings.
   *
   * @param owed the committed edits that it is to show from now on, if any
   */
  record AskCommit(int group, int depth, long toBoot, @Since(TimedEdits.LEVEL) @Nullable Owed owed)
      implements PeerMessage, NodeRequest<KnownCommit> {
    public AskCommit(int group, int depth, long toBoot) {
      this(group, depth, toBoot, null);
    }
  }

  /**
   * What a server knows that clients may have been shown.
   *
   * @param point the last committed, or null if the server cannot vouch for what it has known
   * @param promised the position up to which, as far as it knows, a read may have shown edits
   *     without waiting for every member
   */
  record KnownCommit(
      @Nullable LogPoint point, long promised, @Since(TimedEdits.LEVEL) @Nullable Owed owed) {
    public static final KnownCommit UNKNOWN = new KnownCommit(null, 0, null);
  }

  /**
   * Asks one run of a server to answer no more searches of a group from before a committed edit.
   *
   * @param wanted the position to owe, as far as its index has got
   * @param atLeast the position to owe even if it must refuse searches for that
   */
  record Owe(int group, int depth, long toBoot, long wanted, long atLeast)
      implements PeerMessage, NodeRequest<Owing> {}

  /** The position that a server's index will show in every search that it answers. */
  record Owing(long position) {}

  /**
   * Asks one run of an owner to treat a group's committed edits up to a position as a cover does.
   *
   * @param keepsUp whether the asker's index has every edit that it knows to be committed
   */
  @Since(GiveWay.LEVEL)
  record GiveWay(int group, long epoch, long toBoot, long position, boolean keepsUp)
      implements PeerMessage, NodeRequest<GaveWay> {
    public static final int LEVEL = 17;
  }

  /** For so long after the request was sent, the same goes for every edit that is committed. */
  @Since(GiveWay.LEVEL)
  record GaveWay(long aheadNanos) {}

  /** Asks one run of a server for the digest of a part of a group, as of a position in its log. */
  record ReadSlice(int group, long toBoot, long position, GroupSlice.Part part)
      implements PeerMessage, NodeRequest<GroupSlice.Digest> {
    /** So that it arrives before the entries after that position. */
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** Asks one run of a server whether it could now split its copy of a group at once. */
  record AskReadyToSplit(int group, long toBoot) implements PeerMessage, NodeRequest<Boolean> {}

  /** What a server says of itself. */
  enum Health {
    WELL,
    /** Its disk or index is stuck. */
    AILING,
    /** It has stopped answering for good, and gives up its leases. */
    STOPPED
  }

  /** A message about one group, from one run of a server. */
  sealed interface GroupMessage extends PeerMessage {
    int group();

    long epoch();

    Replica from();
  }

  /**
   * The leader's entries after a point, if any, and what is committed.
   *
   * @param round rises whenever the leader goes back, so that it can ignore old complaints
   * @param cleared no member answers a search from a version that was overwritten up to here
   * @param rollCall rises whenever the leader wants to know that the follower still follows it
   * @param wantsAnswer whether to report even what was reported before, which may have been lost
   * @param deletes sent until the follower has answered in this epoch, and the last roll call
   * @param covered all other members, who are two or more, have released this position
   * @param searchable one of them can search this position
   */
  record Append(
      int group,
      long epoch,
      Replica from,
      long toBoot,
      long mapVersion,
      long round,
      LogPoint previous,
      List<LiveEntry> entries,
      long committed,
      long cleared,
      @Nullable Pledge pledge,
      boolean wantsSearchable,
      long rollCall,
      boolean wantsAnswer,
      @Since(16) List<DeleteAge> deletes,
      @Since(Trace.LEVEL) @Nullable Sent traces,
      @Since(17) Long covered,
      @Since(TimedEdits.LEVEL) @Nullable Announcement announcement,
      @Since(TimedEdits.LEVEL) Long searchable)
      implements GroupMessage {
    public Append {
      deletes = Objects.requireNonNullElse(deletes, List.of());
      covered = Objects.requireNonNullElse(covered, 0L);
      searchable = Objects.requireNonNullElse(searchable, 0L);
    }

    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * How long ago a delete by query was asked for.
   *
   * @param router the run of the router that it came to, or 0
   * @param routerNanos when, on that one's clock
   * @param date when, on the group's. Unlike the age, it gains nothing from this message's delay
   * @param query null if it stands for all those in the index whose queries are not kept
   */
  record DeleteAge(
      long indexId,
      long nanos,
      @Since(17) Long router,
      @Since(17) Long routerNanos,
      @Since(Asked.LEVEL) @Nullable GroupTime date,
      @Since(Asked.LEVEL) @Nullable DeleteQuery query) {
    public DeleteAge {
      router = Objects.requireNonNullElse(router, 0L);
      routerNanos = Objects.requireNonNullElse(routerNanos, 0L);
    }
  }

  /**
   * Makes commits and leases need a joiner, for the rest of the epoch.
   *
   * @param floor the joiner answers no search until this position is searchable
   */
  record Pledge(Replica joiner, long floor) {}

  /**
   * How far a follower has got.
   *
   * @param durable the last position that is synced and is known to match the leader's log
   * @param fenced whether a removed member may still hold a lease from it
   * @param pledged whether it has taken the leader's pledge
   * @param rollCall the highest that it has been sent in this epoch
   */
  record Progress(
      int group,
      long epoch,
      Replica from,
      long durable,
      long applied,
      long released,
      long searchable,
      boolean fenced,
      boolean pledged,
      long rollCall,
      @Since(TimedEdits.LEVEL) @Nullable Echo echo)
      implements GroupMessage {
    /** On the connection of the appends, each carries TCP's acknowledgement of the other. */
    @Override
    public boolean bulky() {
      return true;
    }

    public Progress with(long appliedPosition, @Nullable Echo newEcho) {
      return new Progress(
          group,
          epoch,
          from,
          durable,
          appliedPosition,
          released,
          searchable,
          fenced,
          pledged,
          rollCall,
          newEcho);
    }
  }

  /**
   * A follower's log does not hold the point that an append went on from.
   *
   * @param retryAfter a position at which it may match, or {@link #NOWHERE}
   */
  record Mismatch(int group, long epoch, Replica from, long round, long retryAfter)
      implements GroupMessage {
    public static final long NOWHERE = -1;
  }

  /** The scrub has found that the receiver's copy differs from the other members'. */
  record Differs(int group, long epoch, Replica from, long toBoot) implements GroupMessage {}

  /** A follower has just learned of the epoch, and may have dropped what was sent before. */
  record Ready(int group, long epoch, Replica from) implements GroupMessage {}

  /**
   * One piece of a copy. Piece 0 starts it.
   *
   * @param end on the last piece, the state that the rows amount to
   */
  record CopyPiece(
      int group,
      long epoch,
      Replica from,
      long toBoot,
      long mapVersion,
      long copy,
      int number,
      List<Disk.Row> rows,
      @Nullable GroupState end)
      implements GroupMessage {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** A piece is written, and if it was the last, the copy is synced. */
  record CopyTaken(int group, long epoch, Replica from, long copy, int number)
      implements GroupMessage {}

  /**
   * What a server holds of a group in which no in-sync replica is still running.
   *
   * @param applied its epoch is the last that the server knows to have committed anything
   * @param wantsAnswer whether a server with nothing of the group is to say so
   */
  record LogReport(
      int group,
      long epoch,
      Replica from,
      LogPoint last,
      LogPoint applied,
      Flaw flaw,
      boolean wantsAnswer)
      implements GroupMessage {}

  /**
   * Asks one run of a server for a page of a group that is down, as of a point in its log.
   *
   * @param unproven whether versions that may be out of date are wanted too
   * @param behind whether the asker has applied more than that
   */
  record ReadPage(
      int group, long toBoot, LogPoint point, boolean unproven, boolean behind, byte[] from)
      implements PeerMessage, NodeRequest<GroupRepair.Page> {
    @Override
    public boolean bulky() {
      return true;
    }
  }
}
