package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.http.HttpSettings;
import io.evenkeel.index.kernel.JavaProbe;
import io.evenkeel.router.RouterNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "router", description = "Run one router, which serves the REST API.")
final class RouterCommand extends NodeCommand {
  @Mixin private AddressOption address = new AddressOption();

  @Option(names = "--http-port", description = "Where clients reach it. Default: 9200.")
  private int httpPort = 9200;

  @Override
  AutoCloseable start(ClusterConfig cluster) throws IOException {
    JavaProbe.check();
    NodeConfig node = node(address.get(), name(), Location.NO_ZONE);
    var http = new HttpSettings(node.bindHost(), httpPort, settings().httpSecurity());
    return RouterNode.start(cluster, node, http);
  }
}
