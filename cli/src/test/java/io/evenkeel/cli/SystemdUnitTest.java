package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SystemdUnitTest {
  private static final String UNIT = "conf/systemd/evenkeel@.service";

  @Test
  void nodesMayWriteInTheDefaultFolderOfSnapshotsAndInTheManuals() throws IOException {
    assertThat(find(UNIT, "(?m)^ReadWritePaths=(.*)").split(" "))
        .contains(
            "-" + find(UNIT, "--config (\\S+)") + "/snapshots",
            "-" + find("docs/snapshots.md", "\"folders\": \\[\"(.*?)\""));
  }

  private static String find(String file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(Path.of(file)))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
