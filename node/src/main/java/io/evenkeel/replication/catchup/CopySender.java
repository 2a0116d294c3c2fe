package io.evenkeel.replication.catchup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Ranges;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.replication.PeerMessage.CopyTaken;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.Disk;
import io.evenkeel.store.GroupImage;
import io.evenkeel.store.GroupState;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a whole group to a joiner that the log cannot bring up to date, a piece at a time. */
public final class CopySender {
  private static final Logger LOG = LoggerFactory.getLogger(CopySender.class);
  private static final long RESEND = Timing.SECOND;

  private final Member member;
  private final Host host;
  private final CopyBudget copies;
  private final Replica to;
  private final long copy;

  private final CopyPace pace;

  private @Nullable GroupImage image;
  private Supplier<List<Disk.Row>> unshipped = List::of;
  private @Nullable List<Disk.Row> untaken;

  /** Whether another thread is using the image. */
  private boolean reading;

  private boolean closed;
  private int number;
  private long sentNanos;
  private long takenNanos;

  public CopySender(Member member, Replica to, CopyBudget copies) {
    this.copies = copies;
    this.member = member;
    this.to = to;
    host = member.host;
    pace = new CopyPace(member, Headroom.Work.SENDING);
    // Later copies from one leader have higher numbers, so a late piece cannot restart an old one.
    copy = host.now();
  }

  /** The position that the finished copy is at. */
  public long position() {
    return requireNonNull(image).state().applied().position();
  }

  /** Says whether the copy is still worth going on with. */
  public boolean tick() {
    host.loop.requireInLoop();
    if (image == null) {
      if (!copies.tryStart(pace.need() != Headroom.Need.ELECTIVE)) {
        return true;
      }
      LOG.info("Copying group {} to {}", member.id, host.name(to.server()));
      image = new GroupImage(host.store, member.id);
      Ranges ranges = host.map.ranges();
      unshipped =
          host.history.unshipped(
              image.state(),
              depth -> ranges.atDepth(depth).ancestorOf(member.id),
              host.parts.limits().copyPieceBytes());
    }
    takenNanos = host.now();
    if (untaken == null) {
      sendNext();
    } else if (host.now() - sentNanos > RESEND) {
      send(untaken);
    }
    return untaken == null || host.now() - takenNanos < Timing.STALL;
  }

  /** Says whether the copy is complete. */
  public boolean receive(CopyTaken taken) {
    host.loop.requireInLoop();
    if (untaken == null || taken.copy() != copy || taken.number() != number) {
      return false;
    }
    if (untaken.isEmpty()) {
      return true;
    }
    untaken = null;
    number++;
    sendNext();
    return false;
  }

  private void sendNext() {
    if (!reading && pace.hasRested() && copies.allows()) {
      reading = true;
      GroupImage source = requireNonNull(image);
      long bytes = host.parts.limits().copyPieceBytes();
      host.offLoop(
          () -> {
            List<Disk.Row> rows = source.next(bytes);
            return rows.isEmpty() ? unshipped.get() : rows;
          },
          this::sendFirstTime);
    }
  }

  private void sendFirstTime(List<Disk.Row> rows) {
    reading = false;
    if (closed) {
      requireNonNull(image).close();
      return;
    }
    untaken = rows;
    copies.spend(CopyPace.bytes(rows));
    pace.spend(rows);
    takenNanos = host.now();
    send(rows);
  }

  private void send(List<Disk.Row> rows) {
    sentNanos = host.now();
    GroupState end = rows.isEmpty() ? requireNonNull(image).state() : null;
    long epoch = member.group().epoch();
    host.send(
        to.server(),
        new CopyPiece(
            member.id, epoch, host.self, to.bootId(), host.map.version(), copy, number, rows, end));
  }

  public void close() {
    host.loop.requireInLoop();
    closed = true;
    if (image != null) {
      copies.finished();
      if (!reading) {
        image.close();
      }
    }
  }
}
