package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Receipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a server has been sent and has yet to log, so that their routers need send only
 * their numbers again. It includes those of all parked parts, and so bounds them.
 */
final class KeptWrites {
  private record Key(long router, long number) {}

  private record Kept(WriteOp op, long sinceNanos, long progressNanos) {}

  /** Oldest first. */
  private final LinkedHashMap<Key, Kept> writes = new LinkedHashMap<>();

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
      Kept kept = writes.get(keyOf(part, i));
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
      drop(key);
      if (i >= results.size() || results.get(i).equals(Receipt.Item.DEFERRED)) {
        writes.put(key, new Kept(part.ops().get(i), nowNanos, progress));
        bytes += part.ops().get(i).bytes();
      }
    }
  }

  /** When the part came, or its request last had a write logged here. */
  long waitsSince(Part part, long nowNanos) {
    return part.numbers().length == 0 ? nowNanos : progressNanos(keyOf(part, 0), nowNanos);
  }

  private long progressNanos(Key key, long nowNanos) {
    Kept kept = writes.get(key);
    return kept == null ? nowNanos : kept.progressNanos;
  }

  void forgetOld(long nowNanos) {
    while (!writes.isEmpty()
        && nowNanos - writes.firstEntry().getValue().sinceNanos > Timing.ADMISSION) {
      drop(writes.firstEntry().getKey());
    }
  }

  private void drop(Key key) {
    Kept dropped = writes.remove(key);
    bytes -= dropped == null ? 0 : dropped.op.bytes();
  }

  private static Key keyOf(Part part, int index) {
    return new Key(part.request().router(), part.numbers()[index]);
  }
}
