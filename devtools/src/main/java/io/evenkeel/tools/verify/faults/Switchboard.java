package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.IOUtils;

/**
 * Proxies the traffic between a local cluster's nodes, so that links can be cut without privileges.
 *
 * <p>Each node resolves {@link #HOST} to a loopback address of its own, which tells the proxy who
 * is calling. A cut link holds its bytes and delivers them late, as TCP does across a partition. A
 * dead node's port resets a connection instead of refusing it.
 */
public final class Switchboard implements Closeable {
  public static final String HOST = "switchboard.localhost";

  private record Link(String from, String to) {}

  private final LocalCluster cluster;
  private final Map<String, InetAddress> addresses = new HashMap<>();
  private final Map<Link, ServerSocket> listeners = new HashMap<>();
  private final Set<Link> cut = ConcurrentHashMap.newKeySet();

  public Switchboard(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Links every pair of nodes. Call it before a node first starts. */
  public void connectAll() throws IOException {
    for (NodeFolder from : cluster.nodes()) {
      InetAddress address = addressFor(from);
      for (NodeFolder to : cluster.nodes()) {
        var link = new Link(from.name(), to.name());
        if (!listeners.containsKey(link)) {
          var listener = new ServerSocket(portOf(to.name()), 0, address);
          listeners.put(link, listener);
          Thread.startVirtualThread(() -> accept(listener, link));
        }
      }
    }
  }

  /** Holds back what some nodes send to others, in that direction only. */
  void cut(List<NodeFolder> senders, List<NodeFolder> receivers, Runnable meanwhile) {
    List<Link> links =
        senders.stream()
            .flatMap(from -> receivers.stream().map(to -> new Link(from.name(), to.name())))
            .filter(link -> !link.from().equals(link.to()) && !cut.contains(link))
            .toList();
    cut.addAll(links);
    try {
      meanwhile.run();
    } finally {
      links.forEach(cut::remove);
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(listeners.values());
  }

  private InetAddress addressFor(NodeFolder node) throws IOException {
    InetAddress address = addresses.get(node.name());
    if (address == null) {
      address = InetAddress.getByAddress(new byte[] {127, 0, (byte) (addresses.size() + 1), 1});
      addresses.put(node.name(), address);
      Stage.addJvmOption(node, "-Djdk.net.hosts.file=hosts");
      Files.writeString(
          node.dir().resolve("hosts"),
          "%s %s%n127.0.0.1 localhost%n".formatted(address.getHostAddress(), HOST));
    }
    return address;
  }

  private int portOf(String name) {
    NodeLayout layout = cluster.layout();
    int number = Integer.parseInt(name.substring(name.indexOf('-') + 1));
    if (name.startsWith("server")) {
      return layout.serverPort(number);
    }
    return name.startsWith("router") ? layout.routerPort(number) : layout.coordinatorPort(number);
  }

  private void accept(ServerSocket listener, Link link) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> connect(caller, link));
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  private void connect(Socket caller, Link link) {
    var back = new Link(link.to(), link.from());
    awaitOpen(link);
    awaitOpen(back);
    try (caller;
        var called = new Socket(InetAddress.getLoopbackAddress(), caller.getLocalPort())) {
      Thread.startVirtualThread(() -> forward(called, caller, back));
      forward(caller, called, link);
    } catch (IOException down) {
      // The caller sees its connection close.
    }
  }

  private void forward(Socket from, Socket to, Link link) {
    var buffer = new byte[16 << 10];
    try {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        awaitOpen(link);
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException broken) {
      // The other end hears of it below, once the link lets it.
    }
    awaitOpen(link);
    IOUtils.closeWhileHandlingException(from, to);
  }

  private void awaitOpen(Link link) {
    while (cut.contains(link)) {
      Stage.sleep(20);
    }
  }
}
