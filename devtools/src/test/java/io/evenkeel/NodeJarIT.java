package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;

/** A node runs without the tools and their libraries. */
class NodeJarIT {
  @Test
  void theJarThatARunningServerUsesHasNoTools() throws IOException {
    var pidFile = TestCluster.shared().local().node("server-0").pidFile();
    long pid = Long.parseLong(Files.readString(pidFile).strip());
    String command = ProcessHandle.of(pid).orElseThrow().info().commandLine().orElseThrow();

    try (var jar = new JarFile(command.replaceFirst(".* -jar (.*?\\.jar) .*", "$1"))) {
      assertThat(jar.stream().map(ZipEntry::getName))
          .contains("io/evenkeel/server/Server.class")
          .noneMatch(name -> name.startsWith("io/evenkeel/tools/"));
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("rocksdbjni")
          .doesNotContain("evenkeel-", "commons-csv", "woodstox", "bcprov", "jline");
    }
  }
}
