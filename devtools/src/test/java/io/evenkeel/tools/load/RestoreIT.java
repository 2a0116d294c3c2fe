package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports, and the dumps of docs/from-opensearch.md, come back as they were. */
class RestoreIT {
  private static final String EXTERNAL = "?version_type=external&version=";
  private static final String MAPPING =
      """
      {"mappings": {"dynamic": false, "_meta": {"version": 1.5}, "properties": {"zip": {"type": "integer"},
        "rate": {"type": "double", "ignore_malformed": true}, "expires": {"type": "date"},
        "employer": {"type": "long", "null_value": 9007199254740993}}}}""";
  private static final List<String> ODD_LISTINGS =
      List.of(
          "{\"zip\": \"02134\", \"rate\": \"18.375\", \"expires\": 1767225600}",
          "{\"rate\":\"12,5\",\"employer\":1234567890123456789,\"n\":-0.0,\"m\":1e3}",
          "{\"rate\":\"n/a\",\"text\":\"caf\\u00e9 \\ud83d \\/ é 😀\",\"at\":{\"$date\":5}}",
          "{\"n\":" + "1".repeat(998) + "e9,\"hits\":[]}");

  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void anExportKeepsEveryByteOfItsListings() throws Exception {
    putOddListings("");
    send("PUT", "/jobs/_doc/lines", "{\r\n  \"zip\": 1\n}");

    String emoji = "{\"text\":\"" + "😀".repeat(200_000) + "\"}";
    send("PUT", "/jobs/_doc/emoji", emoji);
    Path backup = export("jobs");

    load(backup, "copy");
    load(backup, "copy");

    assertThat(cluster.send("GET", "/copy/_source/emoji", "").text()).isEqualTo(emoji);
    assertOddListingsAreIn("copy");
    assertThat(cluster.send("GET", "/copy/_source/lines", "").text())
        .isEqualTo("{    \"zip\": 1 }");
  }

  @Test
  void theStepsForMovingChangeNothingAndBringBackNothing() throws Exception {
    putOddListings(EXTERNAL + 1234567890123456789L);
    send("PUT", "/jobs/_doc/gone" + EXTERNAL + 1234567890123456791L, "{}");
    send("PUT", "/jobs/_alias/near", "{\"filter\": {\"term\": {\"zip\": 2134}}}");
    send("PUT", "/jobs/_settings", "{\"max_result_window\": 20000}");
    JsonNode mapping = send("GET", "/jobs/_mapping", "");
    List<String> steps =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(Files.readString(Path.of("docs/from-opensearch.md")))
            .results()
            .map(block -> block.group(1))
            .toList();

    shell(steps.get(0) + steps.get(2).replace("size=1000", "size=2"));
    send("DELETE", "/jobs", "");
    String profiled = "{\"profile\": true}";
    Files.writeString(
        folder.resolve("searches.jsonl"),
        String.join("\n", profiled, "{\"size\": 1}", "{\"query\": {\"span_or\": {}}}", profiled));
    shell(steps.get(1)); // It creates the index.
    assertThat(Files.readAllLines(folder.resolve("log")))
        .map(String::strip)
        .containsExactly(
            "2 [search] does not support [true] for [profile]",
            "1 unknown or unsupported query [span_or]");
    cluster.send("DELETE", "/jobs/_doc/gone" + EXTERNAL + 1234567890123456792L, "");
    shell(steps.get(3));

    assertOddListingsAreIn("jobs");
    assertThat(send("GET", "/near/_count", "").get("count").asInt()).isOne();
    assertThat(send("GET", "/jobs/_settings", "").findValuesAsText("max_result_window"))
        .containsExactly("20000");
    assertThat(send("GET", "/jobs/_mapping", "")).isEqualTo(mapping);
    assertThat(cluster.send("GET", "/jobs/_doc/gone", "").status()).isEqualTo(404);
  }

