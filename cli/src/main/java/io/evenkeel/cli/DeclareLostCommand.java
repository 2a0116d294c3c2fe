package io.evenkeel.cli;

import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-lost",
    description = {
      "Stop waiting for a node whose disk is gone for good.",
      "Whatever only that disk held is lost, and this cannot be undone."
    })
final class DeclareLostCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "A server's or a coordinator's name.")
  private String node = "";

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      client.send(Request.post("/_evenkeel/lost/" + Request.escape(node))).orThrow();
      System.out.println(node + " is declared lost. 'status' shows the recovery.");
    }
  }
}
