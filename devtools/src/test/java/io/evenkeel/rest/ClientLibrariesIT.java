package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the real libraries in {@code clients/} against a cluster, each in a process of its own. A
 * program's {@code answers.txt} is what it printed on OpenSearch 3.5.
 */
class ClientLibrariesIT {
  private static final Path CLIENTS = Path.of("clients");

  @TempDir static Path scratch;
  private TestCluster cluster;

  @BeforeAll
  static void install() throws Exception {
    run(CLIENTS.resolve("install").toString());
  }

  @BeforeEach
  void noIndex() {
    cluster = TestCluster.shared();
  }

  /** Spring uses whichever of its two clients is on the class path. */
  @ParameterizedTest
  @CsvSource({
    "opensearch-java, OpenSearchRestTemplate",
    "opensearch-rest-high-level, OpenSearchTemplate"
  })
  void springDataAnswersAsOnOpenSearch(String leftOut, String template) throws Exception {
    assertThat(
            runBoard(
                "spring-data", jar -> !jar.contains(leftOut), "--opensearch.uris=" + cluster.url()))
        .contains("Using " + template);
  }

  @Test
  void hibernateSearchAnswersAsOnOpenSearch() throws Exception {
    runBoard("hibernate-search", _ -> true, cluster.url().toString());
  }

  @Test
  void elasticdumpCopiesAnIndexThroughFiles() throws Exception {
    cluster
        .send(
            "PUT",
            "/jobs",
            """
            {"settings": {"analysis": {"analyzer": {"plain": {"tokenizer": "whitespace"}}}},
             "mappings": {"properties": {"title": {"type": "text", "analyzer": "plain", "store": true}}},
             "aliases": {"open": {}}}
            """)
        .orThrow();
    String lines =
        IntStream.range(0, 250)
            .mapToObj("{\"index\":{}}\n{\"title\":\"Café chef\",\"n\":%d}\n"::formatted)
            .collect(Collectors.joining());
    cluster.send("POST", "/jobs/_bulk?refresh", lines).orThrow();

    String elasticdump = CLIENTS.resolve("elasticdump/node_modules/.bin/elasticdump").toString();
    for (String type : List.of("settings", "mapping", "data")) {
      Path file = scratch.resolve(type + ".json");
      run(
          elasticdump,
          "--type=" + type,
          "--input=" + cluster.url().resolve("/jobs"),
          "--output=" + file);
      run(
          elasticdump,
          "--type=" + type,
          "--input=" + file,
          "--output=" + cluster.url().resolve("/copy"));
    }

    assertThat(contents("copy").getFirst()).hasSize(250);
    assertThat(contents("copy")).isEqualTo(contents("jobs"));
  }

  private List<JsonNode> contents(String index) {
    JsonNode definition = cluster.send("GET", "/" + index, "").orThrow().json().get(index);
    JsonNode all =
        cluster
            .send("GET", "/" + index + "/_search?size=999&sort=n&filter_path=**._id,**._source", "")
            .orThrow()
            .json();
    return List.of(
        all.at("/hits/hits"),
        definition.get("mappings"),
        definition.at("/settings/index/analysis"));
  }

  /** Compiles and runs a client's program, checks its answers, and returns all that it printed. */
  private static List<String> runBoard(String client, Predicate<String> usesJar, String argument)
      throws Exception {
    Path folder = CLIENTS.resolve(client);
    String classes = scratch.resolve(client).toString();
    String classPath =
        Stream.of(Files.readString(folder.resolve("target/classpath")).split(":", -1))
            .filter(usesJar)
            .collect(Collectors.joining(":", classes + ":", ""));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-parameters",
                    "-cp",
                    classPath,
                    "-d",
                    classes,
                    folder.resolve("Board.java").toString()))
        .isZero();
    List<String> printed =
        run(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            classPath,
            "board.Board",
            argument);
    assertThat(printed)
        .filteredOn(line -> line.startsWith("> "))
        .isNotEmpty()
        .isEqualTo(Files.readAllLines(folder.resolve("answers.txt")));
    return printed;
  }

  private static List<String> run(String... command) throws Exception {
    Path log = Files.createTempFile(scratch, "", ".log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      boolean succeeded = process.waitFor(10, TimeUnit.MINUTES) && process.exitValue() == 0;
      assertThat(succeeded)
          .as("%s printed %s", List.of(command).getLast(), Files.readString(log))
          .isTrue();
      return Files.readAllLines(log);
    } finally {
      process.destroyForcibly();
    }
  }
}
