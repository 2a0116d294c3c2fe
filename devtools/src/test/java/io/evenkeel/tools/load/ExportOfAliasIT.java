package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportOfAliasIT {
  private static String url;

  @TempDir Path folder;

  @BeforeAll
  static void createTwoCustomersListings() {
    TestCluster cluster = TestCluster.shared();
    url = "--url=" + cluster.url();
    String aliases =
        """
        {"aliases": {"everything": {}, "board": {"filter": {"term": {"customer": 1}}}}}
        """;
    cluster.send("PUT", "/jobs", aliases).orThrow();
    cluster.send("PUT", "/jobs/_doc/1", "{\"customer\": 1}").orThrow();
    cluster.send("PUT", "/jobs/_doc/2", "{\"customer\": 2}").orThrow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"board", "boa*", "board,board"})
  void aFilteredAliasIsRefused(String name) {
    Path file = folder.resolve("export");

    Launcher.Outcome outcome = Launcher.run("export", file, "--index=" + name, url);

    assertThat(outcome.exit()).isNotZero();
    assertThat(outcome.err()).contains("filtered alias");
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "everything"})
  void itsIndexAndAPlainAliasAreExported(String name) {
    assertThat(Launcher.succeed("export", folder.resolve("export"), "--index=" + name, url))
        .contains("Exported 2 listings");
  }
}
