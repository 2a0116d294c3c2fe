package io.evenkeel.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadAndExportIT {
  private final TestCluster cluster = TestCluster.shared();
  private final String url = "--url=" + cluster.url();

  @TempDir Path folder;

  @Test
  void goodRowsAreSearchableAndBadOnesAreNamedByLine() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("offres d'été.csv"),
            """
            Ref;Job Title;Pay;Posted
            a;Café cook;12,5;31.01.2024
            b;Nurse;lots;01.02.2024
            ;Driver;3;
            d;too;many;cells;here
            e;Night nurse;40;02.03.2024
            """);

    var load =
        Launcher.run("load", file, url, "--index=jobs", "--id-field=Ref", "--type=Pay=double");

    assertThat(load.exit()).isOne();
    assertThat(load.err())
        .contains("Line 3 was not", "Line 4 was not", "Line 5 was not", "loaded: 3;");
    assertThat(load.out()).contains("Loaded 2 rows");
    assertThat(cluster.send("GET", "/jobs/_doc/e", "").json().path("_source").toString())
        .isEqualTo(
            "{\"ref\":\"e\",\"job_title\":\"Night nurse\",\"pay\":40,\"posted\":\"2024-03-02\"}");
    assertThat(Launcher.succeed("search", "café", url)).contains("1 matches", "Café cook", "[a]");
  }

  @Test
  void anExportRestoresTheMappingTheListingsAndTheirExternalVersions() throws IOException {
    String lines =
        IntStream.range(0, 2500)
            .mapToObj(i -> "{\"title\":\"cook " + i + "\",\"pay\":{\"from\":" + i + ".10}}\n")
            .collect(Collectors.joining());
    Launcher.succeed(
        "load", Files.writeString(folder.resolve("jobs.jsonl"), lines), url, "--index=jobs");
    String versioned = "/jobs/_doc/x%2Fy?version_type=external&version=";
    cluster.send("PUT", versioned + 77, "{\"title\":\"nurse\"}").orThrow();
    JsonNode mapping = cluster.send("GET", "/jobs/_mapping", "").json();
    Path first = folder.resolve("first.jsonl");
    Path second = folder.resolve("second.jsonl");

    Launcher.succeed("export", first, url, "--index=jobs");
    cluster.deleteIndex();
    Launcher.succeed("load", first, url, "--index=jobs");
    Launcher.succeed("export", second, url, "--index=jobs");

    assertThat(Files.readAllLines(second)).hasSize(2501 + 2).isEqualTo(Files.readAllLines(first));
    assertThat(Files.readString(second)).contains("{\"from\":2499.10}");
    assertThat(cluster.send("GET", "/jobs/_mapping", "").json()).isEqualTo(mapping);
    assertThat(cluster.send("PUT", versioned + 76, "{}").status()).isEqualTo(409);
  }
}
