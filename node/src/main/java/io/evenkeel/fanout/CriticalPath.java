package io.evenkeel.fanout;

import java.util.List;

/**
 * Where the time of a frame's last answer went, on all its hops, in microseconds.
 *
 * @param batching waiting for a frame to leave a router, root or relay
 * @param beforeSpare waiting for a root or relay that did not give the answer
 * @param beforeCover the same for a server
 * @param travel on the network, and in the queues of its threads and of the askers' loops
 * @param server on the server that answered
 */
record CriticalPath(long batching, long beforeSpare, long beforeCover, long travel, long server) {
  static final CriticalPath NONE = new CriticalPath(0, 0, 0, 0, 0);

  static final List<String> PARTS =
      List.of("batching", "before-spare", "before-cover", "travel", "server");

  /**
   * That of a reply, to a request that left so long after its frame. A relay of an earlier release
   * tells of none, and so counts as a server.
   */
  static CriticalPath of(Protocol.Reply reply, boolean ofRelay, long lateNanos, long travelNanos) {
    CriticalPath below =
        reply.path() == null
            ? new CriticalPath(0, 0, 0, 0, reply.heldNanos() / 1000)
            : reply.path();
    return new CriticalPath(
        below.batching,
        below.beforeSpare + (ofRelay ? lateNanos / 1000 : 0),
        below.beforeCover + (ofRelay ? 0 : lateNanos / 1000),
        below.travel + Math.max(0, travelNanos) / 1000,
        below.server);
  }

  CriticalPath afterBatching(long nanos) {
    return new CriticalPath(batching + nanos / 1000, beforeSpare, beforeCover, travel, server);
  }

  /** In the order of {@link #PARTS}. */
  long[] parts() {
    return new long[] {batching, beforeSpare, beforeCover, travel, server};
  }
}
