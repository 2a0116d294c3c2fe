package io.evenkeel.tools.local;

import io.evenkeel.runtime.CommandException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How many nodes run on a machine, and on which ports.
 *
 * <p>From {@code port} on: 50 ports for routers' HTTP, 50 for routers' traffic with other nodes, 10
 * for coordinators, and then one per server.
 */
public record NodeLayout(int servers, int routers, int port) {
  private static final int MAX_ROUTERS = 50;
  private static final int FIRST_COORDINATOR = 100;
  private static final int FIRST_SERVER = 110;
  private static final int MAX_SERVERS = 3000 - FIRST_SERVER;

  public NodeLayout {
    if (servers < 0 || servers > MAX_SERVERS || routers < 0 || routers > MAX_ROUTERS) {
      throw new CommandException(
          "One machine runs 0 to %d servers and 0 to %d routers."
              .formatted(MAX_SERVERS, MAX_ROUTERS));
    }
    int highest = 65_536 - FIRST_SERVER - servers;
    if (port < 1 || port > highest) {
      throw new CommandException("The port must be from 1 to " + highest + ".");
    }
  }

  public int httpPort(int router) {
    return port + router;
  }

  public int routerPort(int router) {
    return port + MAX_ROUTERS + router;
  }

  public int coordinatorPort(int coordinator) {
    return port + FIRST_COORDINATOR + coordinator;
  }

  public int serverPort(int server) {
    return port + FIRST_SERVER + server;
  }

  List<Integer> allPorts(int coordinators) {
    return Stream.of(
            IntStream.range(0, routers).map(this::httpPort),
            IntStream.range(0, routers).map(this::routerPort),
            IntStream.range(0, coordinators).map(this::coordinatorPort),
            IntStream.range(0, servers).map(this::serverPort))
        .flatMap(IntStream::boxed)
        .toList();
  }
}
