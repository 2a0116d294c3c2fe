package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.runtime.Address;
import io.evenkeel.snapshot.blob.FolderBlobs;
import io.evenkeel.snapshot.blob.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryOutageTest {
  private static final String PLAIN = "{'type': 'fs', 'settings': {'location': 'r'}}";

  @Test
  void aLogSaysThatItsFolderHasGoneAndLosesNothing() {
    play(
        run -> {
          run.begin("1s");
          run.unmounted(
              () -> {
                run.add(2);
                run.pass(6);
                assertThat(run.get("/_cluster/health")).contains("not being shipped", "mounted");
                assertThat(run.ok("GET", "/_snapshot/r/_log", "").path("reason").asText())
                    .contains("mounted");
                run.ok("DELETE", "/jobs", "");
                run.pass(3);
              });
          run.pass(3);
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  @Test
  void nothingFoundsARepositoryAgainWhileItIsRegistered() {
    play(
        run -> {
          run.ok("PUT", "/_snapshot/r", PLAIN);
          run.unmounted(
              () -> {
                assertThat(run.send("GET", "/_snapshot/r/_all", "").status()).isEqualTo(500);
                assertThat(run.send("PUT", "/_snapshot/r/s", "").status()).isEqualTo(500);
                assertThat(run.send("PUT", "/_snapshot/r", PLAIN).status()).isEqualTo(500);
                assertThat(run.send("PUT", "/_snapshot/other", PLAIN).status()).isEqualTo(500);
              });
          run.snapshot();
        });
  }

  @Test
  void aFolderThatWasEmptiedOnPurposeCanBeRegisteredAnew() {
    play(
        run -> {
          run.ok("PUT", "/_snapshot/r", PLAIN);
          assertThat(((FolderBlobs) run.blobs()).root().resolve("snapshots").toFile().delete())
              .isTrue();
          run.ok("DELETE", "/_snapshot/r", "");
          run.ok("PUT", "/_snapshot/r?verify=false", PLAIN);
          run.snapshot();
        });
  }

  @Test
  void anEmptyReadonlyFolderHidesNoOtherRepositorysStatus() {
    play(
        run -> {
          run.begin("1s");
          assertThat(((FolderBlobs) run.blobs()).root().resolveSibling("theirs").toFile().mkdir())
              .isTrue();
          run.ok(
              "PUT",
              "/_snapshot/theirs",
              "{'type': 'fs', 'settings': {'location': 'theirs', 'readonly': true}}");

          Answer answer = run.send("GET", "/_snapshot/_status", "");

          assertThat(answer.status()).as("the status of all snapshots: %s", answer).isEqualTo(200);
          assertThat(run.ok("GET", "/_snapshot/theirs/_all", "").path("snapshots")).isEmpty();
        });
  }

  @Test
  void aLostMountIsAnOutageForAReaderTooButHidesNoStatus() {
    play(
        run -> {
          run.begin("1s");
          run.ok(
              "PUT",
              "/_snapshot/reader",
              "{'type': 'fs', 'settings': {'location': 'r', 'readonly': true}}");
          run.unmounted(
              () -> {
                assertThat(run.send("GET", "/_snapshot/reader/_all", "").status()).isEqualTo(500);
                assertThat(run.send("GET", "/_snapshot/_status", "").status()).isEqualTo(200);
              });
        });
  }

  @Test
  void aMomentThatALateLogHasYetToReachMayBeAskedForAgain() {
    play(
        run -> {
          run.begin("1s");
          Address server = run.cluster.servers.getFirst().address;
          long moment = run.add(2);
          run.world.filter(
              (_, to, message) -> to.equals(server) && message.toString().contains("Ship["));
          assertThat(run.restore(moment).status()).isEqualTo(503);
          run.world.filter((_, _, _) -> false);
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
        });
  }

  @Test
  void aRestoreOutwaitsALostMount() {
    play(
        run -> {
          Supplier<Answer> restore = beginRestore(run);
          run.unmounted(() -> run.pass(5));
          assertRestored(run, restore.get());
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"folders\": [", "{\"folders\": [\"other\"]}"})
  void aRestoreOutwaitsSettingsThatAreBeingRewritten(String meanwhile) {
    play(
        run -> {
          String whole = "{\"folders\": [\"mnt\"]}";
          allow(run, whole);
          Supplier<Answer> restore = beginRestore(run);
          allow(run, meanwhile);
          run.pass(5);
          allow(run, whole);
          assertRestored(run, restore.get());
        });
  }

  private static Supplier<Answer> beginRestore(BackupScript run) {
    run.ok("PUT", "/_snapshot/r", PLAIN);
    run.snapshot();
    run.ok("DELETE", "/jobs", "");
    return run.sendUntil(
        SnapshotRun.call("POST", "/_snapshot/r/s/_restore?wait_for_completion", ""),
        () -> !run.cluster.map().indexes().isEmpty());
  }

  private static void assertRestored(BackupScript run, Answer answer) {
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    assertThat(run.ok("GET", "/jobs/_count", "").path("count").asInt()).isOne();
  }

  private static void allow(BackupScript run, String text) {
    try {
      Files.writeString(
          requireNonNull(run.cluster.whole.storage().settings()).resolve(Storage.FILE), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
