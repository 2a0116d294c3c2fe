package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RareWordSuggestionsTest {
  @Test
  void aWordThatTheStatisticsLackIsOfferedAndNotCorrected() {
    play(
        run -> {
          // Over 100,000 words are in two listings each, which crowds out those in one.
          for (int listing = 0; listing < 204; listing++) {
            int first = listing / 2 * 1_000;
            add(
                run,
                IntStream.range(first, first + 1_000)
                    .mapToObj(n -> "w" + n)
                    .collect(joining(" ", "farmer ", "")));
          }
          add(run, "farrier");
          run.ok("POST", "/new/_refresh", "");

          assertThat(offered(run, "", "farrier")).isEmpty();
          assertThat(offered(run, "", "farier")).containsExactly("farmer 204", "farrier 1");
        });
  }

  @Test
  void aSearchOfOneServerIsOfferedTheWholeIndexsTerms() {
    play(
        run -> {
          List.of("packer", "palker", "panker", "parker", "pasker").forEach(word -> add(run, word));
          run.ok("POST", "/new/_refresh", "");

          for (int server = 0; server < run.cluster.servers.size(); server++) {
            assertThat(offered(run, "?preference=_only_nodes:server-" + server, "pawker"))
                .containsExactly("packer 1", "palker 1", "panker 1", "parker 1", "pasker 1");
          }
        });
  }

  private static void add(BackupScript run, String title) {
    assertThat(run.send("POST", "/new/_doc", "{'title': '" + title + "'}").status()).isEqualTo(201);
  }

  private static List<String> offered(BackupScript run, String parameters, String word) {
    return run.ok(
            "POST",
            "/new/_search" + parameters,
            "{'suggest': {'s': {'text': '%s', 'term': {'field': 'title'}}}}".formatted(word))
        .at("/suggest/s/0/options")
        .valueStream()
        .map(option -> option.path("text").asText() + " " + option.path("freq"))
        .toList();
  }
}
