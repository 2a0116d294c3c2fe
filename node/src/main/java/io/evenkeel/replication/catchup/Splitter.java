package io.evenkeel.replication.catchup;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.AskReadyToSplit;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.StallWatch;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.Disk;
import io.evenkeel.store.GroupSplit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Splits a member's copy once the map has split its group.
 *
 * <p>The log stands still meanwhile. So members that are in sync copy the upper half beforehand,
 * and their leader proposes the split when all have. Only the pause depends on that: a copy that
 * was away, or comes back on an old disk, is split in the same way and takes longer.
 */
public final class Splitter {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** One group in this many gets ready at once, so that a server has about one to copy. */
  private static final int READYING_ONE_IN = 16;

  /** Every node handles every version, so several splits share one. */
  private static final int MOST_IN_A_VERSION = 32;

  private enum Phase {
    /** The log goes on. */
    OPEN,
    CLOSING,
    /** The store shows all of the log, which will not change. */
    CLOSED
  }

  private final Member member;
  private final Host host;
  private final Runnable whenSplit;
  private final CopyPace pace;

  private final StallWatch watch;
  private Phase phase = Phase.OPEN;
  private @Nullable GroupSplit split;
  private boolean ready;
  private boolean working;
  private boolean asking;
  private int askedWithBefore;
  private long pieces;

  /** It runs the task when the store has the two halves. The member is then of no more use. */
  public Splitter(Member member, Runnable whenSplit) {
    this.member = member;
    this.whenSplit = whenSplit;
    host = member.host;
    pace = new CopyPace(member, Headroom.Work.RECEIVING);

    watch = new StallWatch(host.loop, Timing.STALL);
  }

  /** Whether the member's log has stopped for the split. */
  public boolean active() {
    return phase != Phase.OPEN;
  }

  /** Whether the group is among the next to split, and the member is in sync. */
  public boolean isDue() {
    return host.map.splitsBefore(member.id) <= host.map.groups().size() / READYING_ONE_IN
        && member.inSync();
  }

  public boolean isReady() {
    return ready;
  }

  public boolean diskStuck() {
    return watch.stalled(working || phase == Phase.CLOSING, pieces);
  }

  public void tick() {
    host.loop.requireInLoop();
    if (!active() && !(isDue() && hasRoom())) {
      abandon();
    } else {
      work();
    }
  }

  /** A half that is given up leaves garbage, so it is begun only with room to spare. */
  private boolean hasRoom() {
    return split == null
        ? host.store.spaceToGrow() == DiskSpace.Level.AMPLE
        : !host.store.space().isFull();
  }

  private GroupSplit split() {
    if (split == null) {
      split = new GroupSplit(host.store, host.map.ranges(), member.id, member.depth());
      member.log().onApplied(split::applied);
    }
    return split;
  }

  /** Gives up getting ready, as a member must before its copy can be replaced. */
  public void abandon() {
    host.loop.requireInLoop();
    if (split != null && !active()) {
      split.abandon();
      split = null;
      ready = false;
      working = false;
      member.log().onApplied(_ -> {});
    }
  }

  /**
   * Has a leader propose the split, if every member is ready. One whose turn has not come does so
   * once after each split, in case those before it are in the same version of the map.
   */
  public void proposeIfReady() {
    host.loop.requireInLoop();
    Group group = member.group();
    int before = host.map.splitsBefore(member.id);
    if (!ready
        || asking
        || before >= MOST_IN_A_VERSION
        || (before > 0 && before == askedWithBefore)) {
      return;
    }
    asking = true;
    askedWithBefore = before;
    var _ =
        Futures.all(member.peers().stream().map(this::ask).toList())
            .thenCompose(
                answers ->
                    answers.contains(false)
                        ? CompletableFuture.completedFuture(null)
                        : host.parts
                            .coordinators()
                            .submit(new Command.Split(group.id(), group.epoch())))
            .whenCompleteAsync((_, _) -> asking = false, host.loop);
  }

  private CompletableFuture<Boolean> ask(Replica peer) {
    var request = new AskReadyToSplit(member.id, peer.bootId());
    return host.parts.calls().call(host.map.server(peer.server()).address(), request, TIMEOUT);
  }

  /** Stops the log and splits the copy, unless that has begun. */
  public void begin() {
    if (active()) {
      return;
    }
    phase = Phase.CLOSING;
    Runnable closed =
        () -> {
          phase = Phase.CLOSED;
          work();
        };
    member.log().closeWhenIdle(() -> split().afterEarlierWrites(() -> host.loop.execute(closed)));
  }

  private void work() {
    if (working || !mayWork()) {
      return;
    }
    GroupSplit current = split();
    ready = current.hasScanned();
    if (current.hasMore()) {
      working = true;
      long bytes = host.parts.limits().copyPieceBytes();
      host.offLoop(() -> current.next(bytes), piece -> write(current, piece));
    } else if (phase == Phase.CLOSED) {
      working = true;
      host.offLoop(
          current::ending,
          ending -> {
            member.stopAnswering();
            current.end(ending, host.loop, whenSplit);
          });
    }
  }

  private boolean mayWork() {
    return switch (phase) {
      case OPEN -> pace.hasRested();
      case CLOSING -> false;
      case CLOSED -> ready || host.store.space() != DiskSpace.Level.EXHAUSTED;
    };
  }

  private void write(GroupSplit current, List<Disk.Step> piece) {
    if (current.equals(split)) {
      pace.spend(
          piece.stream()
              .mapToLong(step -> step instanceof Disk.Step.Put put ? put.value().length : 0)
              .sum());
      current.write(piece, () -> host.loop.execute(() -> written(current)));
    }
  }

  private void written(GroupSplit current) {
    if (current.equals(split)) {
      working = false;
      pieces++;
      if (!ready || active()) {
        work(); // Otherwise edits are saved up until the next tick.
      }
    }
  }
}
