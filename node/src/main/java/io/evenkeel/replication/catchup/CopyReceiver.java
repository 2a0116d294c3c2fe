package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.replication.PeerMessage.CopyTaken;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.GroupImage;
import io.evenkeel.store.GroupState;
import org.jspecify.annotations.Nullable;

/** Takes the leader's copy beside a member's own, and puts it in that one's place once whole. */
public final class CopyReceiver {

  private final Member member;
  private final CopyPace pace;
  private final Host host;
  private final Runnable onNewLog;

  private @Nullable Replica sender;
  private long copy;
  private int next;
  private int written;
  private boolean active;

  /** Whether the last piece is being written, after which there is no way back. */
  private boolean finishing;

  private long heardNanos;

  /** The sender waits for this answer, so holding it back sets the pace. */
  private @Nullable CopyTaken withheld;

  /** It runs the task whenever it has given the member another log. */
  public CopyReceiver(Member member, Runnable onNewLog) {
    this.onNewLog = onNewLog;
    this.member = member;
    host = member.host;
    pace = new CopyPace(member, Headroom.Work.RECEIVING);
  }

  /** Whether a copy is coming, so that the member's own log stands still. */
  public boolean active() {
    return active;
  }

  /** Those of the last copy that began. */
  public int piecesWritten() {
    return written;
  }

  public void receive(CopyPiece piece) {
    host.loop.requireInLoop();
    boolean sameSender = piece.from().equals(sender);
    if (piece.number() == 0 && (!sameSender || piece.copy() - copy > 0) && mayBegin()) {
      begin(piece);
    }
    if (!piece.from().equals(sender) || piece.copy() != copy) {
      return;
    }
    heardNanos = host.now();
    if (piece.number() < written) {
      withheld = taken(piece);
      answer();
    } else if (active && piece.number() == next && mapCovers(piece.end())) {
      next++;
      pace.spend(piece.rows());
      write(piece);
    }
  }

  /**
   * A joiner that is pledged may be in sync without knowing it, so a stray piece cannot wipe it.
   */
  private boolean mayBegin() {
    return member.pledge() == null && !finishing;
  }

  private boolean mapCovers(@Nullable GroupState end) {
    return end == null || end.marks().mapVersion() <= host.map.version();
  }

  private void begin(CopyPiece piece) {
    sender = piece.from();
    copy = piece.copy();
    next = 0;
    written = 0;
    active = true;
    withheld = null;
    GroupImage.clearCopy(host.store, member.id);
  }

  private void write(CopyPiece piece) {
    Runnable done = () -> host.loop.execute(() -> written(piece));
    GroupState end = piece.end();
    if (end != null) {
      finishing = true;
      member.suspend();
      GroupImage.finishCopy(host.store, member.id, end, done);
    } else {
      GroupImage.addToCopy(host.store, member.id, host.history.take(piece.rows()), done);
    }
  }

  private void written(CopyPiece piece) {
    if (!active || !piece.from().equals(sender) || piece.copy() != copy) {
      return;
    }
    written++;
    if (piece.end() != null) {
      active = false;
      finishing = false;
      member.use(true);
      onNewLog.run();
    }
    withheld = taken(piece);
    if (!active || pace.hasRested()) {
      answer();
    }
  }

  private CopyTaken taken(CopyPiece piece) {
    return new CopyTaken(member.id, piece.epoch(), host.self, piece.copy(), piece.number());
  }

  private void answer() {
    if (withheld != null) {
      host.send(requireNonNull(sender).server(), withheld);
      withheld = null;
    }
  }

  public void tick() {
    host.loop.requireInLoop();
    if (active) {
      if (pace.hasRested()) {
        answer();
      }
      boolean senderLeads = requireNonNull(sender).server() == member.group().leader();
      if (!senderLeads || host.ended(sender) || host.now() - heardNanos > Timing.STALL) {
        abandon();
      }
    }
  }

  /** Gives up on a half-made copy, which leaves the group as it was here. */
  public void abandon() {
    host.loop.requireInLoop();
    if (active && !finishing) {
      close();
      GroupImage.clearCopy(host.store, member.id);
    }
  }

  public void close() {
    host.loop.requireInLoop();
    active = false;
    written = 0;
  }
}
