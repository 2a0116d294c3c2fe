package io.evenkeel.rest.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertsIT {
  private static final String RULES = "conf/prometheus/alerts.yml";

  @Test
  void promtoolAcceptsTheRulesAndSeesEachFire() throws Exception {
    for (String arguments :
        List.of("check rules " + RULES, "test rules devtools/src/test/resources/alerts-test.yml")) {
      Process promtool =
          new ProcessBuilder(("promtool " + arguments).split(" "))
              .redirectErrorStream(true)
              .start();
      String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
      assertThat(promtool.waitFor()).as(output).isZero();
    }
  }

  @Test
  void aRouterGivesEveryMetricThatTheRulesName() throws IOException {
    TestCluster cluster = TestCluster.shared();
    cluster
        .client()
        .send(
            Request.ndjson(
                "/jobs/_bulk?refresh", "{\"index\":{}}\n{\"title\":\"nurse\"}\n".repeat(1000)))
        .orThrow();
    Supplier<String> scrape = () -> cluster.send("GET", "/metrics", "").orThrow().text();
    assertThat(
            Wait.until(
                Duration.ofSeconds(30),
                () ->
                    scrape
                        .get()
                        .matches(
                            "(?s).*\nevenkeel_listings 1000.0\n.*\nevenkeel_worst_word_ratio 1\\..*")))
        .isTrue();

    String metrics = scrape.get();
    assertThat(Pattern.compile("evenkeel_\\w+").matcher(Files.readString(Path.of(RULES))).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name.group() + "[ {]"));
    assertThat(metrics.lines().filter(line -> line.matches("evenkeel_coordinator_leads.* 1.0")))
        .hasSize(1);
    assertThat(metrics).contains("evenkeel_copies{state=\"in_sync\"} 72.0");
  }
}
