package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that servers set aside have an export's lines, without its start and end. */
class DeletedIdsIT {
  private final TestCluster cluster = TestCluster.shared();

  @Test
  void aFileOfOnlyDeletedIdsLoads(@TempDir Path folder) throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("aside.jsonl"),
            "{\"_id\":\"x\",\"_version\":9,\"version_type\":\"external\",\"_deleted\":true}\n");

    assertThat(InProcess.run(new LoadCommand(), file, "--index", "jobs", "--url", cluster.url()))
        .isZero();

    assertThat(cluster.send("PUT", "/jobs/_doc/x?version=5&version_type=external", "{}").status())
        .isEqualTo(409);
  }
}
