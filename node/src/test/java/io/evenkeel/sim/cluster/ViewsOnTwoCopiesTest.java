package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.SeededRun.RECOVERY_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.map.Group;
import io.evenkeel.replication.AwaitCheckpoint.Reached;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One of two members begins a point in time alone, and is then replaced. No disk is lost. */
class ViewsOnTwoCopiesTest {
  private static final String OPEN = "POST /jobs/_search/point_in_time?keep_alive=1h";

  private BackupScript run;
  private ServerProcess away;
  private ServerProcess opener;

  @Test
  void oneThatIsStillOpeningIsRefusedAndTheNextWorks() {
    play(
        () -> {
          RouterProcess slow = run.cluster.routers.getLast();
          run.world.filter(
              (_, _, message) -> {
                if (message instanceof Wrapper reply && reply.content() instanceof Reached) {
                  slow.node.pause(); // The view has its start, and no seal yet.
                }
                return false;
              });
          Supplier<Answer> opening = run.send(1, Caller.LOCAL, OPEN);
          run.world.runUntil(slow.node::isPaused, RECOVERY_LIMIT);
          run.world.filter((_, _, _) -> false);
          editAndReplaceTheOpener();
          slow.node.resume();

          assertThat(opening.get().status()).isEqualTo(503);
          assertThat(search(run.send(1, Caller.LOCAL, OPEN).get()).status()).isEqualTo(200);
        });
  }

  /** The joiner would hear of it within 2 s. Losing that word stands for a quicker failure. */
  @Test
  @KnownBug(value = "view-stays-with-a-replaced-member", failsAt = "the page")
  void oneThatIsOpenDoesNotEnd() {
    play(
        () -> {
          run.world.filter(
              (_, _, message) ->
                  message instanceof Wrapper ask
                      && ask.content().getClass().getSimpleName().equals("ViewsInUse"));
          Answer opened = run.send(1, Caller.LOCAL, OPEN).get();
          editAndReplaceTheOpener();

          Answer page = search(opened);
          assertThat(page.status()).as("the page: %s", page).isIn(200, 503);
        });
  }

  private void play(Runnable events) {
    run =
        new BackupScript(
            _ -> new SimCluster.Shape(1, 3, 1, 3, 2, 2),
            _ -> {
              leaveACopyOnTheThirdServer();
              away = inSync().getFirst();
              opener = inSync().getLast();
              away.kill();
              events.run();
              opener.startIfDown();
            });
    run.run();
  }

  /** It will then join by the log, which has no pins. */
  private void leaveACopyOnTheThirdServer() {
    ServerProcess member = inSync().getFirst();
    member.kill();
    run.pass(10);
    member.start();
    run.cluster.await(
        () -> inSync().contains(member) && group().owners().size() == 2 && inSync().size() == 2,
        RECOVERY_LIMIT,
        () -> "it is not back");
  }

  private void editAndReplaceTheOpener() {
    run.world.runUntil(() -> inSync().size() == 2 && !inSync().contains(away), RECOVERY_LIMIT);
    run.ok(Caller.LOCAL, "PUT /jobs/_doc/1 {}");
    opener.kill();
    away.start();
    run.world.runUntil(() -> inSync().contains(away), RECOVERY_LIMIT);
  }

  private Answer search(Answer opened) {
    assertThat(opened.status()).as("%s", opened).isEqualTo(200);
    return run.send(
        "POST", "/_search", "{'pit': {'id': %s}}".formatted(opened.json().get("pit_id")));
  }

  private Group group() {
    return run.cluster.map().groupOf(Hashes.of("1"));
  }

  private List<ServerProcess> inSync() {
    return group().inSyncServers().stream()
        .map(id -> run.cluster.at(run.cluster.map().server(id)))
        .toList();
  }
}
