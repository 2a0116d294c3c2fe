package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move everything off a server, so that it can be retired.")
final class DrainCommand implements Runnable {
  // How many times in a row, a second apart, either is seen before the wait fails.
  private static final int LOOKS_AT_DOWN = 10;
  private static final int LOOKS_AT_STALE = 60;

  @Parameters(paramLabel = "SERVER", description = "Its name, as 'status' shows it.")
  private String server = "";

  @Option(
      names = "--wait",
      description = "Return when the server can be stopped; fail if it dies first.")
  private boolean await;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      // The reply waits for words to be levelled.
      Request drain = Request.post("/_evenkeel/drain/" + Request.escape(server));
      JsonNode reply = client.send(drain.withTimeout(Duration.ofHours(1))).orThrow().json();
      System.out.println(server + " is draining. Keep it running until it leaves 'status'.");
      if (await) {
        awaitGone(client, reply.required("map_version").asLong());
        System.out.println(
            server + " holds nothing now. Run 'evenkeel stop' for it on its machine.");
      }
    }
  }

  /** A map from before the drain may lack the server because it has never heard of it. */
  private void awaitGone(ClusterClient client, long sinceVersion) {
    int stale = 0;
    int down = 0;
    while (true) {
      JsonNode status = StatusCommand.fetch(client);
      if (status.path("map_version").asLong() >= sinceVersion) {
        String state = stateIn(status);
        if (state == null) {
          return;
        }
        stale = 0;
        down = state.equals("down") ? down + 1 : 0;
      } else if (++stale == LOOKS_AT_STALE) {
        throw new CommandException(
            "No router in --url has a current map, so the drain cannot be followed; it goes on.");
      }
      if (down == LOOKS_AT_DOWN) {
        throw new CommandException(
            server
                + " is down, and its drain is unfinished; start it and wait again, or declare-lost it once 'status' shows no group waiting for it.");
      }
      Wait.sleep(Duration.ofSeconds(1));
    }
  }

  private @Nullable String stateIn(JsonNode status) {
    return status
        .required("servers")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(server))
        .map(each -> each.path("state").asText())
        .findFirst()
        .orElse(null);
  }
}
