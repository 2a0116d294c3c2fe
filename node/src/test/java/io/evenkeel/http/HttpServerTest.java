package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.http.RawClient.Reply;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Wait;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How requests are read, ordered and answered. */
class HttpServerTest extends EchoingServer {
  @Test
  void aUrlIsReadWholeOrRefused() throws IOException {
    byte[] raw = "GET /jobs/_doc/caf\u00e9 HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);
    assertThat(client.send(raw).reply().body()).isEqualTo("caf\u00e9");
    for (String id : List.of("job#2", "job%ff", "job?" + "pretty&".repeat(1024) + "unknown")) {
      assertThat(client.head("GET /jobs/_doc/" + id).reply().status()).as(id).isEqualTo(400);
    }
  }

  @Test
  void aGzipBodyWithADamagedSecondMemberIsRefused() throws IOException {
    var member = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(member)) {
      gzip.write("{} ".getBytes(UTF_8));
    }
    byte[] body = Arrays.copyOf(member.toByteArray(), 2 * member.size());
    System.arraycopy(body, 0, body, member.size(), member.size());
    assertThat(client.post("/_echo", body, "Content-Encoding: gzip").reply().body())
        .isEqualTo("{} {} ");

    body[member.size()]++;
    assertThat(client.post("/_echo", body, "Content-Encoding: gzip").reply().status())
        .isEqualTo(400);
  }

  @Test
  void pipelinedReadsRunTogetherButAreAnsweredInOrder() throws Exception {
    client.head("GET /_slow").head("GET /_slow");
    var first = held.take();
    held.take().complete(RestResponse.text(200, "second"));
    first.complete(RestResponse.text(200, "first"));

    assertThat(List.of(client.reply().body(), client.reply().body()))
        .containsExactly("first", "second");
  }

  @Test
  void connectionsSpreadOverThreadsUnderLoadAndGatherAfterItWithoutLosingARequest()
      throws Exception {
    List<RawClient> clients = new ArrayList<>(List.of(client));
    while (clients.size() < CONNECTIONS - 1) {
      clients.add(new RawClient(server.port()));
    }
    Set<String> atFirst = threadsServing(clients, 1);

    Set<String> underLoad = new HashSet<>();
    while (underLoad.size() < 2) {
      underLoad.addAll(threadsServing(clients, 3));
    }
    while (!threadsServing(clients, 1).equals(atFirst)) {
      Thread.sleep(200);
    }

    assertThat(atFirst).hasSize(1);
    IOUtils.close(clients);
  }

  /** Has each client send that many requests at once, and checks that each gets its own answer. */
  private static Set<String> threadsServing(List<RawClient> clients, int each) throws IOException {
    for (int i = 0; i < each * clients.size(); i++) {
      clients.get(i % clients.size()).head("GET /_busy/" + i);
    }
    Set<String> threads = new HashSet<>();
    for (int i = 0; i < each * clients.size(); i++) {
      String[] words = clients.get(i % clients.size()).reply().body().split(" ", -1);
      assertThat(words[0]).isEqualTo(Integer.toString(i));
      threads.add(words[1]);
    }
    return threads;
  }

  @Test
  void aPipelinedRequestWaitsForTheWriteBeforeIt() throws Exception {
    client.post("/_slow", "{}").head("GET /_slow");
    var write = held.take();

    assertThat(held.poll(200, TimeUnit.MILLISECONDS)).isNull();
    write.complete(RestResponse.text(201, ""));
    held.take().complete(RestResponse.text(200, ""));
    assertThat(List.of(client.reply().status(), client.reply().status())).containsExactly(201, 200);
  }

  @Test
  void aWriteIsGivenUpIfItsClientsCloseCouldHideBehindAFullPipeline() throws Exception {
    listen(new MemoryBudget(2 << 20), LONG, LONG);
    for (int i = 0; i < 100; i++) {
      client.head("POST /_permit");
    }
    Permit permit = permits.take();

    assertThat(Wait.until(Duration.ofSeconds(30), () -> permit.state() == Permit.State.ENDED))
        .isTrue();

    held.take().complete(RestResponse.text(200, ""));
    assertThat(permits.poll(500, TimeUnit.MILLISECONDS)).as("the writes behind it").isNull();
  }

  @Test
  void aPipelineDeeperThanTheLimitIsAnsweredWhole() throws IOException {
    listen(new MemoryBudget(2 << 20), LONG, LONG); // Room for 64 responses, but not for 1,000.
    for (int i = 0; i < 1000; i++) {
      client.head("GET /jobs/_doc/" + i);
    }
    for (int i = 0; i < 1000; i++) {
      assertThat(client.reply().body()).isEqualTo(Integer.toString(i));
    }
  }

  @Test
  void chunkedAndGzippedBodiesArriveWhole() throws IOException {
    client.head(
        "POST /_echo",
        "Content-Type: application/x-ndjson; charset=UTF-8",
        "Transfer-Encoding: chunked");
    assertThat(client.send("3\r\n[1,\r\n2\r\n2]\r\n0\r\n\r\n").reply().body()).isEqualTo("[1,2]");

    String large = "\"" + "é".repeat(100_000) + "\"";
    assertThat(
            client
                .post("/_echo", gzip(large.getBytes(UTF_8)), "Content-Encoding: gzip")
                .reply()
                .body())
        .isEqualTo(large);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void headHasTheLengthButNoBody() throws IOException {
    assertThat(client.head("HEAD /jobs/_doc/abc").replyWithoutBody().headers())
        .containsEntry("content-length", "3");
    assertThat(client.head("GET /jobs/_doc/x", "Connection: close").reply().body()).isEqualTo("x");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void idsAreDecodedAfterThePathIsSplit() throws IOException {
    assertThat(client.head("GET /jobs/_doc/a%2Fb+c%C3%A9%3F").reply().body()).isEqualTo("a/b+cé?");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /jobs/_doc/1?routing=x  | Accept: */*                      | 400 | unrecognized parameter: [routing]
      GET /jobs/_doc/1?id=2       | Accept: */*                      | 400 | unrecognized parameter: [id]
      GET /jobs/_doc/%zz          | Accept: */*                      | 400 | malformed URL
      GET /_snapshot/_doc/1       | Accept: */*                      | 400 | no handler found for uri [/_snapshot/_doc/1]
      DELETE /_echo               | Accept: */*                      | 405 | allowed: [POST]
      GET /jobs/_doc/1            | Content-Length: 5                | 400 | does not support having a body
      POST /_echo                 | Content-Length: x                | 400 | malformed HTTP request
      GET /jobs/_doc/1            | Host: rebound.example            | 403 | only to localhost
      GET /jobs/_doc/1            | Host: 127.0.0.1.rebound.example  | 403 | only to localhost
      POST /_slow                 | Origin: http://elsewhere.example | 403 | another origin
      POST /_slow                 | Origin: null                     | 403 | another origin
      GET /_broken?filter_path=a  | Accept: */*                      | 500 | see the router's log
      """,
      quoteCharacter = '~')
  void refusalsNameTheirCause(String request, String header, int status, String cause)
      throws IOException {
    Reply reply = client.head(request, header).reply();

    assertThat(reply.status()).isEqualTo(status);
    var json = Json.MAPPER.readTree(reply.body());
    assertThat(json.at("/status").asInt()).isEqualTo(status);
    assertThat(json.at("/error/root_cause/0/reason").asText())
        .contains(cause)
        .doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource({
    "text/plain",
    "application/x-www-form-urlencoded",
    "multipart/form-data",
    "text/plain; x=application/json",
    "application/json; charset=UTF-16"
  })
  void bodiesThatAFormCouldSendAreRefused(String type) throws IOException {
    assertThat(
            client
                .head("POST /_echo", "Content-Type: " + type, "Content-Length: 2")
                .send("{}")
                .reply()
                .status())
        .isEqualTo(406);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      took                | {"took":1.50}
      hits.list._id       | {"hits":{"list":[{"_id":"a"},{"_id":"b"}]}}
      **.n                | {"hits":{"list":[{"doc":{"n":[1,2]}}]}}
      h*.list.doc,-**.n   | {"hits":{"list":[{"doc":{"m":null}}]}}
      -hits               | {"took":1.50}
      nothing             | {}
      **.**.**._id        | {"hits":{"list":[{"_id":"a"},{"_id":"b"}]}}
      hits.**.list.**.m   | {"hits":{"list":[{"doc":{"m":null}}]}}
      took,-hits.**       | {"took":1.50}
      """)
  void filterPathKeepsWhatItNames(String filter, String expected) throws IOException {
    String body =
        """
        {"took": 1.50, "hits": {"list": [{"_id": "a", "doc": {"n": [1, 2], "m": null}}, {"_id": "b"}]}}""";
    assertThat(client.post("/_echo?filter_path=" + filter, body).reply().body())
        .isEqualTo(expected);
  }

  @Test
  void overlappingWildcardsInFilterPathAreCheapAndTheirNumberIsLimited() throws IOException {
    String deep = "{\"a\":".repeat(90) + "{\"n\":1}" + "}".repeat(90);

    assertThat(client.post("/_echo?filter_path=" + "**.".repeat(1000) + "n", deep).reply().body())
        .isEqualTo(deep);
    assertThat(client.post("/_echo?filter_path=" + "**.".repeat(2000), deep).reply().body())
        .contains("limited to 1024 names");
  }

  @Test
  void prettyIndentsSplicedListingsToo() throws IOException {
    assertThat(client.post("/_echo?pretty", "{\"a\":[1]}").reply().body())
        .isEqualTo("{\n  \"a\" : [\n    1\n  ]\n}\n");
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutCredentials() {
    // This is no address of this machine, so the test could not open a port even if it failed.
    assertThatThrownBy(
            () ->
                HttpServer.start(
                    new HttpSettings("192.0.2.1", 0, null),
                    List.of(),
                    workers,
                    budget,
                    new Departure(Clock.SYSTEM)))
        .hasMessageContaining("only with a certificate and credentials");
  }
}