  @Test
  void listingsThatTheMappingHasOutgrownAreRestored() throws Exception {
    send("PUT", "/jobs", "{\"mappings\": {\"dynamic\": false}}");
    send("PUT", "/jobs/_doc/1", "{\"pay\": \"competitive\", \"city\": \"Austin\"}");
    send("PUT", "/jobs/_doc/2", "{\"other\": 1, \"city\": \"Austin\"}");
    send(
        "PUT",
        "/jobs/_mapping",
        """
        {"dynamic": "strict", "properties": {"pay": {"type": "integer"}, "city": {"type": "text"}}}""");

    load(export("jobs"), "copy");

    assertThat(send("GET", "/copy/_count?q=city:austin", "").get("count").asInt()).isEqualTo(2);
    assertThat(send("GET", "/copy/_source/1", "").get("pay").asText()).isEqualTo("competitive");
    assertThat(cluster.send("PUT", "/copy/_doc/3", "{\"other\": 1}").status()).isEqualTo(400);
  }

  @Test
  void fieldsThatAreNamedAsMongoDbWrapsValuesAreRestored() throws Exception {
    send("PUT", "/jobs/_doc/1", "{\"employer\": {\"$oid\": \"65\"}, \"at\": {\"$date\": 5}}");

    load(export("jobs"), "copy");

    assertThat(send("GET", "/copy/_mapping", "").get("copy"))
        .isEqualTo(send("GET", "/jobs/_mapping", "").get("jobs"));
    assertThat(cluster.send("GET", "/copy/_doc/1", "").status()).isEqualTo(200);
  }

  @Test
  void aListingWhoseKeysShareAHashIsRestored() throws Exception {
    Stream<String> keys = Stream.of("");
    for (int i = 0; i < 10; i++) {
      keys = keys.flatMap(key -> Stream.of(key + "Ab", key + "BA"));
    }
    String listing = keys.collect(Collectors.joining("\":1,\"", "{\"", "\":1}"));
    send("PUT", "/jobs", "{\"mappings\": {\"dynamic\": false}}");
    send("PUT", "/jobs/_doc/1", listing);

    load(export("jobs"), "copy");

    assertThat(cluster.send("GET", "/copy/_source/1", "").text()).isEqualTo(listing);
  }

  @Test
  void noOldExternalVersionIsAcceptedAfterARestore() throws Exception {
    send("PUT", "/jobs/_doc/external" + EXTERNAL + 2, "{}");
    send("DELETE", "/jobs/_doc/external" + EXTERNAL + 3, "");
    for (String id : List.of("plain", "plain", "later", "later", "later")) {
      send("PUT", "/jobs/_doc/" + id, "{}");
    }
    send("DELETE", "/jobs/_doc/plain", "");
    Path backup = export("jobs");

    load(backup, "copy");
    send("DELETE", "/copy/_doc/later", "");

    for (String id : List.of("external", "plain", "later")) {
      assertThat(cluster.send("PUT", "/copy/_doc/" + id + EXTERNAL + 3, "{}").status())
          .as(id)
          .isEqualTo(409);
    }
    send("PUT", "/other/_doc/plain", "{}");
    load(backup, "other");
    assertThat(cluster.send("GET", "/other/_doc/plain", "").status()).isEqualTo(200);
  }

  @Test
  void aListingThatADeleteKeepsOutIsReported() throws Exception {
    send("PUT", "/jobs/_doc/1" + EXTERNAL + 5, "{}");
    send("PUT", "/jobs/_doc/2" + EXTERNAL + 5, "{}");
    Path backup = export("jobs");
    send("DELETE", "/jobs/_doc/1", "");

    assertThatThrownBy(() -> load(backup, "jobs")).hasMessageContaining("not loaded: 1;");
  }

  @Test
  void anAliasOfSeveralIndexesCoversThemAllAgainAndNoneTwice() throws Exception {
    send("PUT", "/us", "{\"aliases\": {\"all\": {}}}");
    send("PUT", "/uk", "{\"aliases\": {\"all\": {\"is_write_index\": true}}}");
    JsonNode before = send("GET", "/_alias/all", "");
    Path us = export("us");
    Path uk = export("uk");
    send("DELETE", "/us,uk", "");

    load(us, "us");
    load(uk, "uk");
    load(uk, "uk-again");

    assertThat(send("GET", "/_alias/all", "")).isEqualTo(before);
    send("DELETE", "/us,uk", "");
    load(us, "us-restored");
    assertThatThrownBy(() -> load(uk, "uk-restored")).hasMessageContaining("alias 'all'");
  }

