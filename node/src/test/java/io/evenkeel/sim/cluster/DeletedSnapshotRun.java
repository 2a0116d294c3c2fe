package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Sweep;
import io.evenkeel.snapshot.work.Workshop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * Deletes a snapshot at each step of its restore, straight from the repository. Another cluster can
 * do that at any time, and so can a request that looked for restores just before this began.
 */
final class DeletedSnapshotRun extends SnapshotRun {
  /** The work that nodes have asked of each other in this restore, and its results. */
  private final StringBuilder work = new StringBuilder();

  private int listings;

  DeletedSnapshotRun(long seed) {
    super(seed);
  }

  @Override
  void play() {
    cluster.awaitRest(RECOVERY_LIMIT);
    ok("PUT", "/jobs", "");
    ok("PUT", REPOSITORY, "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '1s'}}");
    world.filter(
        (_, _, message) -> {
          if (message instanceof Wrapper wrapper
              && wrapper.content() instanceof Record content
              && content.getClass().getEnclosingClass() == Workshop.class) {
            work.append(content);
          }
          return false;
        });
    for (boolean toMoment : new boolean[] {false, true}) {
      assertThat(restore(toMoment, () -> jobs() > 1)).isEqualTo(404);
      assertThat(restore(toMoment, () -> cluster.map().indexes().size() > 1)).isEqualTo(500);
      assertThat(restore(toMoment, () -> work.indexOf("Load[") >= 0)).isEqualTo(500);
      assertThat(restore(toMoment, () -> work.indexOf("Counted[") >= 0)).isEqualTo(200);
    }
    assertThat(restore(true, () -> work.indexOf("Fold[") >= 0)).isEqualTo(500);
  }

  /** Returns the status, once it has seen that the index is whole or absent. */
  private int restore(boolean toMoment, BooleanSupplier deletesNow) {
    ok("POST", "/jobs/_bulk", "{'index': {'_id': '%d'}}\n{}\n".formatted(listings++));
    ok("PUT", REPOSITORY + "/monday?wait_for_completion", "{'indices': 'jobs'}");
    Long until = null;
    if (toMoment) {
      world.runFor(Duration.ofSeconds(2));
      ok("POST", "/jobs/_bulk", "{'index': {'_id': '%d'}}\n{}\n".formatted(listings++));
      until = cluster.whole.time.millis();
      world.runFor(Duration.ofSeconds(2));
    }
    work.setLength(0);
    var reply = new AtomicReference<Answer>();
    client.send(
        call(
            "POST",
            REPOSITORY + "/monday/_restore?wait_for_completion",
            "{'rename_pattern': '.+', 'rename_replacement': 'copy', 'until': %s}".formatted(until)),
        reply::set,
        () -> {});
    assertThat(world.runUntil(deletesNow, RECOVERY_LIMIT)).isTrue();
    var archive = new Archive(blobs());
    archive.ids().forEach(archive::delete);
    var _ = Sweep.run(archive);
    cluster.await(() -> reply.get() != null, RECOVERY_LIMIT, () -> "the restore has no reply");

    if (reply.get().status() == 200) {
      assertThat(ok("GET", "/copy/_count", "").path("count").asInt()).isEqualTo(listings);
      ok("DELETE", "/copy", "");
      return 200;
    }
    assertThat(reply.get().json().at("/error/reason").asText())
        .isIn("[r:monday] is missing", "[r:monday] cannot be restored: [monday] has been deleted");
    assertThat(ok("GET", "/_recovery", "").has("copy")).isFalse();
    return reply.get().status();
  }
}
