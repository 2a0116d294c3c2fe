package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  void tomorrowsCopyOfAFeedReplacesTodaysAndAnotherFeedDoesNot() throws IOException {
    String headings = "job_id,title,pay\n";
    String rest = "2,Night porter,20\n2,Day porter,21\n,Pastry cook,30\n";
    assertThat(load(headings + "1,Staff nurse,10\n" + rest).out()).contains("4 new", "'job_id'");

    assertThat(load(headings + rest.replace("20", "25"), "--same-feed").out())
        .contains("0 new, 3 replaced");
    var other = load(headings + "1,Welder,7\n2,Driver,8\n");

    assertThat(other.exit()).isOne();
    assertThat(other.err()).contains("other listings", "--content-ids");
    assertThat(cluster.send("GET", "/jobs/_count", "").json().get("count").asInt()).isEqualTo(4);
    assertThat(cluster.send("GET", "/jobs/_source/2", "").text()).contains("Night porter", "25");
  }

  @Test
  void anExportIsNotRestoredIntoAnotherMapping() throws IOException {
    String keyword = "{\"mappings\": {\"properties\": {\"city\": {\"type\": \"keyword\"}}}}";
    cluster.send("PUT", "/jobs", keyword).orThrow();
    cluster.send("PUT", "/jobs/_doc/1", "{\"city\": \"New York\"}").orThrow();
    Path backup = folder.resolve("backup.jsonl");
    Launcher.succeed("export", backup, url, "--index=jobs");
    cluster.send("PUT", "/jobs/_doc/2", "{\"pay\": 1}").orThrow();
    Launcher.succeed("load", backup, url, "--index=jobs");
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/2", "{\"city\": \"Austin\"}").orThrow();

    var refused = Launcher.run("load", backup, url, "--index=jobs");

    assertThat(refused.exit()).isOne();
    assertThat(refused.err())
        .contains("'city' is {\"type\":\"text\"", "not {\"type\":\"keyword\"}");
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(404);
    assertThat(Launcher.succeed("load", backup, url, "--index=jobs", "--keep-definition"))
        .contains("1 new");
  }

  @Test
  void searchLooksInEveryTextFieldOfEveryIndex() {
    String mappings =
        """
        {"mappings": {"properties": {"grade": {"type": "long"},
          "role": {"type": "keyword", "fields": {"words": {"type": "text"}}},
          "shifts": {"type": "nested", "properties": {"note": {"type": "text"},
            "wards": {"type": "nested", "properties": {"name": {"type": "text"}}}}}}}}
        """;
    cluster.send("PUT", "/jobs", mappings).orThrow();
    Map.of(
            "/jobs/_doc/a", "{'role': 'Ward nurse'}",
            "/jobs/_doc/b", "{'shifts': [{'note': 'Night nurse'}]}",
            "/jobs/_doc/c", "{'shifts': [{'wards': [{'name': 'Nurse station'}]}]}",
            "/other/_doc/d", "{'grade': 'Head nurse', 'Dept.': 'Surgery'}")
        .forEach(
            (path, listing) ->
                cluster.send("PUT", path + "?refresh", listing.replace('\'', '"')).orThrow());

    assertThat(Launcher.succeed("search", "nurse", url))
        .contains(
            "4 matches", "Ward nurse", "Night nurse", "Nurse station", "Head nurse", "Surgery");
    assertThat(Launcher.succeed("search", "nurse", url, "--fields=shifts.note^2"))
        .contains("1 matches");

    cluster.send("PUT", "/other/_doc/e", "{\"shifts\": {\"note\": \"Day nurse\"}}").orThrow();
    assertThat(Launcher.run("search", "nurse", url).err()).contains("'shifts'", "--index");
  }

  @Test
  void aBulkBodyMayStartWithAByteOrderMark() {
    String body = "\uFEFF{\"index\": {\"_id\": \"1\"}}\r\n{\"title\": \"Cook\"}\r\n";

    assertThat(cluster.client().send(Request.ndjson("/jobs/_bulk", body)).text())
        .contains("\"status\":201");
  }

  private Launcher.Outcome load(String text, String... options) throws IOException {
    Stream<Object> usual =
        Stream.of("load", Files.writeString(folder.resolve("feed"), text), url, "--index=jobs");
    return Launcher.run(Stream.concat(usual, Stream.of(options)).toArray());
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
    cluster.send("PUT", "/jobs/_alias/current", "").orThrow();
    JsonNode mapping = cluster.send("GET", "/jobs/_mapping", "").json();
    Path first = folder.resolve("first.jsonl");
    Path second = folder.resolve("second.jsonl");

    Launcher.succeed("export", first, url, "--index=jobs");
    cluster.deleteIndex();
    Launcher.succeed("load", first, url, "--index=jobs");
    Launcher.succeed("export", second, url, "--index=current");

    assertThat(Files.readAllLines(second)).hasSize(2501 + 2).isEqualTo(Files.readAllLines(first));
    assertThat(Files.readString(second)).contains("{\"from\":2499.10}");
    assertThat(cluster.send("GET", "/jobs/_mapping", "").json()).isEqualTo(mapping);
    assertThat(cluster.send("PUT", versioned + 76, "{}").status()).isEqualTo(409);

    Launcher.succeed("load", first, url, "--index=restored");
    assertThat(cluster.send("GET", "/_alias/current", "").json().fieldNames())
        .toIterable()
        .containsExactly("jobs");
  }
}
