package io.evenkeel.tools.local;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.lucene.util.IOUtils;

/**
 * Writes a small cluster's folder into a zip file, for {@link EarlierReleasesIT} to open. The files
 * of earlier releases hold these listings too, so they must never change.
 */
public final class ReleaseFixture {
  static final int LISTINGS = 300;
  private static final int FIRST_SERVERS = 3;
  private static final int SERVERS = 5;

  /** So few that they split when the servers are added. */
  private static final int FIRST_GROUPS = 6;

  private static final String DEFINITION =
      """
      {"settings": {"analysis": {"analyzer": {"plain": {"tokenizer": "whitespace"}}}},
       "mappings": {"properties": {
         "title": {"type": "text"}, "body": {"type": "text", "analyzer": "plain"},
         "city": {"type": "keyword"}, "pay": {"type": "integer"},
         "posted": {"type": "date"}, "place": {"type": "geo_point"}}}}
      """;

  /** What happens to a listing after it is first written. */
  enum Fate {
    KEPT,
    EDITED,
    DELETED,
    EXTERNAL,
    EXTERNAL_DELETED;

    static Fate of(int number) {
      return values()[number % values().length];
    }

    boolean isLive() {
      return this != DELETED && this != EXTERNAL_DELETED;
    }

    long lastVersion() {
      return switch (this) {
        case KEPT -> 1;
        case EDITED, DELETED -> 2;
        case EXTERNAL -> 100;
        case EXTERNAL_DELETED -> 200;
      };
    }
  }

  private ReleaseFixture() {}

  /** Takes the zip file to write. */
  public static void main(String[] args) throws IOException {
    Path dir = Files.createTempDirectory("evenkeel-fixture");
    try (PortBlock ports = PortBlock.claim();
        LocalCluster cluster =
            LocalCluster.create(
                dir,
                new NodeLayout(FIRST_SERVERS, 1, ports.port()),
                Placement.TWO_CHOICE,
                false,
                Lifetime.BRIEF);
        var client = new ClusterClient(cluster.endpoint())) {
      File settings = dir.resolve("cluster.json").toFile();
      var edited = ((ObjectNode) ClientJson.MAPPER.readTree(settings)).put("groups", FIRST_GROUPS);
      ClientJson.MAPPER.writeValue(settings, edited);
      live(cluster, client);
    }
    zip(dir, Path.of(args[0]));
    IOUtils.rm(dir);
  }

  /** A restart moves the first writes to RocksDB's table files. The later ones stay in its log. */
  private static void live(LocalCluster cluster, ClusterClient client) {
    cluster.up();
    client.send(Request.put("/jobs", DEFINITION)).orThrow();
    bulk(client, ReleaseFixture::firstWrite);
    put(client, "/jobs/_alias/oslo", "{'filter': {'term': {'city': 'Oslo'}}}");
    put(
        client,
        "/_component_template/paid",
        "{'template': {'mappings': {'properties': {'pay': {'type': 'short'}}}}}");
    put(
        client,
        "/_index_template/daily",
        "{'index_patterns': ['daily-*'], 'composed_of': ['paid'], 'template': {'aliases': {'days': {}}}}");
    put(
        client,
        "/_search/pipeline/blend",
        "{'phase_results_processors': [{'normalization-processor': {}}]}");
    put(
        client,
        "/_snapshot/backups",
        "{'type': 'fs', 'settings': {'location': 'backups', 'log_interval': '1s'}}");
    put(client, "/_snapshot/backups/first?wait_for_completion=true", "");
    cluster.down();
    cluster.grow(SERVERS, 1);
    cluster.up();
    client.send(Request.of("PUT", "/_evenkeel/pinned", "{\"words\": [\"welder\"]}")).orThrow();
    bulk(client, ReleaseFixture::laterWrite);
    if (!Wait.until(Duration.ofMinutes(3), () -> hasMovedListings(client))) {
      throw new IllegalStateException("the new server was not filled");
    }
    client.send(Request.post("/jobs/_refresh")).orThrow();
    put(client, "/_snapshot/backups/second?wait_for_completion=true", "");
    // A restore waits until its moment has been shipped.
    String restore =
        "{'until': %d, 'rename_pattern': 'jobs', 'rename_replacement': 'trial', 'include_aliases': false}"
            .formatted(System.currentTimeMillis())
            .replace('\'', '"');
    client
        .send(Request.of("POST", "/_snapshot/backups/first/_restore?wait_for_completion", restore))
        .orThrow();
    client.send(Request.delete("/trial")).orThrow();
  }

  private static void put(ClusterClient client, String path, String body) {
    client.send(Request.of("PUT", path, body.replace('\'', '"'))).orThrow();
  }

  private static boolean hasMovedListings(ClusterClient client) {
    var status = client.send(Request.get("/_evenkeel/status")).orThrow().json();
    return status.at("/groups/total").asInt() > FIRST_GROUPS
        && status.path("health").asText().equals("green")
        && status.path("servers").path(SERVERS - 1).path("listings").asInt() > 0;
  }

  private static void bulk(ClusterClient client, IntFunction<String> lines) {
    String body = IntStream.range(0, LISTINGS).mapToObj(lines).collect(Collectors.joining());
    if (client.send(Request.ndjson("/jobs/_bulk", body)).json().path("errors").asBoolean(true)) {
      throw new IllegalStateException("a write failed");
    }
  }

  private static String firstWrite(int number) {
    boolean external = Fate.of(number) == Fate.EXTERNAL || Fate.of(number) == Fate.EXTERNAL_DELETED;
    return action("index", number, external ? 100 : 0) + source(number, false) + "\n";
  }

  private static String laterWrite(int number) {
    return switch (Fate.of(number)) {
      case KEPT, EXTERNAL -> "";
      case EDITED -> action("index", number, 0) + source(number, true) + "\n";
      case DELETED -> action("delete", number, 0);
      case EXTERNAL_DELETED -> action("delete", number, 200);
    };
  }

  private static String action(String verb, int number, long externalVersion) {
    String version =
        externalVersion == 0 ? "" : ",\"version_type\":\"external\",\"version\":" + externalVersion;
    return "{\"%s\":{\"_id\":\"%s\"%s}}\n".formatted(verb, id(number), version);
  }

  static String id(int number) {
    return "job-" + number;
  }

  /** An edit changes the title and adds a field that the first mapping lacks. */
  static String source(int number, boolean edited) {
    return ("{'title':'%s %d','body':'%s','city':'%s','pay':%d,'posted':'2026-01-%02d',"
            + "'place':{'lat':%d,'lon':8}%s}")
        .formatted(
            edited ? "Night welder" : "Line cook",
            number,
            "Grüße aus der Küche. ".repeat(number % 12),
            number % 2 == 0 ? "Oslo" : "Zürich",
            1000 + number,
            1 + number % 28,
            number % 2 == 0 ? 60 : 47,
            edited ? ",'urgent':true" : "")
        .replace('\'', '"');
  }

  /**
   * Leaves out what is not data: logs, locks, pids, reserves, and the router's cache of addresses.
   */
  private static void zip(Path dir, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(dir);
        var out = new ZipOutputStream(Files.newOutputStream(target))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String name = dir.relativize(file).toString();
        if (!name.matches("(.*/)?(log|pid|lock|LOG.*|.*RESERVE)|nodes/router-.*")) {
          out.putNextEntry(new ZipEntry(name));
          Files.copy(file, out);
        }
      }
    }
  }
}
