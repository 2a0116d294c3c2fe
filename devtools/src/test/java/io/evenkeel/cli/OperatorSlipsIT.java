package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorSlipsIT {
  @Test
  void anExportIsWholeAfterTheNumberOfGroupsIsEdited(@TempDir Path folder) throws IOException {
    try (var cluster = TestCluster.start(2, 1)) {
      String bulk =
          IntStream.range(0, 200)
              .mapToObj("{\"index\":{\"_id\":\"%d\"}}\n{}\n"::formatted)
              .collect(Collectors.joining());
      cluster.client().send(Request.ndjson("/jobs/_bulk", bulk)).orThrow();
      cluster.local().down();
      Path settings = cluster.local().settings().dir().resolve("cluster.json");
      String edited = Files.readString(settings).replaceFirst("\"groups\" : \\d+", "\"groups\": 2");
      assertThat(Files.writeString(settings, edited)).content().contains("\"groups\": 2");
      cluster.local().up();

      String said =
          Launcher.succeed(
              "export", folder.resolve("backup"), "--index=jobs", "--url=" + cluster.url());

      assertThat(said).contains("Exported 200 listings");
    }
  }
}
