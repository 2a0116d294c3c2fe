package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.Request;
import io.evenkeel.client.Terminal;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pin", description = "Keep words level however rare they are, and list the pinned.")
final class PinCommand implements Runnable {
  private static final String PATH = "/_evenkeel/pinned";

  @Parameters(paramLabel = "WORDS", description = "Terms as indexed, or FIELD=VALUE for a keyword.")
  private List<String> words = List.of();

  @Option(names = "--remove", description = "Unpin them instead.")
  private boolean remove;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    Request request =
        words.isEmpty()
            ? Request.get(PATH)
            : Request.of(remove ? "DELETE" : "PUT", PATH, Map.of("words", words));
    try (ClusterClient client = cluster.connect()) {
      JsonNode pinned = client.send(request).orThrow().json().path("words");
      System.out.println(pinned.isEmpty() ? "No words are pinned." : "Pinned:");
      pinned.forEach(word -> System.out.println("  " + Terminal.plain(word.asText(), 200)));
    }
  }
}
