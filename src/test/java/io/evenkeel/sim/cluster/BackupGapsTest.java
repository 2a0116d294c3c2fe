package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.blob.FolderBlobs;
import io.evenkeel.testing.KnownBug;
import java.io.File;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BackupGapsTest {
  @Test
  @KnownBug("lost-mount-looks-empty")
  void aFolderThatHasGoneIsAnOutage() {
    afterASnapshot(
        run -> {
          File root = ((FolderBlobs) run.blobs()).root().toFile();
          assertThat(root.renameTo(new File(root + "-away")) && root.mkdir()).isTrue();
          assertThatThrownBy(() -> new Archive(run.blobs()).ids()).isInstanceOf(ApiException.class);
        });
  }

  @Test
  @KnownBug("k5-snapshot-lacks-pipelines-and-templates")
  void theGlobalStateHasTheTemplates() {
    afterASnapshot(
        run -> {
          run.ok("DELETE", "/_index_template/months", "");
          run.ok("DELETE", "/jobs", "");
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'include_global_state': true}");
          assertThat(run.ok("GET", "/_index_template", "").toString()).contains("months");
        });
  }

  private static void afterASnapshot(Consumer<SnapshotRun> check) {
    new SnapshotRun(1) {
      @Override
      void play() {
        cluster.awaitRest(RECOVERY_LIMIT);
        ok("PUT", "/jobs", "");
        ok("PUT", "/_index_template/months", "{'index_patterns': ['month-*']}");
        ok("PUT", REPOSITORY, "{'type': 'fs', 'settings': {'location': 'r'}}");
        ok("PUT", REPOSITORY + "/s?wait_for_completion", "");
        check.accept(this);
      }
    }.run();
  }
}
