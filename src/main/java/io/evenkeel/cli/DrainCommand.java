package io.evenkeel.cli;

import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.Request;
import io.evenkeel.local.Wait;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move everything off a server, so that it can be retired.")
final class DrainCommand implements Runnable {
  @Parameters(paramLabel = "SERVER", description = "Its name, as 'status' shows it.")
  private String server = "";

  @Option(names = "--wait", description = "Return only when the server can be stopped.")
  private boolean await;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      client.send(Request.post("/_evenkeel/drain/" + Request.escape(server))).orThrow();
      System.out.println(server + " is draining. Keep it running until it leaves 'status'.");
      if (await) {
        while (!isGone(client)) {
          Wait.sleep(Duration.ofSeconds(1));
        }
        System.out.println(
            server + " holds nothing now. Run 'evenkeel stop' for it on its machine.");
      }
    }
  }

  private boolean isGone(ClusterClient client) {
    return StatusCommand.fetch(client)
        .path("servers")
        .valueStream()
        .noneMatch(each -> each.path("name").asText().equals(server));
  }
}
