package io.evenkeel.tools.local;

import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Free ports for a short-lived local cluster of up to {@link #MAX_SERVERS} servers. They lie above
 * the range that Linux gives to outgoing connections, and a socket held on the block's last port
 * keeps other processes from choosing the same block.
 */
public final class PortBlock implements AutoCloseable {
  public static final int MAX_SERVERS = 39;

  private static final int SIZE = new NodeLayout(0, 0, 1).serverPort(MAX_SERVERS);
  private static final int FIRST = 61_000;

  private final int port;
  private final ServerSocket claim;

  private PortBlock(int port) throws IOException {
    this.port = port;
    claim = new ServerSocket(port + SIZE - 1, 1, InetAddress.getLoopbackAddress());
  }

  public static PortBlock claim() throws IOException {
    for (int port = FIRST; port + SIZE <= 65_536; port += SIZE) {
      PortBlock block;
      try {
        block = new PortBlock(port);
      } catch (BindException claimedByAnother) {
        continue;
      }
      if (IntStream.range(port, port + SIZE - 1).allMatch(NodeLaunch::isFree)) {
        return block;
      }
      block.close();
    }
    throw new CommandException("There is no block of free ports above " + FIRST + ".");
  }

  /** The first port, to give to a {@link NodeLayout}. */
  public int port() {
    return port;
  }

  @Override
  public void close() throws IOException {
    claim.close();
  }
}
