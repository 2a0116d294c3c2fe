package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.index.kernel.JavaProbe;
import io.evenkeel.runtime.HeapTrim;
import io.evenkeel.server.Server;
import java.io.IOException;
import java.util.logging.Level;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "server", description = "Run one server, which stores and searches listings.")
final class ServerCommand extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

  // Lucene would log what it makes of the incubating vector module.
  private static final java.util.logging.Logger VECTOR_LOG =
      java.util.logging.Logger.getLogger("org.apache.lucene.internal.vectorization");

  @Mixin private AddressOption address = new AddressOption();
  @Mixin private Location location = new Location();
  @Mixin private MetricsOption metrics = new MetricsOption();

  @Override
  AutoCloseable start(ClusterConfig cluster) throws IOException {
    JavaProbe.check();
    VECTOR_LOG.setLevel(Level.SEVERE);
    HeapTrim.start();
    NodeConfig node = node(address.get(), location.machine(), location.zone());
    metrics.serve(node, settings());
    Server server = Server.start(cluster, node);
    metrics.readyWhen(server::isReady);
    server.joined().thenAccept(version -> LOG.info("{}{}{}", name(), StartLines.JOINED, version));
    return server;
  }
}
