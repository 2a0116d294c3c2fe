package io.evenkeel.cli;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.router.RelayNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "relay", description = "Run one relay, for routers that are given its address.")
final class RelayCommand extends NodeCommand {
  @Mixin private AddressOption address = new AddressOption();

  @Override
  AutoCloseable start(ClusterConfig cluster) throws IOException {
    return RelayNode.start(cluster, node(address.get(), name(), Location.NO_ZONE));
  }
}
