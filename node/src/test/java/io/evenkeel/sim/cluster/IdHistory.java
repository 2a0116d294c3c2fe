package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What clients have sent and been told about one id, checked as it happens.
 *
 * <p>An id has one write in flight at a time, and each source holds its write's number, so the
 * writes' order is known and a listing names the write that made it. The <em>floor</em> is the last
 * write that a client knows to have been applied. Nothing may be seen from below the floor.
 */
final class IdHistory {
  private enum Fate {
    /** In flight, or of unknown outcome. */
    OPEN,
    ACKNOWLEDGED,
    REFUSED
  }

  private static final class Write {
    final int number;
    final WriteOp op;
    Fate fate = Fate.OPEN;
    boolean seen;
    long acknowledgedNanos;
    WriteResult.@Nullable Written result;

    Write(int number, WriteOp op) {
      this.number = number;
      this.op = op;
    }

    boolean deletes() {
      return op.source() == null;
    }

    /** Whether it may have been applied by that version, whatever was stored before. */
    boolean replacesAnything(long version) {
      return fate != Fate.REFUSED
          && op.kind() != WriteOp.Kind.CREATE
          && op.condition().equals(Condition.NONE)
          && (result == null || result.version() <= version);
    }

    @Override
    public String toString() {
      return "#%d %s %s %s%s"
          .formatted(number, op.kind(), op.condition(), fate, result == null ? "" : " " + result);
    }
  }

  final String id;
  final boolean external;
  private final List<Write> writes = new ArrayList<>();
  private int floor;
  private int floorAtSend;
  private boolean busy;
  private Object raisedBy = "";

  /** Runs when the floor has risen. */
  Runnable onRise = () -> {};

  IdHistory(String id, boolean external) {
    this.id = id;
    this.external = external;
    writes.add(new Write(0, WriteOp.delete(0, 1, id, Condition.NONE)));
    writes.getFirst().fate = Fate.ACKNOWLEDGED;
  }

  /** The number of the next write, which is also its external version. */
  int next() {
    return writes.size();
  }

  int floor() {
    return floor;
  }

  /** Whether the write at the floor may have made a new listing, which a search may still lack. */
  boolean mayBeNew() {
    Write write = writes.get(floor);
    return !write.deletes()
        && (write.result == null || write.result.effect() != WriteResult.Effect.UPDATED);
  }

  boolean busy() {
    return busy;
  }

  /** The reply to the write at the floor, if a client got one. */
  WriteResult.@Nullable Written known() {
    return writes.get(floor).result;
  }

  static byte[] source(int number, int padding) {
    return (number + " " + "x".repeat(padding)).getBytes(UTF_8);
  }

  void sent(WriteOp op) {
    writes.add(new Write(next(), op));
    floorAtSend = floor;
    busy = true;
  }

  /** The last write's client will never get a reply. */
  void abandoned() {
    busy = false;
  }

  void answered(WriteResult result, long nowNanos) {
    Write write = writes.getLast();
    busy = false;
    switch (result) {
      case WriteResult.Written written -> acknowledged(write, written, nowNanos);

      case WriteResult.Failed failed when failed.isUnknown() -> {}
      case WriteResult.Failed failed -> {
        require(!write.seen, "a write that was read is refused: " + failed);
        require(
            failed.status() != 409 || couldFollow(before -> !allows(before, write.op)),
            "a conflict with nothing: " + failed);
        write.fate = Fate.REFUSED;
      }
    }
  }

  /**
   * Checks the reply to a write whose request lay in its router until a later one was applied. It
   * has the number 0, so that any sight of it is a violation.
   *
   * @param firstLater the number of the first write that was sent after its request had come
   */
  void answeredLate(WriteResult result, int firstLater) {
    if (result instanceof WriteResult.Written written) {
      require(written.effect() == WriteResult.Effect.NOOP, "a late write undid a later one");
      require(written.copies() >= 2, "a write is superseded with one copy");
      require(
          writes.subList(firstLater, writes.size()).stream()
              .anyMatch(later -> later.replacesAnything(written.version())),
          "a write is superseded, and no concurrent one replaced it");
    }
  }

