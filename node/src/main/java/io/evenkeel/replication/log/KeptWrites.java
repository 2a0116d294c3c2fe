package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Receipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a server has been sent and has yet to log, so that their routers need send only
 * their numbers again. It includes those of all parked parts, and so bounds them.
 */
final class KeptWrites {
  private record Key(long router, long number) {}

  private record Kept(WriteOp op, long sinceNanos, long cameNanos, long progressNanos) {}

  /** Oldest first. */
  private final LinkedHashMap<Key, Kept> writes = new LinkedHashMap<>();

  /** The same for waitlisted parts, whose routers stay silent for longer. */
  private final LinkedHashMap<Key, Kept> waitlisted = new LinkedHashMap<>();

  private long bytes;

  /** Whether the part could wait here. Bulks leave a quarter of the room to small requests. */
  boolean hasRoomFor(Part part) {
    return bytes < (part.bulk() ? limit() * 3 / 4 : limit());
  }

  /** Whether there is room even for writes that their routers may give up. */
  boolean hasRoomToSpare() {
    return bytes < limit() / 2;
  }

  private long limit() {
    return HeapShare.UNLOGGED_WRITES.limitWhileHolding(bytes);
  }

  /** The part with all its writes, or null if one that it leaves out is not here. */
  @Nullable Part restore(Part part) {
    int omitted = part.numbers().length - part.ops().size();
    if (omitted == 0) {
      return part;
    }
    var ops = new ArrayList<WriteOp>(part.numbers().length);
    for (int i = 0; i < omitted; i++) {
      Kept kept = find(keyOf(part, i));
      if (kept == null) {
        return null;
      }
      ops.add(kept.op);
    }
    ops.addAll(part.ops());
    return part.carrying(ops);
  }

  /** Keeps those of a whole part's writes that these results do not decide, and drops the rest. */
  void keepUndecided(Part part, List<Receipt.Item> results, long nowNanos) {
    for (int i = 0; i < part.ops().size(); i++) {
      Key key = keyOf(part, i);
      long progress = results.isEmpty() ? progressNanos(key, nowNanos) : nowNanos;
      long came = cameNanos(key, nowNanos);
      drop(key);
      if (i >= results.size() || results.get(i).equals(Receipt.Item.DEFERRED)) {
        writes.put(key, new Kept(part.ops().get(i), nowNanos, came, progress));
        bytes += part.ops().get(i).bytes();
      }
    }
  }

  /** Whether the part's first write has come before, in this part or an earlier one. */
  boolean hasSeen(Part part) {
    return part.numbers().length > 0 && find(keyOf(part, 0)) != null;
  }

  /** When the part came, or its request last had a write logged here. */
  long waitsSince(Part part, long nowNanos) {
    return part.numbers().length == 0 ? nowNanos : progressNanos(keyOf(part, 0), nowNanos);
  }

  /** When the part's first write came, in this part or an earlier one. */
  long cameNanos(Part part, long nowNanos) {
    return cameNanos(keyOf(part, 0), nowNanos);
  }

  private long cameNanos(Key key, long nowNanos) {
    Kept kept = find(key);
    return kept == null ? nowNanos : kept.cameNanos;
  }

  private long progressNanos(Key key, long nowNanos) {
    Kept kept = find(key);
    return kept == null ? nowNanos : kept.progressNanos;
  }

  /** Keeps a waitlisted part's writes until well after its router has next heard of it. */
  void keepLonger(Part part, long nowNanos) {
    for (int i = 0; i < part.numbers().length; i++) {
      Key key = keyOf(part, i);
      Kept kept = remove(key);
      if (kept != null) {
        waitlisted.put(key, new Kept(kept.op, nowNanos, kept.cameNanos, kept.progressNanos));
      }
    }
  }

  void forgetOld(long nowNanos) {
    // A slow server's replies take seconds, and a write that is forgotten loses its place in line.
    long kept = hasRoomToSpare() ? Timing.WRITE_DEADLINE : Timing.ADMISSION;
    forgetBefore(writes, nowNanos - kept);
    forgetBefore(waitlisted, nowNanos - Timing.WAITLIST_NEWS - kept);
  }

  private void forgetBefore(SequencedMap<Key, Kept> some, long nanos) {
    while (!some.isEmpty() && nanos - some.firstEntry().getValue().sinceNanos > 0) {
      drop(some.firstEntry().getKey());
    }
  }

  private @Nullable Kept find(Key key) {
    Kept kept = writes.get(key);
    return kept != null ? kept : waitlisted.get(key);
  }

  private @Nullable Kept remove(Key key) {
    Kept kept = writes.remove(key);
    return kept != null ? kept : waitlisted.remove(key);
  }

  private void drop(Key key) {
    Kept dropped = remove(key);
    bytes -= dropped == null ? 0 : dropped.op.bytes();
  }

  private static Key keyOf(Part part, int index) {
    return new Key(part.request().router(), part.numbers()[index]);
  }
}
