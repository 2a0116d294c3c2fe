package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.Words.play;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A complete answer is scored by the counts of all listings, whoever is or was away. */
class ScoresInAnOutageTest {
  @Test
  void editsChangeTheWeightsWhileAServerIsAway() {
    play(
        3,
        6,
        words -> {
          words.write(range(0, 120), id -> id < 10 ? "vet" : "cook");
          words.refresh();
          assertThat(words.score(0, "vet")).isCloseTo(bm25(10, 120), withinPercentage(1));
          words.servers().getLast().kill();
          words.run().pass(10);

          words.write(range(60, 120), _ -> "porter");
          words.refresh();

          assertThat(words.ask("GET /a/_count?q=title:porter").path("count").asInt()).isEqualTo(60);
          assertThat(words.score(0, "porter"))
              .as("the word that became common")
              .isCloseTo(bm25(60, 120), withinPercentage(2));
        });
  }

  @Test
  void growthWhileAServerIsAwayIsCountedWithItsListings() {
    play(
        3,
        6,
        words -> {
          words.write(range(0, 120), id -> id < 60 ? "vet" : "cook");
          words.refresh();
          assertThat(words.score(0, "vet")).isCloseTo(bm25(60, 120), withinPercentage(1));
          words.servers().getLast().kill();
          words.run().pass(10);

          words.write(range(120, 240), _ -> "porter");
          words.refresh();

          assertThat(words.ask("GET /a/_count").path("count").asInt()).isEqualTo(240);
          assertThat(words.score(0, "vet"))
              .as("the old listings' word")
              .isCloseTo(bm25(60, 240), withinPercentage(2));
        });
  }

  /** Servers 0 to 2 share a machine, and so a zone. They start before the others. */
  @Test
  void aRouterThatStartsAfterAZonesLossScoresAsOneThatRanOn() {
    BackupScript story =
        Words.story(
            new SimCluster.Shape(3, 9, 3, 9, 3, 2),
            words -> {
              words.write(range(0, 270), id -> id == 0 ? "vet" : "cook");
              words.refresh();
              words.servers().stream()
                  .filter(server -> server.zone() == 0)
                  .forEach(ServerProcess::kill);
              words.run().pass(15);

              RouterProcess restarted = words.run().cluster.routers.get(1);
              restarted.kill();
              restarted.startIfDown();
              words.run().pass(15);

              assertThat(words.score(0, "vet")).isCloseTo(bm25(1, 270), withinPercentage(1));
              assertThat(words.score(1, "vet"))
                  .as("the router that started")
                  .isCloseTo(bm25(1, 270), withinPercentage(1));
            });
    List<ServerProcess> later = story.cluster.servers.subList(3, 9);
    later.forEach(ServerProcess::kill);
    story.world.after(Duration.ofSeconds(4), () -> later.forEach(ServerProcess::start));
    story.run();
  }

  /** Every title has one word. */
  private static double bm25(int withWord, int listings) {
    return Math.log(1 + (listings - withWord + 0.5) / (withWord + 0.5)) / 2.2;
  }
}
