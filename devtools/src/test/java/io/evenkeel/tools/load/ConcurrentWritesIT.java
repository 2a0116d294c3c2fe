package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load beside an application's writes, which a proxy places around one of its requests. */
class ConcurrentWritesIT {
  private static final String FEED = "id,title\n1,Nurse\n2,Cook\n3,Porter\n";
  private static final String WELDER = "{\"title\":\"Welder\"}";
  private static final Response LOST = new Response(502, new byte[] {'{', '}'});

  private static final String UNKNOWN_PARAMETER =
      "{\"error\":{\"reason\":\"request contains unrecognized parameter: [merge_meta]\"}}";

  private interface Interference {
    Response around(Supplier<Response> request);
  }

  private final TestCluster cluster = TestCluster.shared();
  private final AtomicReference<Interference> next = new AtomicReference<>(Supplier::get);
  private final AtomicReference<Interference> nextMapping = new AtomicReference<>(Supplier::get);

  private final AtomicReference<Interference> nextCreate = new AtomicReference<>(Supplier::get);

  private volatile boolean mergesMeta = true;

  @TempDir Path folder;

  @BeforeEach
  void writeFeed() throws IOException {
    Files.writeString(folder.resolve("feed"), FEED);
  }

  @Test
  void aListingThatChangesAfterItWasComparedIsNotReplaced() throws Exception {
    load();
    next.set(
        bulk -> {
          put("1");
          return bulk.get();
        });

    assertThatThrownBy(this::load).hasMessageContaining("not loaded: 1;");

    assertThat(source("1").text()).isEqualTo(WELDER);
  }

