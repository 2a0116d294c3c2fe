package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class InterruptedRestoreTest {
  @Test
  void aTakeoverBeforeAllIndexesExistOpensNoEmptyOne() {
    new Restore(Restore::takeOverEarly).run();
  }

  @Test
  void anotherIndexOfTheSameNameDoesNotPassForTheRestoredOne() {
    new Restore(Restore::replaceIndex).run();
  }

  @Test
  void theListOfRecoveriesPassesOverAnIndexThatIsBeingDeleted() {
    BackupScript.play(
        run -> {
          var replies = new ArrayList<Supplier<Answer>>();
          for (int millis = 0; millis < 100; millis++) {
            replies.add(
                run.send(0, Caller.LOCAL, millis == 30 ? "DELETE /jobs" : "GET /_recovery"));
            run.world.runFor(Duration.ofMillis(1));
          }
          assertThat(replies).map(Supplier::get).allMatch(reply -> reply.status() == 200);
        });
  }

  private static final class Restore extends SnapshotRun {
    private static final List<String> NAMES = List.of("a", "b", "c", "d");

    private final Consumer<Restore> events;
    private final List<Answer> replies = new ArrayList<>();

    Restore(Consumer<Restore> events) {
      super(1);
      this.events = events;
    }

    @Override
    void play() {
      cluster.awaitRest(RECOVERY_LIMIT);
      NAMES.forEach(name -> ok("POST", "/" + name + "/_bulk", "{'index': {'_id': '1'}}\n{}\n"));
      ok("PUT", REPOSITORY, "{'type': 'fs', 'settings': {'location': 'r'}}");
      ok("PUT", REPOSITORY + "/s?wait_for_completion", "");
      ok("DELETE", "/" + String.join(",", NAMES), "");
      events.accept(this);
    }

    void takeOverEarly() {
      begin("*");
      Address first =
          cluster.routers.stream()
              .map(router -> router.node.self())
              .filter(this::runsTheJob)
              .findAny()
              .orElseThrow();
      List<Address> servers = Lists.map(cluster.map().servers(), ServerInfo::address);
      cut(
          first,
          cluster.addresses().stream()
              .filter(other -> !other.equals(first) && !servers.contains(other))
              .toList());
      until(() -> !runsTheJob(first));
      world.heal();
      // The second router's writes wait while the first goes on creating.
      cluster.routers.stream()
          .map(router -> router.node.self())
          .filter(this::runsTheJob)
          .forEach(second -> cut(second, servers));
      world.runFor(Duration.ofSeconds(3));
      world.heal();

      if (reply().status() == 200) {
        assertWhole();
      } else {
        assertThat(ok("GET", "/_recovery", "")).isEmpty();
      }
    }

    void replaceIndex() {
      begin("a");
      client.send(
          call("DELETE", "/a", ""),
          _ -> client.send(call("PUT", "/a", ""), _ -> {}, () -> {}),
          () -> {});
      assertThat(reply().json().at("/error/reason").asText())
          .contains("index [a] was deleted meanwhile");
      until(client::idle);
      assertThat(ok("GET", "/a/_count", "").path("count").asInt()).isZero();
    }

    private void assertWhole() {
      NAMES.forEach(
          name ->
              assertThat(ok("GET", "/" + name + "/_count", "").path("count").asInt())
                  .as(name)
                  .isOne());
    }

    private void cut(Address node, List<Address> others) {
      for (Address other : others) {
        world.cut(node, other);
        world.cut(other, node);
      }
    }

    private boolean runsTheJob(Address router) {
      return cluster.map().registry().values().stream()
          .anyMatch(job -> job.contains("\"" + router + "\""));
    }

    private void begin(String indexes) {
      client.send(
          call(
              "POST",
              REPOSITORY + "/s/_restore?wait_for_completion",
              "{'indices': '" + indexes + "'}"),
          replies::add,
          () -> {});
      until(() -> !cluster.map().indexes().isEmpty());
    }

    private Answer reply() {
      until(() -> !replies.isEmpty());
      return replies.getFirst();
    }

    private void until(BooleanSupplier condition) {
      assertThat(world.runUntil(condition, RECOVERY_LIMIT)).isTrue();
    }
  }
}
