package io.evenkeel.fanout;

import io.evenkeel.fanout.FrameTimes.Cause;
import java.util.List;

/**
 * Where the time of a frame's last answer went, on all its hops, in microseconds.
 *
 * @param batching waiting for a frame to leave a router, root or relay
 * @param beforeSpare waiting for a root or relay that did not give the answer
 * @param beforeCover the same for a server
 * @param travel on the network, and in the queues of its threads and of the askers' loops
 * @param queue waiting for a search thread, on the server that answered
 * @param searching the CPU time of the thread that did most of it
 * @param core while it was open: waits for a core, a page or the collector, and older frames
 * @param server the rest of its time there: waits for the map and for edits
 */
public record CriticalPath(
    long batching,
    long beforeSpare,
    long beforeCover,
    long travel,
    long queue,
    long searching,
    long core,
    long server) {
  public static final CriticalPath NONE = new CriticalPath(0, 0, 0, 0, 0, 0, 0, 0);

  static final List<String> PARTS =
      List.of(
          "batching",
          "before-spare",
          "before-cover",
          "travel",
          "queue",
          "searching",
          "core",
          "server");

  /** What a server says. Its asker works out the rest. */
  static CriticalPath onServer(FrameTimes times) {
    long coreNanos = times.nanos(Cause.CORE) + times.nanos(Cause.COLLECTOR);
    return new CriticalPath(
        0,
        0,
        0,
        0,
        times.nanos(Cause.QUEUE) / 1000,
        times.nanos(Cause.SEARCHING) / 1000,
        coreNanos / 1000,
        0);
  }

  /**
   * That of a reply, to a request that left so long after its frame. A node of an earlier release
   * tells of none, so all its time counts as {@code server}.
   */
  static CriticalPath of(Protocol.Reply reply, boolean ofRelay, long lateNanos, long travelNanos) {
    CriticalPath below = reply.path() == null ? NONE : reply.path();
    boolean whole = ofRelay && reply.path() != null;
    return new CriticalPath(
        below.batching,
        below.beforeSpare + (ofRelay ? lateNanos / 1000 : 0),
        below.beforeCover + (ofRelay ? 0 : lateNanos / 1000),
        below.travel + Math.max(0, travelNanos) / 1000,
        below.queue,
        below.searching,
        below.core,
        whole ? below.server : Math.max(0, reply.heldNanos() / 1000 - below.total()));
  }

  CriticalPath afterBatching(long nanos) {
    return new CriticalPath(
        batching + nanos / 1000, beforeSpare, beforeCover, travel, queue, searching, core, server);
  }

  CriticalPath afterWaitingForEdits(long nanos) {
    return new CriticalPath(
        batching, beforeSpare, beforeCover, travel, queue, searching, core, server + nanos / 1000);
  }

  /** In the order of {@link #PARTS}. */
  long[] parts() {
    return new long[] {batching, beforeSpare, beforeCover, travel, queue, searching, core, server};
  }

  long total() {
    return batching + beforeSpare + beforeCover + travel + queue + searching + core + server;
  }
}
