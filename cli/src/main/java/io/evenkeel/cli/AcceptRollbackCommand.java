package io.evenkeel.cli;

import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "accept-rollback",
    description = {
      "Let groups go on whose disks have all gone back in time.",
      "Their later writes are lost, and this cannot be undone."
    })
final class AcceptRollbackCommand implements Runnable {
  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      client.send(Request.post("/_evenkeel/accept_rollback")).orThrow();
      System.out.println("The rollback is accepted. 'status' shows the recovery.");
    }
  }
}
