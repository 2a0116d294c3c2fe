package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.Words.play;
import static java.util.stream.Collectors.joining;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Balance through drains, full disks, growth and the return of a server. */
class BalanceInOperationsTest {
  private static final double PROMISE = 1.3;

  @Test
  void aDrainingServerTakesNoMoreOfAnUploadThanTheOthers() {
    whileTheLastDrains(words -> words.write(range(10_000, 10_900), _ -> "remote"));
  }

  @Test
  void norOfAWordThatEditsBring() {
    whileTheLastDrains(
        words -> words.write(words.idsOn(words.servers().getLast(), 300), _ -> "remote"));
  }

  @Test
  void norOfOneThatTheOthersLose() {
    whileTheLastDrains(
        "remote cook",
        words -> {
          int[] ids =
              words.servers().stream()
                  .limit(5)
                  .flatMapToInt(each -> words.idsOn(each, 250))
                  .toArray();
          words.write(Arrays.stream(ids), _ -> "cook");
        });
  }

  private static void whileTheLastDrains(Consumer<Words> writes) {
    whileTheLastDrains("cook", writes);
  }

  private static void whileTheLastDrains(String title, Consumer<Words> writes) {
    play(
        6,
        24,
        words -> {
          words.write(range(0, 3_000), _ -> title);
          words.refresh();
          words.ask("POST /_evenkeel/drain/" + words.servers().getLast());

          writes.accept(words);
          words.ask("POST /a/_refresh");

          List<Integer> counts = words.counts("remote", words.servers());
          double mean = counts.stream().mapToInt(count -> count).sum() / 5.0;
          assertThat(mean).isGreaterThan(32);
          assertThat((double) counts.getLast())
              .as("the draining server's part of %s", counts)
              .isLessThanOrEqualTo(PROMISE * mean);
        });
  }

  @Test
  void listingsComeToRestOnceAFullServerHasHandedItsGroupsOver() {
    var random = new Random(1);
    play(
        4,
        8,
        words -> {
          words.write(
              range(0, 480),
              _ -> random.ints(14, 0, 30).mapToObj(word -> "w" + word).collect(joining(" ")));
          words.refresh();
          ServerProcess full = words.servers().getLast();
          int id = full.entryIn(words.run().cluster.map()).id();
          full.disk.space = Level.FULL;
          words
              .run()
              .cluster
              .await(
                  () -> words.run().cluster.map().groupsOf(id).isEmpty(),
                  SeededRun.RECOVERY_LIMIT,
                  () -> "the full server keeps groups");
          words.run().pass(20);

          long before = words.moved();
          words.run().pass(5);

          assertThat(before).isPositive();
          assertThat(words.moved() - before).as("the moves at rest").isZero();
        });
  }

  @Test
  void aNewServerIsStillFillingAfterTheOldOnesWereDown() {
    play(
        3,
        6,
        words -> {
          words.write(range(0, 900), _ -> "cook");
          words.refresh();
          SimCluster cluster = words.run().cluster;
          List<ServerProcess> old = List.copyOf(words.servers());
          ServerProcess added = cluster.addServer();
          assertThat(
                  cluster.world.runUntil(
                      () ->
                          added.entryIn(cluster.map()) != null
                              && added.entryIn(cluster.map()).filling(),
                      Duration.ofSeconds(10)))
              .isTrue();

          old.forEach(ServerProcess::kill);
          words.run().pass(15);

          ClusterMap map = cluster.map();
          ServerInfo entry = added.entryIn(map);
          assertThat(map.groups()).noneMatch(group -> map.serves(entry.id(), group));
          assertThat(entry.filling()).as("the empty server is filling").isTrue();
        });
  }

  @Test
  void oneOf25ServersJoinsAtOnceIfTheWordsAreLevel() {
    play(
        25,
        50,
        words -> {
          words.write(range(0, 2_500), _ -> "cook");
          words.refresh();
          ServerProcess away = words.servers().get(7);
          away.node.pause();
          words.run().pass(4);
          words.write(range(2_500, 2_800), _ -> "cook");
          assertThat(away.entryIn(words.run().cluster.map()).live()).isFalse();

          away.node.resume();
          long returnedNanos = words.run().world.nowNanos();
          words.awaitTakeover(List.of(away));
          var wait = Duration.ofNanos(words.run().world.nowNanos() - returnedNanos);

          assertThat(words.ratio("cook", words.servers())).isLessThan(1.2);
          assertThat(wait).as("the wait to join").isLessThan(Duration.ofSeconds(5));
        });
  }

