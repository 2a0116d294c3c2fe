package io.evenkeel.net;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.MalformedException;
import java.util.stream.Stream;

/** Settings for nodes that never dial their coordinators. */
public final class Clusters {
  public static final ClusterConfig OURS = named("ours", "a", "b", "c");

  private Clusters() {}

  /** Whether a node with the one's settings takes a connection from a node with the other's. */
  public static boolean accepts(ClusterConfig dialled, ClusterConfig dialling) {
    var self = new Address("dialled", 1);
    var hello = new Hello(dialling.clusterId(), new Address("dialling", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode(self, dialling.coordinators()).toByteArray();
    try {
      return Hello.read(new ByteReader(frame), dialled, self).equals(hello);
    } catch (MalformedException _) {
      return false;
    }
  }

  static ClusterConfig named(String id, String... coordinatorHosts) {
    return new ClusterConfig(
        id,
        Stream.of(coordinatorHosts).map(host -> new Address(host, 1)).toList(),
        3,
        6,
        3,
        ClusterConfig.Placement.TWO_CHOICE);
  }
}
