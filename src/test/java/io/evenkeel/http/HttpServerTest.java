package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.http.RawClient.Reply;
import io.evenkeel.local.Wait;
import io.evenkeel.rest.RawJson;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class HttpServerTest {
  private static final int LIMIT = 300_000;
  private static final int CONNECTIONS = 8;
  private static final int IO_THREADS = 3;
  private static final Duration SHORT = Duration.ofMillis(300);
  private static final Duration LONG = Duration.ofMinutes(5);

  private final BlockingQueue<CompletableFuture<RestResponse>> held = new LinkedBlockingQueue<>();
  private final BlockingQueue<Permit> permits = new LinkedBlockingQueue<>();
  private final MemoryBudget budget = new MemoryBudget(700_000);
  private final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
  private List<Route> routes;
  private HttpServer server;
  private RawClient client;

  @BeforeEach
  void start() throws IOException {
    routes =
        List.of(
            Route.immediate("large", Role.READ, HttpServerTest::large).on("GET", "/_large/{mib}"),
            Route.immediate("report", Role.WRITE, HttpServerTest::large)
                .on("POST", "/_large/{mib}"),
            Route.immediate(
                    "echo",
                    Role.READ,
                    request -> RestResponse.json(200, json -> RawJson.write(json, request.body())))
                .on("POST", "/_echo")
                .body(LIMIT),
            Route.immediate(
                    "id",
                    Role.READ,
                    request -> RestResponse.text(200, request.params().require("id")))
                .on("GET", "/{index}/_doc/{id}"),
            Route.immediate("busy", Role.READ, HttpServerTest::busy).on("GET", "/_busy/{mark}"),
            Route.of("permit", Role.WRITE, this::holdPermit).on("POST", "/_permit"),
            Route.of("slow_read", Role.READ, _ -> hold()).on("GET", "/_slow"),
            Route.of("slow_write", Role.WRITE, _ -> hold()).on("POST", "/_slow").body(LIMIT),
            Route.blocking(
                    "broken",
                    Role.READ,
                    _ -> {
                      throw new IllegalStateException("secret");
                    })
                .on("GET", "/_broken"));
    listen(budget, LONG, LONG);
  }

  private void listen(MemoryBudget memory, Duration patience, Duration other) throws IOException {
    if (server != null) {
      client.close();
      server.close();
    }
    var limits = new HttpLimits(memory, CONNECTIONS, IO_THREADS, patience, other, other, other);
    server = HttpServer.start(new HttpSettings("127.0.0.1", 0, null), routes, workers, limits);
    client = new RawClient(server.port());
  }

  /** Holds up the thread that serves the connection, and names it. */
  private static RestResponse busy(RestRequest request) {
    LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    return RestResponse.text(
        200, request.params().require("mark") + " " + Thread.currentThread().getName());
  }

  private static RestResponse large(RestRequest request) {
    long mib = request.params().number("mib", 0);
    return RestResponse.object(
        200,
        json -> {
          for (long i = 0; i < mib; i++) {
            json.writeStringField("text", "x".repeat(1 << 20));
          }
        });
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    server.close();
    workers.close();
  }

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

  private CompletableFuture<RestResponse> holdPermit(RestRequest request) {
    permits.add(request.permit());
    return hold();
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
  void oversizedBodiesAreRefusedAndTheConnectionLivesOn() throws IOException {
    assertThat(client.post("/_echo", " ".repeat(LIMIT + 1)).reply().status()).isEqualTo(413);
    assertThat(
            client
                .post("/_echo", gzip(new byte[50_000_000]), "Content-Encoding: gzip")
                .reply()
                .status())
        .isEqualTo(413);
    client.head("POST /_echo", "Content-Type: application/json", "Transfer-Encoding: chunked");
    client.send("80000\r\n").send(new byte[0x80000]).send("\r\n0\r\n\r\n");
    assertThat(client.reply().status()).isEqualTo(413);

    assertThat(client.post("/_echo", "1").reply().body()).isEqualTo("1");
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aFullBudgetRefusesLargeBodiesButNotSmallOnes() throws Exception {
    try (var other = new RawClient(server.port());
        var third = new RawClient(server.port())) {
      other.post("/_slow", " ".repeat(LIMIT));
      var holder = held.take();
      third.post("/_slow", " ".repeat(LIMIT));
      var secondHolder = held.take();

      assertThat(client.post("/_echo", "1".repeat(LIMIT)).reply().status()).isEqualTo(429);
      assertThat(client.post("/_echo", "1").reply().status()).isEqualTo(200);
      holder.complete(RestResponse.text(200, ""));
      other.reply();
      secondHolder.complete(RestResponse.text(200, ""));
      third.reply();
    }
    assertThat(client.post("/_echo", "1".repeat(LIMIT)).reply().status()).isEqualTo(200);
  }

  @Test
  void aClientThatLeavesMidBodyGivesItsBytesBack() throws Exception {
    client
        .head("POST /_echo", "Content-Type: application/json", "Content-Length: 2000")
        .send(new byte[1000]);
    while (budget.usedBytes() < 2000) {
      Thread.sleep(5);
    }
    client.close();
    awaitUsed(0);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void continueIsSentOnlyForABodyThatWillBeRead() throws IOException {
    client.head(
        "POST /_echo",
        "Content-Type: application/json",
        "Content-Length: 1",
        "Expect: 100-continue");
    assertThat(client.reply().status()).isEqualTo(100);
    assertThat(client.send("7").reply().body()).isEqualTo("7");

    client.head(
        "POST /_echo",
        "Content-Type: application/json",
        "Content-Length: 9999999999",
        "Expect: 100-continue");
    assertThat(client.reply().status()).isEqualTo(413);
    assertThat(client.isClosedByServer()).isTrue();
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
  void aResponseCountsAgainstTheBudgetUnlessItReportsAWrite() throws IOException {
    assertThat(client.head("GET /_large/1").reply().status()).isEqualTo(413);
    assertThat(client.head("POST /_large/1").reply().body()).hasSizeGreaterThan(1 << 20);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void clientsThatDoNotReadHoldOnlyTheBudgetAndAreCutOff() throws Exception {
    var memory = new MemoryBudget(50 << 20);
    listen(memory, SHORT.multipliedBy(10), LONG);
    client.head("GET /_large/30").replyWithoutBody();
    try (var other = new RawClient(server.port())) {
      assertThat(other.head("GET /_large/30").reply().status()).isEqualTo(429);
      while (memory.usedBytes() > 0) {
        Thread.sleep(5);
      }
      assertThat(other.head("GET /_large/30").reply().body()).hasSizeGreaterThan(30 << 20);
    }
  }

  @Test
  void aPipelineOfRefusalsThatNobodyReadsIsStoppedAndCutOff() throws IOException {
    listen(budget, SHORT, LONG);
    String refused = "GET /_nowhere HTTP/1.1\r\n\r\n".repeat(1000);

    assertThatThrownBy(
            () -> {
              for (long sent = 0; sent < 64 << 20; sent += refused.length()) {
                client.send(refused);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @CsvSource({"''", "GET /jobs/_doc/1 HT", "'GET / HTTP/1.1\r\nHost: localhost\r\n'"})
  void aClientThatNeverFinishesItsHeadersIsCutOff(String begun) throws IOException {
    listen(budget, SHORT, LONG);
    if (!begun.isEmpty()) {
      client.head("GET /jobs/_doc/1").reply();
    }
    assertThat(client.send(begun).isClosedByServer()).isTrue();
  }

  @Test
  void anIdleConnectionIsClosedButNotOneThatWaitsForItsAnswer() throws Exception {
    listen(budget, SHORT, SHORT);
    client.head("GET /_slow");
    var slow = held.take();
    Thread.sleep(SHORT.multipliedBy(3));
    slow.complete(RestResponse.text(200, "late"));

    assertThat(client.reply().body()).isEqualTo("late");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void aLateBodyGetsA408() throws IOException {
    listen(budget, SHORT, SHORT);
    client.head("POST /_echo", "Content-Type: application/json", "Content-Length: 2").send("1");

    assertThat(client.reply().status()).isEqualTo(408);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void renderingStopsAtItsTimeLimit() throws IOException {
    routes =
        List.of(
            Route.immediate(
                    "endless",
                    Role.READ,
                    _ ->
                        RestResponse.json(
                            200,
                            json -> {
                              while (true) {
                                json.flush();
                              }
                            }))
                .on("GET", "/"));
    listen(budget, LONG, SHORT);

    assertThat(client.head("GET /").reply().body()).contains("was not ready within");
  }

  @Test
  void aConnectionPastTheLimitIsClosed() throws IOException {
    client.head("GET /jobs/_doc/1").reply();
    var others = new ArrayList<RawClient>();
    for (int i = 1; i < CONNECTIONS; i++) {
      others.add(new RawClient(server.port()));
      assertThat(others.getLast().head("GET /jobs/_doc/1").reply().status()).isEqualTo(200);
    }
    try (var extra = new RawClient(server.port())) {
      assertThat(extra.isClosedByServer()).isTrue();
    }
    IOUtils.close(others);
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
                    new HttpSettings("192.0.2.1", 0, null), List.of(), workers, budget))
        .hasMessageContaining("only with a certificate and credentials");
  }

  private CompletableFuture<RestResponse> hold() {
    var future = new CompletableFuture<RestResponse>();
    held.add(future);
    return future;
  }

  private void awaitUsed(long bytes) throws InterruptedException {
    while (budget.usedBytes() != bytes) {
      Thread.sleep(5);
    }
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }
}
