package io.evenkeel.cli;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.TextFiles;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pin", description = "Keep words level however rare they are, and list the pinned.")
final class PinCommand implements Callable<Integer> {
  private static final String PATH = "/_evenkeel/pinned";

  @Parameters(paramLabel = "WORDS", description = "Terms as indexed, or FIELD=VALUE for a keyword.")
  private List<String> words = List.of();

  @Option(names = "--remove", description = "Unpin them instead.")
  private boolean remove;

  @Option(names = "--from", paramLabel = "FILE", description = "Words as 'pin' lists them.")
  private @Nullable Path list;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public Integer call() throws IOException {
    var all = new ArrayList<>(words);
    if (list != null) {
      for (String line : TextFiles.read(list).lines().toList()) {
        if (!line.isBlank()) {
          all.add(read(line.strip()));
        }
      }
    }
    Request request =
        all.isEmpty()
            ? Request.get(PATH)
            : Request.of(remove ? "DELETE" : "PUT", PATH, Map.of("words", all));
    try (ClusterClient client = cluster.connect()) {
      if (!remove && !words.isEmpty()) {
        words.forEach(new PinSpelling(client)::require);
      }
      JsonNode pinned = client.send(request).orThrow().json().required("words");
      if (pinned.isEmpty()) {
        System.err.println("No words are pinned.");
      }
      for (JsonNode word : pinned) {
        System.out.println(line(word.asText()));
      }
    }
    return 0;
  }

  /** The word itself, or a JSON string if a line could not show it as it is. */
  private static String line(String word) throws IOException {
    boolean plain =
        !word.isEmpty()
            && !word.startsWith("\"")
            && word.equals(Terminal.plain(word, Integer.MAX_VALUE).strip());
    return plain
        ? word
        : ClientJson.MAPPER
            .writer()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(word);
  }

  private static String read(String line) throws IOException {
    return line.startsWith("\"") ? ClientJson.MAPPER.readValue(line, String.class) : line;
  }
}
