package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where four healthy servers leave a word above 1.3x, or hold writes up to prevent that. */
class BalanceLimitsTest {
  private static final int SERVERS = 4;
  private static final double PROMISE = 1.3;
  private static final String NURSE = "{'tag': 'nurse'}";
  private static final String MAPPING =
      "{'mappings': {'properties': {'tag': {'type': 'keyword'}, 'text': {'type': 'text', 'index': false}}}}";

  private BackupScript run;

  @Test
  @KnownBug(value = "word-of-one-group", failsAt = "the busiest server's ratio")
  void aWordWhoseListingsAreAllInOneGroupIsLevel() {
    play(
        () -> {
          var ranges = run.cluster.map().ranges();
          IntStream ids =
              IntStream.iterate(0, id -> id + 1)
                  .filter(id -> ranges.groupOf(Hashes.of(Integer.toString(id))) == 0);
          write(ids.limit(200), _ -> NURSE);
          run.pass(60);

          assertThat(ratioOfNurses(200))
              .as("the busiest server's ratio")
              .isLessThanOrEqualTo(PROMISE);
        });
  }

  @Test
  void aWordThatCameWhileAServerWasAwayIsLevelAtItsReturn() {
    play(() -> assertThat(ratioAtAReturn()).isLessThanOrEqualTo(PROMISE));
  }

  private double ratioAtAReturn() {
    ServerProcess away = run.cluster.servers.getLast();
    int id = away.entryIn(run.cluster.map()).id();
    away.kill();
    run.pass(2);
    write(IntStream.range(0, 400), _ -> NURSE);
    assertThat(run.cluster.map().groups()).anyMatch(group -> group.awaits(id));
    away.start();
    assertThat(run.world.runUntil(this::isWhole, Duration.ofMinutes(1))).isTrue();
    return ratioOfNurses(400);
  }

  private boolean isWhole() {
    ClusterMap map = run.cluster.map();
    return map.groups().stream().allMatch(group -> map.serving(group).size() == 3)
        && map.servers().stream().noneMatch(ServerInfo::isReturning);
  }

  @Test
  @KnownBug(value = "redefinition-refuses-writes-and-ends-uneven", failsAt = "a write's wait")
  void longListingsAreWrittenWithinASecondWhileTheirWordsBecomeSearchable() {
    var random = new Random(1);
    IntFunction<String> listing =
        _ ->
            random
                .doubles(500)
                .mapToObj(draw -> "w" + (int) (8_000 * draw * draw))
                .collect(joining(" ", "{'text': '", "'}"));
    play(
        () -> {
          for (int first = 0; first < 3_500; first += 500) {
            write(IntStream.range(first, first + 500), listing);
          }
          Supplier<Answer> redefinition =
              run.send(
                  0,
                  Caller.LOCAL,
                  "POST /a/_redefine {'mappings': {'properties': {'text': {'type': 'text'}}}}");
          for (int id = 0; id < 300; id++) {
            long sentNanos = run.world.nowNanos();
            run.ok(Caller.LOCAL, "PUT /a/_doc/%d %s".formatted(id, listing.apply(id)));
            assertThat(Duration.ofNanos(run.world.nowNanos() - sentNanos))
                .as("a write's wait")
                .isLessThan(Duration.ofSeconds(1));
            run.world.runFor(Duration.ofMillis(100));
          }
          assertThat(redefinition.get().status()).isEqualTo(200);
        });
  }

  private double ratioOfNurses(int listings) {
    JsonNode report = run.ok("GET", "/_evenkeel/balance?index=a&word=tag=nurse", "");
    IntSummaryStatistics counts =
        report.path("counts").valueStream().mapToInt(JsonNode::asInt).summaryStatistics();
    assertThat(counts.getSum()).as("%s", report).isEqualTo(listings);
    return counts.getMax() * (double) SERVERS / listings;
  }

  private void write(IntStream ids, IntFunction<String> listing) {
    String lines =
        ids.mapToObj(id -> "{'index': {'_id': '%d'}}\n%s\n".formatted(id, listing.apply(id)))
            .collect(joining());
    JsonNode reply = run.ok(Caller.LOCAL, "POST /a/_bulk " + lines);
    assertThat(reply.path("errors").asBoolean()).as("errors").isFalse();
  }

  private void play(Runnable events) {
    prepare(events);
    run.run();
  }

  private void prepare(Runnable events) {
    run =
        new BackupScript(
            _ -> new SimCluster.Shape(3, SERVERS, 1, 8, 3, 1),
            _ -> {
              run.ok("PUT", "/a", MAPPING);
              run.pass(5);
              events.run();
            });
  }
}
