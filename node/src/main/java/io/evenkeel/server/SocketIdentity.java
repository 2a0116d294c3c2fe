package io.evenkeel.server;

import io.evenkeel.config.NodeConfig;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names a listening socket on one running kernel, which lets one process have it at a time. */
final class SocketIdentity {
  private SocketIdentity() {}

  /** The node must already be listening. */
  static int of(NodeConfig node) throws IOException {
    String kernel = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    Path namespace = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    String host = InetAddress.getByName(node.bindHost()).getHostAddress();
    return (int) Hashes.of(kernel + namespace + host + ":" + node.address().port());
  }
}