  @Test
  void aRestoreWithADefinitionBringsItsAliasesAndCanBeRunAgain() throws Exception {
    send("PUT", "/jobs", "{\"aliases\": {\"current\": {}}}");
    send("PUT", "/jobs/_doc/1", "{\"pay\": {\"from\": 1}}");
    Path backup = export("jobs");
    send("DELETE", "/jobs", "");
    Path definition =
        Files.writeString(
            folder.resolve("index.json"),
            """
            {"settings": {"analysis.filter.short": {"type": "length", "max": 9}},
             "mappings": {"dynamic": false, "properties": {"pay.from": {"type": "double"}}}}""");

    load(backup, "copy", "--definition", definition);
    load(backup, "copy", "--definition", definition);

    assertThat(send("GET", "/_alias/current", "").has("copy")).isTrue();
    Files.writeString(definition, Files.readString(definition).replace("double", "long"));
    assertThatThrownBy(() -> load(backup, "copy", "--definition", definition))
        .hasMessageContaining("'pay.from' is");
  }

  @Test
  void aRestoreThatLacksListingsGetsNoAlias() throws Exception {
    send("PUT", "/jobs", "{\"aliases\": {\"current\": {}}}");
    send("PUT", "/jobs/_doc/1", "{\"pay\": \"competitive\"}");
    Path backup = export("jobs");
    send("DELETE", "/jobs", "");
    Path strict =
        Files.writeString(folder.resolve("strict"), "{\"mappings\": {\"dynamic\": \"strict\"}}");

    assertThatThrownBy(() -> load(backup, "copy", "--definition", strict))
        .hasMessageContaining("not loaded: 1;");

    assertThat(cluster.send("GET", "/_alias/current", "").status()).isEqualTo(404);
  }

  @Test
  void anExportOfTheFirstFormatLoads() throws Exception {
    String export =
        """
        {"evenkeel_export":1,"definition":{"mappings":{},"aliases":{"current":{}}}}
        {"_id":"a","_version":4,"version_type":"external","_source":{"pay":1.10}}
        {"_id":"b","_version":1,"_source":{}}
        {"evenkeel_export_listings":2}
        """;

    load(Files.writeString(folder.resolve("old"), export), "jobs");

    assertThat(cluster.send("GET", "/current/_doc/a", "").text())
        .contains("\"_version\":4", "{\"pay\":1.10}");
    assertThat(send("GET", "/jobs/_count", "").get("count").asInt()).isEqualTo(2);
  }

  private void putOddListings(String parameters) {
    send("PUT", "/jobs", MAPPING);
    for (int id = 0; id < ODD_LISTINGS.size(); id++) {
      send("PUT", "/jobs/_doc/" + id + parameters, ODD_LISTINGS.get(id));
    }
  }

  private void assertOddListingsAreIn(String index) {
    for (int id = 0; id < ODD_LISTINGS.size(); id++) {
      assertThat(cluster.send("GET", "/" + index + "/_source/" + id, "").text())
          .isEqualTo(ODD_LISTINGS.get(id));
    }
  }

  private void shell(String commands) throws Exception {
    String launcher = "'" + Path.of("bin/evenkeel").toAbsolutePath() + "'";
    var builder = new ProcessBuilder("bash", "-ec", commands.replace("bin/evenkeel", launcher));
    String url = cluster.url().toString();
    builder
        .environment()
        .putAll(Map.of("OLD", url, "TRIAL", url, "EVENKEEL_URL", url, "EVENKEEL_NO_BUILD", "1"));
    Path log = folder.resolve("log");
    builder.directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log.toFile());
    int exit = builder.start().waitFor();
    assertThat(exit).as(Files.readString(log)).isZero();
  }

  private Path export(String index) throws Exception {
    Path file = folder.resolve(index + ".jsonl.gz");
    InProcess.run(new ExportCommand(), file, "--url=" + cluster.url(), "--index=" + index);
    return file;
  }

  private void load(Path file, String index, Object... options) throws Exception {
    Stream<Object> usual = Stream.of(file, "--url=" + cluster.url(), "--index=" + index);
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
  }

  private JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body).orThrow().json();
  }
}