  @Test
  void aWordIsLevelWhenTheLastOfTwoServersHasReturned() {
    play(
        5,
        10,
        words -> {
          ServerProcess first = words.servers().get(3);
          ServerProcess last = words.servers().getLast();
          first.kill();
          words.run().pass(1);
          words.write(range(0, 600), _ -> "cook");
          last.kill();

          first.start();
          words.awaitTakeover(List.of(first));
          words.write(range(600, 1_200), _ -> "nurse");
          last.start();
          words.awaitTakeover(List.of(last));

          assertThat(words.ratio("cook", words.servers())).isLessThanOrEqualTo(PROMISE);
          assertThat(words.ratio("nurse", words.servers())).isLessThanOrEqualTo(PROMISE);
        });
  }

  @Test
  void aServerThatLacksManyListingsIsInSyncLongBeforeItTakesOver() {
    play(
        4,
        8,
        words -> {
          ServerProcess away = words.servers().getLast();
          away.kill();
          words.run().pass(1);
          words.write(range(0, 2_000), _ -> "cook");

          away.start();
          words.awaitJoin(away);
          assertThat(away.entryIn(words.run().cluster.map()).isReturning()).isTrue();
          assertThat(words.ratio("cook", words.servers())).isGreaterThan(PROMISE);
          assertThat(words.ask("GET /_cluster/health").path("problems").toString())
              .contains("Returning: " + away);
          assertThat(words.ask("GET /_evenkeel/status").findValuesAsText("covered"))
              .containsOnlyOnce("true");

          words.awaitTakeover(List.of(away));
          assertThat(words.ratio("cook", words.servers())).isLessThanOrEqualTo(PROMISE);
        });
  }

  /** No neighbour can cover for them, so they answer before the word is level. */
  @Test
  @KnownBug(value = "unlevel-at-a-return", failsAt = "the ratio at the return")
  void aWordIsLevelWhenAllServersStartAfterOneHadBeenAway() {
    play(
        4,
        8,
        words -> {
          words.servers().getLast().kill();
          words.run().pass(5);
          words.write(range(0, 600), _ -> "cook");
          words.refresh();

          words.servers().forEach(ServerProcess::kill);
          words.servers().forEach(ServerProcess::start);
          words.servers().forEach(words::awaitJoin);

          assertThat(words.ratio("cook", words.servers()))
              .as("the ratio at the return")
              .isLessThanOrEqualTo(PROMISE);
        });
  }

  @Test
  void listingsOfOneGroupThatShareManyRareWordsAreAllTaken() {
    var random = new Random(1);
    play(
        6,
        12,
        words -> {
          words.write(range(0, 600), _ -> "cook");
          words.refresh();
          var ranges = words.run().cluster.map().ranges();
          IntStream ids =
              IntStream.iterate(2_000, id -> id + 1)
                  .filter(id -> ranges.groupOf(Hashes.of(Integer.toString(id))) == 0);

          words.write(
              ids.limit(280),
              _ ->
                  random
                      .ints(0, 40)
                      .distinct()
                      .limit(20)
                      .mapToObj(word -> "w" + word)
                      .collect(joining(" ")));
        });
  }

  @Test
  @KnownBug(value = "balance-refuses-valid-writes", failsAt = "the refused edits")
  void editsThatCrowdAServerAreTakenWhileTheCoordinatorsAreDown() {
    play(
        4,
        8,
        words -> {
          words.write(range(0, 600), _ -> "cook");
          words.refresh();
          int[] ids = words.idsOn(words.servers().getFirst(), 100).toArray();
          range(0, 3).forEach(words.run().cluster.coordinators::kill);
          words.run().pass(5);
          words.write(Arrays.stream(ids), _ -> "cook");

          JsonNode reply = words.offer(Arrays.stream(ids), _ -> "remote cook");

          assertThat(reply.findValuesAsText("status")).hasSize(100).isSubsetOf("200", "429");
          assertThat(reply.findValuesAsText("reason")).as("the refused edits").isEmpty();
        });
  }
}
