package io.evenkeel.net;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;

/** The first frame on a connection. Its version comes first, so any release can read that. */
record Hello(String clusterId, Address sender, Lane.Kind kind) {
  static final int WIRE_VERSION = 15;

  private static final int MAGIC = 0x45564b4c; // "EVKL"
  private static final Codec<Hello> CODEC = Codec.of(Hello.class);

  ByteWriter encode() {
    var out = new ByteWriter();
    out.writeInt(MAGIC);
    out.writeInt(WIRE_VERSION);
    CODEC.write(out, this);
    return out;
  }

  static Hello read(ByteReader in, String clusterId) {
    if (in.readInt() != MAGIC) {
      throw new MalformedException("it is not an Evenkeel node");
    }
    int version = in.readInt();
    if (version != WIRE_VERSION) {
      throw new MalformedException("it speaks wire version " + version + ", not " + WIRE_VERSION);
    }
    Hello hello = CODEC.read(in);
    if (!hello.clusterId.equals(clusterId)) {
      throw new MalformedException("it belongs to another cluster");
    }
    return hello;
  }
}