  private void acknowledged(Write write, WriteResult.Written written, long nowNanos) {
    require(
        written.effect() != WriteResult.Effect.NOOP,
        "a write is superseded, though none was sent after it");
    write.result = written;
    boolean existed =
        written.effect() == WriteResult.Effect.UPDATED
            || written.effect() == WriteResult.Effect.DELETED;
    require(written.copies() >= 2, "a write is acknowledged with one copy");
    require(
        couldFollow(before -> before.deletes() != existed && allows(before, write.op)),
        "a write is acknowledged that no possible earlier state allows");
    checkVersion(write, written);
    write.fate = Fate.ACKNOWLEDGED;
    write.acknowledgedNanos = nowNanos;
    raiseFloor(write, "its acknowledgement");
  }

  private void raiseFloor(Write write, Object by) {
    if (write.number > floor) {
      floor = write.number;
      raisedBy = by;
      onRise.run();
    }
  }

  /** Each write raises the version once at most, so one that was applied twice shows here. */
  private void checkVersion(Write write, WriteResult.Written written) {
    int steps = 1;
    Write last = writes.get(write.number - 1);
    for (; last.fate != Fate.ACKNOWLEDGED; last = writes.get(last.number - 1)) {
      steps += last.fate == Fate.OPEN ? 1 : 0;
    }
    long version = last.result == null ? 0 : last.result.version();
    require(external || written.version() <= version + steps, "a write was applied twice");
    require(last.result == null || written.seqNo() > last.result.seqNo(), "a seq_no fell");
  }

  private boolean couldFollow(Predicate<Write> test) {
    return writes.subList(floorAtSend, writes.size() - 1).stream()
        .anyMatch(before -> before.fate != Fate.REFUSED && test.test(before));
  }

  private static boolean allows(Write before, WriteOp op) {
    if (op.kind() == WriteOp.Kind.CREATE) {
      return before.deletes();
    }
    return switch (op.condition()) {
      case Condition.None _ -> true;
      case Condition.IfSeqNo(long seqNo, long _) ->
          !before.deletes() && before.result != null && before.result.seqNo() == seqNo;
      case Condition.External(long version, boolean _) -> version > before.number;
      case Condition.Exported _,
          Condition.Untouched _,
          Condition.Unchanged _,
          Condition.NoIndex _ ->
          throw new AssertionError("no simulated client restores");
    };
  }

  /** Checks a read by id that began at that floor. Null stands for an absent listing. */
  void read(@Nullable Listing listing, int floorAtStart) {
    found(listing, floorAtStart, "a read");
  }

  /** The same for anything else that must not go back. */
  void found(@Nullable Listing listing, int floorAtStart, Object where) {
    Write write = origin(listing, floorAtStart, where);
    // An absence is put down to the earliest delete that could have caused it.
    write.seen = true;
    raiseFloor(write, where);
  }

  /** Checks what a leased server's store holds, which may be a tombstone. */
  void stored(@Nullable Listing listing, Object where) {
    origin(listing == null || listing.deleted() ? null : listing, floor, where);
  }

  /** Checks what an index shows, which may lack only writes acknowledged after that time. */
  void searched(@Nullable Listing listing, long dueNanos, Object where) {
    int due = writes.size() - 1;
    while (due > 0
        && (writes.get(due).fate != Fate.ACKNOWLEDGED
            || writes.get(due).acknowledgedNanos > dueNanos)) {
      due--;
    }
    origin(listing, due, where);
  }

  private Write origin(@Nullable Listing listing, int lowest, Object where) {
    if (listing == null) {
      for (Write write : writes.subList(lowest, writes.size())) {
        if (write.deletes() && write.fate != Fate.REFUSED) {
          return write;
        }
      }
      throw broken(where + " lacks the listing, from #" + lowest + " on");
    }
    Write write = writes.get(numberOf(listing));
    if (write.number == 0 || write.number < lowest || write.fate == Fate.REFUSED) {
      throw broken(where + " shows #" + write.number + ", where #" + lowest + " is known");
    }
    if (write.result != null && write.result.seqNo() != listing.seqNo()) {
      throw broken(where + " shows #" + write.number + " applied again at " + listing.seqNo());
    }
    return write;
  }

  private static int numberOf(Listing listing) {
    int number = 0;
    for (int i = 0; listing.source()[i] != ' '; i++) {
      number = number * 10 + listing.source()[i] - '0';
    }
    return number;
  }

  private void require(boolean holds, String what) {
    if (!holds) {
      throw broken(what);
    }
  }

  private Violation broken(String what) {
    List<Write> recent = writes.subList(Math.max(0, writes.size() - 6), writes.size());
    return new Violation(
        "%s: %s; #%d is known by %s; the last writes are %s"
            .formatted(id, what, floor, raisedBy, recent));
  }
}