  @Test
  void underANamedIdItIsReplaced() throws Exception {
    load();
    next.set(
        bulk -> {
          put("1");
          delete("2");
          return bulk.get();
        });

    load("--id-field=id");

    assertThat(source("1").text()).contains("Nurse");
    assertThat(source("2").text()).contains("Cook");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "loaded", "deleted", "exported"})
  void aBulkWhoseReplyIsLostUndoesNoLaterWrite(String state) throws Exception {
    if (!state.equals("new")) {
      load();
    }
    if (state.equals("deleted")) {
      Stream.of("1", "2", "3").forEach(this::delete);
    } else if (state.equals("exported")) {
      exportOverFeed();
    }
    next.set(
        bulk -> {
          bulk.get().orThrow();
          put("1");
          delete("2");
          return LOST;
        });

    assertThatThrownBy(this::load).hasMessageContaining("not loaded: 2;");

    assertThat(source("1").text()).isEqualTo(WELDER);
    assertThat(source("2").status()).isEqualTo(404);
    assertThat(source("3").text()).contains("Porter");
  }

  @Test
  void aBulkThatNeverArrivedIsSentAgainOverEarlierWrites() throws Exception {
    load();
    put("1");
    delete("2");
    next.set(_ -> LOST);

    load("--id-field=id");

    assertThat(source("1").text()).contains("Nurse");
    assertThat(source("2").text()).contains("Cook");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "loaded", "exported"})
  void aLoadFailsAndGivesNoAliasIfItsIndexIsDeletedMeanwhile(String state) throws Exception {
    if (!state.equals("new")) {
      load();
    }
    if (state.equals("exported")) {
      cluster.send("PUT", "/jobs/_alias/live", "").orThrow();
      exportOverFeed();
      cluster.send("DELETE", "/jobs", "").orThrow();
    }
    next.set(
        bulk -> {
          Response reply = bulk.get();
          cluster.send("DELETE", "/jobs", "").orThrow();
          put("9");
          return reply;
        });

    assertThatThrownBy(this::load).hasMessageContaining("during the load");

    assertThat(cluster.send("GET", "/_alias/live", "").status()).isEqualTo(404);
  }

  @Test
  void aFeedKeepsItsRecordIfAnotherIsLoadedAfterIt() throws Exception {
    loadUnquoted("4\t\"Vet\"", "--no-quotes");
    load();

    loadUnquoted("5\t\"Baker\"");

    assertThat(source("5").json().path("role").asText()).isEqualTo("\"Baker\"");
  }

  @Test
  void aFeedKeepsItsRecordIfAnotherIsLoadedBesideIt() throws Exception {
    cluster.send("PUT", "/jobs/_doc/9", "{\"id\":\"9\",\"title\":\"Welder\"}").orThrow();
    nextMapping.set(
        writeRecord -> {
          assertThatCode(() -> loadUnquoted("4\t\"Vet\"", "--no-quotes"))
              .doesNotThrowAnyException();
          return writeRecord.get();
        });
    load("--id-field=id");
    assertThat(source("4").json().path("role").asText()).isEqualTo("\"Vet\"");

    loadUnquoted("5\t\"Baker\"");

    assertThat(source("5").json().path("role").asText())
        .as("the next file's value")
        .isEqualTo("\"Baker\"");
  }

  @Test
  void twoLoadsMayBothFindNoIndex() throws Exception {
    nextCreate.set(
        create -> {
          assertThatCode(() -> loadUnquoted("4\tVet")).doesNotThrowAnyException();
          return create.get();
        });

    load();

    assertThat(source("1").text() + source("4").text()).contains("Nurse", "Vet");
  }

  @Test
  void aRecordUndoesNoChangeToTheRestOfTheMeta() throws Exception {
    cluster.send("PUT", "/jobs", "{\"mappings\":{\"_meta\":{\"stage\":1}}}").orThrow();
    cluster.send("PUT", "/jobs/_doc/9", "{\"id\":\"9\",\"title\":\"Welder\"}").orThrow();
    nextMapping.set(
        writeRecord -> {
          cluster.send("PUT", "/jobs/_mapping", "{\"_meta\":{\"stage\":2}}").orThrow();
          return writeRecord.get();
        });

    load("--id-field=id");

    JsonNode meta = cluster.send("GET", "/jobs/_mapping", "").json().at("/jobs/mappings/_meta");
    assertThat(meta.path("stage").asInt()).isEqualTo(2);
    assertThat(meta.has("evenkeel_feeds")).isTrue();
  }

  @Test
  void aRouterThatCannotMergeIsSentTheWholeRecord() throws Exception {
    loadUnquoted("4\t\"Vet\"", "--no-quotes");
    mergesMeta = false;

    load("--id-field=id");

    JsonNode feeds = cluster.send("GET", "/jobs/_mapping", "").json().findPath("evenkeel_feeds");
    assertThat(feeds.path("ids")).hasSize(2);
  }

  /** Loads a row of a second feed, past the proxy. */
  private void loadUnquoted(String row, String... options) throws Exception {
    Path file = Files.writeString(folder.resolve("second"), "ref\trole\n" + row + "\n");
    Stream<Object> usual =
        Stream.of(file, "--url=" + cluster.url(), "--index=jobs", "--id-field=ref");
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
  }

  private void exportOverFeed() throws Exception {
    String url = "--url=" + cluster.url();
    InProcess.run(new ExportCommand(), folder.resolve("feed"), url, "--index=jobs", "--overwrite");
  }

  private void load(String... options) throws Exception {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", this::relay);
    proxy.start();
    try {
      String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
      Stream<Object> usual = Stream.of(folder.resolve("feed"), url, "--index=jobs", "--parallel=1");
      InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
    } finally {
      proxy.stop(0);
    }
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString();
      byte[] body = exchange.getRequestBody().readAllBytes();
      Supplier<Response> plain =
          () -> cluster.client().send(Request.of(exchange.getRequestMethod(), path, body));
      Response reply;
      if (path.endsWith("/_bulk")) {
        reply =
            next.getAndSet(Supplier::get)
                .around(() -> cluster.client().send(Request.ndjson(path, body)));
      } else if (path.contains("merge_meta") && !mergesMeta) {
        reply = new Response(400, UNKNOWN_PARAMETER.getBytes(UTF_8));
      } else if (path.contains("/_mapping")) {
        reply = nextMapping.getAndSet(Supplier::get).around(plain);
      } else if (path.equals("/jobs") && exchange.getRequestMethod().equals("PUT")) {
        reply = nextCreate.getAndSet(Supplier::get).around(plain);
      } else {
        reply = plain.get();
      }
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private void put(String id) {
    cluster.send("PUT", "/jobs/_doc/" + id, WELDER).orThrow();
  }

  private void delete(String id) {
    cluster.send("DELETE", "/jobs/_doc/" + id, "").orThrow();
  }

  private Response source(String id) {
    return cluster.send("GET", "/jobs/_source/" + id, "");
  }
}
