package io.evenkeel.replication;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.RecordStore;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/**
 * What replication works with.
 *
 * @param loop should do little else, since heartbeats share it
 * @param readers runs whatever can wait for the disk
 * @param headroom is told how late each of the loop's ticks runs
 * @param idlePart how much of the machine has been idle since it was last asked, or NaN
 */
public record ReplicationParts(
    Loop loop,
    Network network,
    Calls calls,
    MapSource maps,
    CoordinatorClient coordinators,
    Bypass bypass,
    RecordStore store,
    ChangeListener listener,
    IndexProgress index,
    Placer placer,
    DeleteQuery.Matcher matcher,
    Executor readers,
    Headroom headroom,
    DoubleSupplier idlePart,
    Limits limits) {
  /**
   * Sizes that trade speed against the load on a server.
   *
   * @param keptLogBytes how far a member can fall behind in a group and still need no copy
   * @param copyBytesPerSecond how fast one server sends copies, in all
   * @param activeBulkBytes how much of bulks a leader works on at once in a group that is slow
   */
  public record Limits(
      long keptLogBytes, long copyBytesPerSecond, long copyPieceBytes, long activeBulkBytes) {
    /** Those of a small server. */
    public static final Limits DEFAULT = of(1, 0);

    /**
     * A write passes through a thread on each of several cores. With too few under way, each of
     * those idles whenever another stalls: see journal/a-wide-load.md.
     */
    public static Limits of(int cores, long heapBytes) {
      long times = Math.clamp(Math.min(cores - 1, heapBytes / (320 << 20)), 1, 8);
      return new Limits(16 << 20, 48 << 20, 512 << 10, times * (512 << 10));
    }
  }
}
