package io.evenkeel.tools.local;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  @Test
  void aClusterThatIsOnlyFillingIsReadyForACallerThatAllowsIt() {
    assertThatCode(() -> awaitGreen("up", true)).doesNotThrowAnyException();
    assertThatThrownBy(() -> awaitGreen("up", false)).hasMessageContaining("not green");
    assertThatThrownBy(() -> awaitGreen("down", true)).hasMessageContaining("not green");
  }

  @Test
  void aWordThatCannotBeLevelledIsNotWaitedFor() {
    String word = "\"" + new Lapse(List.of(), List.of("nurse")).problem(ClusterMap.EMPTY) + "\"";

    assertThatCode(() -> awaitAnswering("{\"problems\": [%s]}".formatted(word), false))
        .doesNotThrowAnyException();
    assertThatThrownBy(
            () -> awaitAnswering("{\"problems\": [%s, \"Down\"]}".formatted(word), false))
        .hasMessageContaining("not green");
  }

  @Test
  void aWordThatHealthNamesInTwoLinesIsNotWaitedFor() {
    List<String> words = List.of("nurse");
    String both =
        "{\"problems\": [\"%s\", \"%s\"]}"
            .formatted(
                new Lapse(List.of(), words).problem(ClusterMap.EMPTY), Lapse.ofUnlevelable(words));

    assertThatCode(() -> awaitAnswering(both, false)).doesNotThrowAnyException();
  }

  @Test
  void aGreenClusterHasNotRecoveredWhileAServerIsDown() {
    assertThatCode(() -> awaitRecovery("gone")).doesNotThrowAnyException();
    assertThatThrownBy(() -> awaitRecovery("down")).hasMessageContaining("server-3");
  }

  private static void awaitRecovery(String state) throws IOException {
    String body = "{\"servers\": [{\"name\": \"server-3\", \"state\": \"%s\"}]}".formatted(state);
    try (var router = new StubServer((_, _) -> Reply.json(200, body));
        var client = new ClusterClient(Endpoint.of(List.of(router.url())))) {
      new Readiness(Duration.ofMillis(50)).awaitRecovery(client);
    }
  }

  private static void awaitGreen(String otherServer, boolean mayStillFill) throws IOException {
    String body =
        """
        {"health": "yellow", "servers": [{"state": "up", "filling": true}, {"state": "%s"}]}"""
            .formatted(otherServer);
    awaitAnswering(body, mayStillFill);
  }

  private static void awaitAnswering(String body, boolean mayStillFill) throws IOException {
    try (var router =
            new StubServer((path, _) -> Reply.json(path.endsWith("health") ? 408 : 200, body));
        var client = new ClusterClient(Endpoint.of(List.of(router.url())))) {
      new Readiness(Duration.ofMillis(50)).awaitHealth(client, "green", mayStillFill);
    }
  }
}
