package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeMultiGetIT {
  private static final int LISTINGS = 50;

  @Test
  void anMgetThatCannotFitTheRoutersMemoryIsRefusedAsAWhole(@TempDir Path dir) throws IOException {
    try (PortBlock ports = PortBlock.claim();
        var client =
            new ClusterClient(
                Endpoint.of(List.of(URI.create("http://127.0.0.1:" + ports.port()))))) {
      var heap = Map.of("EVENKEEL_JAVA_OPTS", "-Xmx160m");
      Launcher.runWith(heap, "up", "--dir", dir, "--servers", 2, "--port", ports.port());
      String padded = "{\"n\":1" + " ".repeat(1 << 20) + "}";
      for (int id = 0; id < LISTINGS; id++) {
        client.send(Request.post("/jobs/_doc/" + id, padded)).orThrow();
      }

      assertThat(client.send(mget(LISTINGS)).status()).isEqualTo(413);
      assertThat(client.send(mget(3)).orThrow().json().findValuesAsText("found"))
          .containsExactly("true", "true", "true");
    } finally {
      Launcher.run("down", "--dir", dir);
    }
  }

  private static Request mget(int count) {
    return Request.post(
        "/jobs/_mget",
        IntStream.range(0, count)
            .mapToObj(id -> "\"" + id + "\"")
            .collect(Collectors.joining(",", "{\"ids\":[", "]}")));
  }
}
