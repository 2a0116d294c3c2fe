package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import java.util.BitSet;
import java.util.List;

/**
 * Tells an overload from an outage, when nobody has answered for some of a frame's shares. A member
 * <em>lags</em> if it refuses only because its index, its lease or its map is behind. All members
 * get the same writes, so they can lag together. Naming them would blame healthy servers.
 */
final class Lagging {
  private final Peers peers;
  private final Frame frame;
  private final BitSet groups = new BitSet(0);
  private final BitSet replied = new BitSet();

  Lagging(Peers peers, Frame frame) {
    this.peers = peers;
    this.frame = frame;
  }

  static ApiException refusal() {
    return ApiException.overloaded("the servers have fallen behind with their work; try again");
  }

  /** Notes a server's reply to a request for those shares. */
  void heard(int server, Reply reply, List<Share> asked) {
    replied.set(server);
    reply.lagging().forEach(groups::set);
    if (reply.newestMap() < frame.mapVersion()) {
      asked.forEach(share -> groups.set(share.group()));
    }
  }

  /** Whether some member of the group has refused for lagging. */
  boolean has(int group) {
    return groups.get(group);
  }

  /** Whether any of those shares was left out though its group has no failure. */
  boolean explainsAny(List<Share> leftOut) {
    return !groups.isEmpty()
        && !peers.map().hasDeleted(frame.indexId())
        && leftOut.stream().anyMatch(share -> groups.get(share.group()) && isWell(share.group()));
  }

  /** A member that has lost a peer may be unable to answer until that is back or evicted. */
  private boolean isWell(int group) {
    ClusterMap map = peers.map();
    List<Integer> members = map.serving(map.group(group));
    return members.size() >= 2 && members.stream().allMatch(replied::get);
  }
}
