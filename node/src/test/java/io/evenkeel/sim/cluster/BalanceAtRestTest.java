package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.DiskSpace.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With no writes, moves come to an end whatever states the servers are in. */
class BalanceAtRestTest {
  private enum Event {
    DRAIN,
    FULL_DISK,
    NEW_SERVER,
    NEW_SERVER_LOW_ON_DISK,
    LATE,
    AWAY,
    RETURN
  }

  static List<Integer> seeds() {
    int first = Integer.getInteger("evenkeel.firstSeed", 0);
    return range(first, first + Integer.getInteger("evenkeel.seeds", 4)).boxed().toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingMovesAndEveryWordIsLevel(int seed) {
    var random = new Random(31L * seed * seed + seed);
    int servers = random.nextInt(5, 7);
    var events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    List<Event> chosen = events.subList(0, 3);
    Words.play(
        servers,
        2 * servers,
        words -> {
          words.write(
              range(0, 120 * servers),
              _ -> random.ints(14, 0, 30).mapToObj(word -> "w" + word).collect(joining(" ")));
          words.refresh();
          var victims = new ArrayList<>(words.servers());
          Collections.shuffle(victims, random);
          for (Event event : chosen) {
            play(event, victims.removeLast(), words);
            words.run().pass(random.nextInt(4));
          }
          words.run().pass(90);

          long before = words.moved();
          words.run().pass(10);

          JsonNode report = words.ask("GET /_evenkeel/balance?size=1");
          String story = "%s on %d servers: %s".formatted(chosen, servers, report.path("worst"));
          assertThat(words.moved() - before).as("the moves at rest after %s", story).isZero();
          assertThat(report.at("/worst/ratio").asDouble()).as(story).isBetween(1.0, 1.3);
        });
  }

  private static void play(Event event, ServerProcess victim, Words words) {
    switch (event) {
      case DRAIN -> words.ask("POST /_evenkeel/drain/" + victim);
      case FULL_DISK -> victim.disk.space = Level.FULL;
      case NEW_SERVER -> words.run().cluster.addServer();
      case NEW_SERVER_LOW_ON_DISK -> words.run().cluster.addServer().disk.space = Level.LOW;
      case LATE -> {
        victim.node.pause();
        words.run().pass(4);
        victim.node.resume();
      }
      case AWAY -> victim.kill();
      case RETURN -> {
        victim.kill();
        words.run().pass(5);
        var _ = words.offer(range(10_000, 10_200), _ -> "cook");
        victim.start();
      }
    }
  }
}
