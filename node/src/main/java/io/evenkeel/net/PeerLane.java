package io.evenkeel.net;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;

/** One of the connections to a peer. */
public record PeerLane(Address peer, Kind kind) {
  public enum Kind {
    URGENT,
    BULKY,

    /** Has a thread of its own at both ends, so that no other traffic can look like a death. */
    LIVENESS;

    public static Kind of(Message message) {
      return message instanceof Message.SignOfLife ? LIVENESS : message.bulky() ? BULKY : URGENT;
    }
  }
}
