package io.evenkeel.net;

import static io.evenkeel.net.Clusters.OURS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.evenkeel.certs.Authority;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.testing.SmallHeap;
import io.evenkeel.wire.ByteWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NettyNetworkTest {
  @AutoClose private static final FreeAddresses ADDRESSES = new FreeAddresses();
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final int TOO_LARGE = Math.toIntExact(Arriving.MOST_BYTES + 1);

  record Echo(byte[] bytes, boolean bulky) implements NodeRequest<Echo> {}

  private final ThreadLoop loop = new ThreadLoop("test");
  private final List<NettyNetwork> networks = new ArrayList<>();

  @AfterEach
  void close() {
    networks.forEach(NettyNetwork::close);
    loop.close();
  }

  @Test
  void smallAndLargeMessagesArriveWhole() throws IOException {
    Calls asker = start(OURS, ADDRESSES.next());
    Address other = ADDRESSES.next();
    start(OURS, other);
    byte[] large = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(large);

    assertThat(asker.call(other, new Echo(large, true), PATIENT).join().bytes).isEqualTo(large);
    assertThat(asker.call(other, new Echo(new byte[] {1}, false), PATIENT).join().bytes)
        .containsExactly(1);
  }

  @Test
  void aMessageThatMayWaitLeavesWithTheNextOnItsConnectionOrInItsTime() throws Exception {
    record Note(int number) implements Message {}
    Calls asker = start(OURS, ADDRESSES.next());
    Address other = start(OURS, ADDRESSES.next()).self();
    var notes = new LinkedBlockingQueue<Integer>();
    networks.getLast().listen(Note.class, Runnable::run, (_, note) -> notes.add(note.number));
    asker.call(other, new Echo(new byte[1], false), PATIENT).join();
    NettyNetwork network = networks.getFirst();

    network.sendWithin(Duration.ofHours(1), other, new Note(1));
    asker.call(other, new Echo(new byte[1], true), PATIENT).join();
    assertThat(notes).isEmpty();
    asker.call(other, new Echo(new byte[1], false), PATIENT).join();
    assertThat(notes.poll()).isEqualTo(1);

    network.sendWithin(Duration.ofHours(1), other, new Note(2));
    for (int number = 3; number < 6; number++) {
      network.sendWithin(Duration.ofMillis(5), other, new Note(number));
      if (number == 3) {
        assertThat(notes.poll(1, TimeUnit.MINUTES)).isEqualTo(2);
      }
      assertThat(notes.poll(1, TimeUnit.MINUTES)).isEqualTo(number);
    }
  }

  @Test
  void messagesAndTheirBytesAreCountedByWhatTheyCarry() throws IOException {
    record Question(byte[] bytes) implements NodeRequest<Echo> {}
    Calls asked = start(OURS, ADDRESSES.next());
    asked.serve(Question.class, Runnable::run, _ -> completedFuture(new Echo(new byte[0], false)));

    start(OURS, ADDRESSES.next()).call(asked.self(), new Question(new byte[5_000]), PATIENT).join();

    for (String direction : List.of("sent", "received")) {
      Labels labels = Labels.of("direction", direction, "type", "net.Question");
      assertThat(counted("evenkeel_messages", labels)).isEqualTo(1);
      assertThat(counted("evenkeel_message_bytes", labels)).isBetween(5_000.0, 5_100.0);
    }
  }

  private static double counted(String metric, Labels labels) {
    return PrometheusRegistry.defaultRegistry.scrape(metric::equals).stream()
        .flatMap(counter -> ((CounterSnapshot) counter).getDataPoints().stream())
        .filter(point -> point.getLabels().equals(labels))
        .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
        .sum();
  }

  @Test
  void peersThatStopReadingShareOneLimitAndCostTheOthersNothing() throws IOException {
    Calls asker = start(OURS, ADDRESSES.next());
    NettyNetwork network = networks.getFirst();
    Address healthy = start(OURS, ADDRESSES.next()).self();
    var message = new Echo(new byte[1 << 20], true);
    InetAddress here = InetAddress.getLoopbackAddress();
    try (var one = new ServerSocket(0, 1, here);
        var two = new ServerSocket(0, 1, here);
        var three = new ServerSocket(0, 1, here)) {
      for (int i = 0; i < 100; i++) {
        Stream.of(one, two, three)
            .forEach(deaf -> network.send(new Address("127.0.0.1", deaf.getLocalPort()), message));
      }

      assertThat(network.unsent.recount()).isBetween(64L << 20, 140L << 20);
      Stream.generate(() -> asker.call(healthy, message, PATIENT))
          .limit(5)
          .toList()
          .forEach(reply -> assertThat(reply.join().bytes).hasSameSizeAs(message.bytes));
    }
  }

  @Test
  void aHandlersErrorReachesTheCaller() throws IOException {
    Address self = ADDRESSES.next();
    assertThatThrownBy(start(OURS, self).call(self, new Echo(new byte[0], false), PATIENT)::join)
        .cause()
        .isInstanceOf(ApiException.class)
        .hasMessage("nothing to echo");
  }

  @Test
  void aCallToNobodyFailsAndTheNextGetsThroughOnceSomebodyListens() throws IOException {
    Calls asker = start(OURS, ADDRESSES.next());
    Address other = ADDRESSES.next();
    assertThatThrownBy(asker.call(other, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");

    start(OURS, other);
    assertThat(asker.call(other, new Echo(new byte[1], false), PATIENT).join().bytes).hasSize(1);
  }

  @Test
  void idleConnectionsCloseWithoutEitherEndReportingAFailure() throws Exception {
    var idle = Duration.ofMillis(300);
    var asking = NettyNetwork.open(OURS, config(ADDRESSES.next(), "127.0.0.1"), idle, 1);
    var asked = NettyNetwork.open(OURS, config(ADDRESSES.next(), "127.0.0.1"), idle, 1);
    List<Address> reported = new CopyOnWriteArrayList<>();
    asking.onUnreachable(Runnable::run, reported::add);
    asked.onUnreachable(Runnable::run, reported::add);
    serve(asked);
    serve(asking).call(asked.self(), new Echo(new byte[1], false), PATIENT).join();

    assertThat(Wait.until(PATIENT, () -> asking.connections() + asked.connections() == 0)).isTrue();
    assertThat(reported).isEmpty();
  }

  @Test
  void signsOfLifePassBothWaysWhileOtherTrafficHoldsUpBothEnds(@TempDir Path dir) throws Exception {
    record Beat(int number) implements Message.SignOfLife {}
    record Work() implements Message {}
    Authority ours = Authority.create("c");
    NettyNetwork dialling = secure(dir, ours, ours.issueForNodes());
    NettyNetwork dialled = secure(dir, ours, ours.issueForNodes());
    networks.addAll(List.of(dialling, dialled));
    var echoes = new LinkedBlockingQueue<Beat>();
    dialled.listen(Beat.class, Runnable::run, dialled::send);
    dialling.listen(Beat.class, Runnable::run, (_, beat) -> echoes.add(beat));
    IntStream.range(0, 1000).forEach(number -> dialling.send(dialled.self(), new Beat(number)));
    assertThat(Wait.until(PATIENT, () -> echoes.size() == 1000)).isTrue();
    echoes.clear();

    var held = new CountDownLatch(2);
    var release = new CompletableFuture<Void>();
    try {
      for (NettyNetwork end : networks) {
        end.listen(
            Work.class,
            Runnable::run,
            (_, _) -> {
              held.countDown();
              release.join();
            });
        end.send(end.self(), new Work());
      }
      held.await();
      for (int number = 0; number < 100; number++) {
        dialling.send(dialled.self(), new Beat(number));
        assertThat(echoes.poll(PATIENT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(new Beat(number));
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void aNodeOfAnotherClusterIsTurnedAway() throws IOException {
    Address other = ADDRESSES.next();
    start(Clusters.named("theirs", "a", "b", "c"), other);
    assertThatThrownBy(
            start(OURS, ADDRESSES.next()).call(other, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");
  }

  @Test
  void soIsOneOfACopyThatHasOtherCoordinators() throws IOException {
    Address original = ADDRESSES.next();
    start(OURS, original);
    Calls copy = start(Clusters.named("ours", "x", "y", "z"), ADDRESSES.next());
    assertThatThrownBy(copy.call(original, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");
  }

  @Test
  void onlyANodeCertificateOfTheClustersAuthorityGetsAnAnswer(@TempDir Path dir) throws Exception {
    Authority ours = Authority.create("c");
    NettyNetwork answering = secure(dir, ours, ours.issueForNodes());
    serve(answering);
    Address asked = answering.self();
    var echo = new Echo(new byte[100_000], true);

    assertThat(
            serve(secure(dir, ours, ours.issueForNodes())).call(asked, echo, PATIENT).join().bytes)
        .isEqualTo(echo.bytes);
    for (Authority.Identity other :
        List.of(Authority.create("c").issueForNodes(), ours.issueForHttps(List.of("127.0.0.1")))) {
      assertThatThrownBy(serve(secure(dir, ours, other)).call(asked, echo, PATIENT)::join)
          .hasMessageContaining("cannot be reached");
    }
  }

  @Test
  void theHolderOfAnHttpsKeyIsSentNothingWhateverNameItsCertificateHas(@TempDir Path dir)
      throws Exception {
    Authority ours = Authority.create("c");
    NettyNetwork impostor =
        secure(dir, ours, ours.issueForHttps(List.of("127.0.0.1", "node.evenkeel.invalid")));
    serve(impostor);
    Calls node = serve(secure(dir, ours, ours.issueForNodes()));

    assertThatThrownBy(node.call(impostor.self(), new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");
  }

  /** Only a probe tells an end that awaits a reply that the other end has given up. */
  @Test
  void theKernelProbesBothEndsOfASilentConnection() throws IOException {
    Address other = ADDRESSES.next();
    start(OURS, other);
    start(OURS, ADDRESSES.next()).call(other, new Echo(new byte[1], false), PATIENT).join();

    assertThat(Wait.until(PATIENT, () -> endsWithAProbeDue(other.port()) == 2)).isTrue();
  }

  /** In the kernel's tables, state 01 is established, and timer 02 counts hundredths to a probe. */
  private static long endsWithAProbeDue(int port) {
    String hex = ":%04X".formatted(port);
    return Stream.of("/proc/net/tcp", "/proc/net/tcp6")
        .map(Path::of)
        .filter(Files::exists)
        .flatMap(table -> assertDoesNotThrow(() -> Files.readAllLines(table)).stream())
        .map(line -> line.strip().split(" +", -1))
        .filter(row -> (row[1].endsWith(hex) || row[2].endsWith(hex)) && row[3].equals("01"))
        .filter(row -> row[5].startsWith("02:") && Long.parseLong(row[5].substring(3), 16) <= 500)
        .count();
  }

  @Test
  void aStrangerIsCutOffAtItsFirstBytes() throws IOException {
    Address address = ADDRESSES.next();
    start(OURS, address);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.setSoTimeout((int) PATIENT.toMillis());
      socket.getOutputStream().write(new byte[] {'G', 'E', 'T', ' '});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void listeningBeyondLoopbackNeedsCertificates() throws IOException {
    NodeConfig node = config(ADDRESSES.next(), "0.0.0.0");
    assertThatThrownBy(() -> NettyNetwork.open(OURS, node))
        .hasMessageContaining("without certificates");
  }

  @Test
  void aNodeThatIsReachedUnderAnothersNameTakesNothing() throws IOException {
    Address reached = start(OURS, ADDRESSES.next()).self();
    var meant = new Address("localhost", reached.port());

    assertThatThrownBy(
            start(OURS, ADDRESSES.next()).call(meant, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");
  }

  @Test
  void aMessageLargerThanTheLimitOnWaitingBytesArrivesWhole() throws IOException {
    Calls asker = start(OURS, ADDRESSES.next());
    Calls asked = start(OURS, ADDRESSES.next());
    networks.getFirst().level().raise(16);
    record Hash(int value) {}
    record Huge(byte[] bytes) implements NodeRequest<Hash> {}
    asked.serve(
        Huge.class, Runnable::run, huge -> completedFuture(new Hash(Arrays.hashCode(huge.bytes))));
    byte[] bytes = new byte[Connection.MAX_BYTES + 1];
    new SplittableRandom(1).nextBytes(bytes);

    assertThat(asker.call(asked.self(), new Huge(bytes), PATIENT).join().value)
        .isEqualTo(Arrays.hashCode(bytes));
    assertThat(asker.call(asked.self(), new Echo(new byte[1], false), PATIENT).join().bytes)
        .hasSize(1);
  }

  @Test
  void aFrameThatTheHeapCannotHoldCostsTheNextMessageNothing() throws Exception {
    assertThat(sizesReceived(TOO_LARGE, 7)).endsWith(7);
  }

  @Test
  @KnownBug(value = "large-message-is-dropped", failsAt = "the sizes that arrive")
  void aMessageOfOverAThirdOfTheHeapArrives() throws Exception {
    assertThat(sizesReceived(TOO_LARGE, 7)).as("the sizes that arrive").startsWith(TOO_LARGE);
  }

  @Test
  void brokenAndStalledSendsOfLargeMessagesDoNotFillTheHeap() throws IOException {
    SmallHeap.assertRuns(400, BrokenSends.class, ADDRESSES.next().port());
  }

  /** Begins far more large messages than its heap could hold, and then sends a whole one. */
  static final class BrokenSends {
    private static final int BYTES = 32 << 20;

    record Large(byte[] bytes) implements Message {}

    public static void main(String[] port) throws IOException {
      var self = new Address("127.0.0.1", Integer.parseInt(port[0]));
      try (var network = NettyNetwork.open(OURS, config(self, self.host()))) {
        var sizes = new LinkedBlockingQueue<Integer>();
        network.listen(Large.class, Runnable::run, (_, large) -> sizes.add(large.bytes.length));
        byte[] frame = network.level().encode(new Large(new byte[BYTES]));
        for (int i = 0; i < 20; i++) {
          send(self, frame, frame.length - 1).close();
        }
        List<Socket> stalled = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
          stalled.add(send(self, frame, frame.length - 1));
        }
        IOUtils.close(stalled);
        assertThat(Wait.until(PATIENT, () -> network.arriving.heldBytes() == 0)).isTrue();

        try (Socket _ = send(self, frame, frame.length)) {
          assertThat(Wait.until(PATIENT, () -> !sizes.isEmpty())).isTrue();
        }
        assertThat(sizes).containsExactly(BYTES);
        assertThat(network.arriving.heldBytes()).isZero();
      }
    }

    private static Socket send(Address to, byte[] frame, int bytes) throws IOException {
      var socket = new Socket(to.host(), to.port());
      var from = new Address(to.host(), socket.getLocalPort());
      byte[] hello =
          new Hello("ours", from, PeerLane.Kind.BULKY).encode(to, List.of()).toByteArray();
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(hello.length);
      out.write(hello);
      out.writeInt(frame.length);
      out.write(frame, 0, bytes);
      return socket;
    }
  }

  /** Sends two messages with that many bytes, holding neither in memory, and awaits the second. */
  private List<Integer> sizesReceived(int first, int second) throws IOException {
    record Zeros(byte[] bytes) implements Message {}
    Address address = start(OURS, ADDRESSES.next()).self();
    var sizes = new CopyOnWriteArrayList<Integer>();
    var done = new CompletableFuture<Boolean>();
    networks
        .getFirst()
        .listen(
            Zeros.class,
            Runnable::run,
            (_, zeros) -> {
              sizes.add(zeros.bytes.length);
              if (zeros.bytes.length == second) {
                done.complete(true);
              }
            });
    byte[] hello =
        new Hello("ours", ADDRESSES.next(), PeerLane.Kind.BULKY)
            .encode(address, List.of())
            .toByteArray();
    byte[] empty = networks.getFirst().level().encode(new Zeros(new byte[0]));
    byte[] mebibyte = new byte[1 << 20];

    try (var socket = new Socket(address.host(), address.port());
        var out = new DataOutputStream(socket.getOutputStream())) {
      out.writeInt(hello.length);
      out.write(hello);
      for (int size : List.of(first, second)) {
        var head = new ByteWriter();
        head.writeRaw(empty, 0, empty.length - 1);
        head.writeUnsigned(size);
        out.writeInt(head.size() + size);
        out.write(head.toByteArray());
        for (int left = size; left > 0; left -= mebibyte.length) {
          out.write(mebibyte, 0, Math.min(left, mebibyte.length));
        }
      }
      assertThat(done).succeedsWithin(PATIENT);
    }
    return sizes;
  }

  private Calls start(ClusterConfig cluster, Address address) throws IOException {
    return serve(NettyNetwork.open(cluster, config(address, address.host())));
  }

  private Calls serve(NettyNetwork network) {
    networks.add(network);
    var calls = new Calls(network, loop);
    calls.serve(
        Echo.class,
        loop,
        echo -> {
          if (echo.bytes.length == 0) {
            throw ApiException.badRequest("nothing to echo");
          }
          return completedFuture(echo);
        });
    return calls;
  }

  private static NettyNetwork secure(Path parent, Authority trusted, Authority.Identity own)
      throws IOException {
    Path dir = Files.createTempDirectory(parent, "node");
    var tls = new TlsFiles(dir.resolve("ca.pem"), dir.resolve("node.pem"), dir.resolve("node.key"));
    trusted.identity().write(tls.authority(), dir.resolve("ca.key"));
    own.write(tls.certificate(), tls.key());
    Address address = ADDRESSES.next();
    return NettyNetwork.open(
        OURS, new NodeConfig("node", dir, address, address.host(), "machine", "zone", tls));
  }

  private static NodeConfig config(Address address, String bindHost) {
    return new NodeConfig("node", Path.of("unused"), address, bindHost, "machine", "zone", null);
  }
}
