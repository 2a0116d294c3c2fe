package io.evenkeel.net;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.MalformedException;
import java.util.List;

/**
 * The first frame on a connection. The levels that its sender speaks come first, and its layout
 * never changes. The address that was dialled follows it, except from a release of level 15. Last
 * comes a hash of each coordinator's address, except from a release before level 18.
 */
record Hello(String clusterId, Address sender, PeerLane.Kind kind) {

  private static final int MAGIC = 0x45564b4c; // "EVKL"
  private static final Codec<Hello> CODEC = Codec.of(Hello.class);
  private static final Codec<Address> ADDRESS = Codec.of(Address.class);

  ByteWriter encode(Address receiver, List<Address> coordinators) {
    var out = new ByteWriter();
    out.writeInt(MAGIC);
    out.writeInt(FeatureLevel.NEWEST);
    out.writeInt(FeatureLevel.OLDEST);
    CODEC.write(out, this);
    ADDRESS.write(out, receiver);
    coordinators.forEach(each -> out.writeInt(hashOf(each)));
    return out;
  }

  static Hello read(ByteReader in, ClusterConfig cluster, Address self) {
    if (in.readInt() != MAGIC) {
      throw new MalformedException("it is not an Evenkeel node");
    }
    int newest = in.readInt();
    if (newest < FeatureLevel.OLDEST) {
      throw new MalformedException("it is too old: it speaks no feature level above " + newest);
    }
    int oldest = in.readInt();
    if (oldest > FeatureLevel.NEWEST) {
      throw new MalformedException("it is too new: it speaks no feature level below " + oldest);
    }
    Hello hello = CODEC.read(in);
    if (!hello.clusterId.equals(cluster.clusterId())) {
      throw new MalformedException("it belongs to another cluster");
    }
    Address meant = in.remaining() > 0 ? ADDRESS.read(in) : self;
    if (!meant.equals(self)) {
      throw new MalformedException("it meant to reach " + meant + ", and this is " + self);
    }
    if (in.remaining() > 0 && !namesOneOf(cluster.coordinators(), in)) {
      throw new MalformedException("it belongs to a copy of this cluster, with other coordinators");
    }
    return hello;
  }

  /**
   * A cluster that was started from copies of another's disks has its id, and its servers'
   * addresses in the map. Only the coordinators' addresses tell the two apart.
   */
  private static boolean namesOneOf(List<Address> coordinators, ByteReader hashes) {
    List<Integer> own = coordinators.stream().map(Hello::hashOf).toList();
    while (hashes.remaining() > 0) {
      if (own.contains(hashes.readInt())) {
        return true;
      }
    }
    return false;
  }

  private static int hashOf(Address address) {
    return (int) Hashes.of(address.host() + ":" + address.port());
  }
}
