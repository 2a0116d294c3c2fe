package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Lists;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeletedIndexLogTest {
  /** The newest round of the log when the index is deleted. */
  enum LastRound {
    NONE,
    OWN,
    OF_ANOTHER_CLUSTER
  }

  @ParameterizedTest
  @EnumSource
  void lastWritesAreShippedByARouterThatNeverSawTheIndex(LastRound last) {
    assertRestored("10s", run -> run.takeOver(last));
  }

  @Test
  void lastWritesAreShippedThoughEveryServerIsReplacedWithinAnInterval() {
    assertRestored("1m", run -> run.replaceServers(List.of()));
  }

  @Test
  void lastWritesAreShippedThoughEveryServerIsReplacedWhileNoRouterRuns() {
    assertRestored("1m", run -> run.replaceServers(run.cluster.routers));
  }

  @Test
  void latestHasLastWritesThatNoMemberHasKept() {
    assertRestored(
        "1m",
        run -> {
          run.replaceServers(run.cluster.routers);
          return "latest";
        });
  }

  @Test
  void listingsAreHeldUntilTheyAreShippedHoweverLongThatTakes() {
    BackupScript.play(
        run -> {
          run.begin("1m");
          run.unmounted(
              () -> {
                run.add(2);
                run.ok("DELETE", "/jobs", "");
                run.pass(8);
                assertThat(run.get("/_cluster/health")).contains("deleted [jobs]", "log_interval");
              });
          run.pass(8);
          assertThat(run.cluster.map().registry().toString()).doesNotContain("held/");
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void heldListingsStopNoDrainAndGoWithTheirLog() {
    BackupScript.play(
        run -> {
          run.begin("1m");
          IntStream.range(2, 100).forEach(run::add);
          run.unmounted(
              () -> {
                run.ok("DELETE", "/jobs", "");
                run.cluster.addMachine();
                run.pass(5);
                run.operator.drain(run.cluster.at(run.cluster.map().server(0)), 0);
                run.cluster.await(
                    () -> run.cluster.map().server(0).state() == ServerInfo.State.GONE,
                    SeededRun.RECOVERY_LIMIT,
                    () -> "the drain has not ended");
                assertThat(run.cluster.map().registry().toString()).contains("held/");
                run.ok("DELETE", "/_snapshot/r", "");
                assertThat(run.cluster.map().registry().toString()).doesNotContain("held/");
              });
        });
  }

  /** With the global state, and without. */
  private static void assertRestored(String interval, Function<Deletion, Object> events) {
    List.of(false, true).forEach(global -> new Deletion(interval, global, events).run());
  }

  private static final class Deletion extends SeededRun {
    private final ApiClient client = new ApiClient(cluster);
    private final String interval;
    private final boolean global;
    private final Function<Deletion, Object> events;

    /** The events add a listing after the snapshot, delete the index, and give a moment between. */
    Deletion(String interval, boolean global, Function<Deletion, Object> events) {
      super(1, _ -> {}, WholeNodes::new);
      HashOrder.follow(world);
      this.interval = interval;
      this.global = global;
      this.events = events;
    }

    @Override
    void play() {
      cluster.awaitRest(RECOVERY_LIMIT);
      ok("PUT", "/jobs/_doc/1", "{}");
      ok(
          "PUT",
          "/_snapshot/r",
          "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '%s'}}"
              .formatted(interval));
      ok("PUT", "/_snapshot/r/s?wait_for_completion", "");
      Object moment = events.apply(this);
      ok(
          "POST",
          "/_snapshot/r/s/_restore?wait_for_completion",
          "{'until': '%s', 'include_global_state': %s}".formatted(moment, global));
      assertThat(ok("GET", "/jobs/_count", "").path("count").asInt()).isEqualTo(2);
    }

    long takeOver(LastRound last) {
      var log =
          new Log(cluster.whole.storage().open(new Repository("r", "fs", Map.of("location", "r"))));
      int rounds = last == LastRound.NONE ? 0 : 1;
      cluster.await(() -> log.rounds().size() == rounds, RECOVERY_LIMIT, () -> "no round");
      long moment = addListing();
      cluster.routers.forEach(RouterProcess::kill);
      operator.order(new Command.DeleteIndex(cluster.map().indexes().getFirst().id()), _ -> {});
      cluster.await(() -> cluster.map().indexes().isEmpty(), RECOVERY_LIMIT, () -> "no deletion");
      assertThat(log.rounds()).hasSize(rounds);
      if (last == LastRound.OF_ANOTHER_CLUSTER) {
        log.append(Branch.UNLABELLED, moment, new Log.Round(List.of()));
      }
      startRouters();
      return moment;
    }

    long replaceServers(List<RouterProcess> stopped) {
      long moment = addListing();
      stopped.forEach(RouterProcess::kill);
      List<Integer> old = Lists.map(cluster.map().servers(), ServerInfo::id);
      while (cluster.servers.size() < 2 * old.size()) {
        cluster.addMachine();
      }
      cluster.await(
          () -> cluster.map().servers().size() == cluster.servers.size(),
          RECOVERY_LIMIT,
          () -> "a server has not joined");
      old.forEach(id -> operator.drain(cluster.at(cluster.map().server(id)), id));
      cluster.await(
          () ->
              cluster.map().groups().stream()
                  .flatMap(group -> group.inSync().stream())
                  .noneMatch(member -> old.contains(member.server())),
          RECOVERY_LIMIT,
          () -> "a drain has not ended");
      startRouters();
      assertThat(cluster.whole.time.millis() - moment).as("within the interval").isLessThan(55_000);
      ok("DELETE", "/jobs", "");
      return moment;
    }

    private long addListing() {
      ok("PUT", "/jobs/_doc/2", "{}");
      return cluster.whole.time.millis();
    }

    private void startRouters() {
      cluster.routers.forEach(RouterProcess::startIfDown);
      world.runFor(Duration.ofSeconds(2));
    }

    @Override
    void recreateIndex() {}

    private JsonNode ok(String method, String url, String body) {
      var answers = new ArrayList<Answer>();
      client.send(new Call(method, url, body.replace('\'', '"')), answers::add, () -> {});
      cluster.await(() -> !answers.isEmpty(), RECOVERY_LIMIT, () -> url + " has no reply");
      assertThat(answers.getFirst().status()).as("%s", answers).isLessThan(300);
      return answers.getFirst().json();
    }
  }
}
