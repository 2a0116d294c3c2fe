package io.evenkeel.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.config.NodeConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Request;
import io.evenkeel.runtime.ThreadLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyNetworkTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);

  record Echo(byte[] bytes, boolean bulky) implements Request<Echo> {}

  private final ThreadLoop loop = new ThreadLoop("test");
  private final List<NettyNetwork> networks = new ArrayList<>();

  @AfterEach
  void close() {
    networks.forEach(NettyNetwork::close);
    loop.close();
  }

  @Test
  void smallAndLargeMessagesArriveWhole() throws IOException {
    Calls asker = start("c", freeAddress());
    Address other = freeAddress();
    start("c", other);
    byte[] large = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(large);

    assertThat(asker.call(other, new Echo(large, true), PATIENT).join().bytes).isEqualTo(large);
    assertThat(asker.call(other, new Echo(new byte[] {1}, false), PATIENT).join().bytes)
        .containsExactly(1);
  }

  @Test
  void aHandlersErrorReachesTheCaller() throws IOException {
    Address self = freeAddress();
    assertThatThrownBy(start("c", self).call(self, new Echo(new byte[0], false), PATIENT)::join)
        .cause()
        .isInstanceOf(ApiException.class)
        .hasMessage("nothing to echo");
  }

  @Test
  void aCallToNobodyFailsAndTheNextGetsThroughOnceSomebodyListens() throws IOException {
    Calls asker = start("c", freeAddress());
    Address other = freeAddress();
    assertThatThrownBy(asker.call(other, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");

    start("c", other);
    assertThat(asker.call(other, new Echo(new byte[1], false), PATIENT).join().bytes).hasSize(1);
  }

  @Test
  void aNodeOfAnotherClusterIsTurnedAway() throws IOException {
    Address other = freeAddress();
    start("theirs", other);
    assertThatThrownBy(
            start("ours", freeAddress()).call(other, new Echo(new byte[1], false), PATIENT)::join)
        .hasMessageContaining("cannot be reached");
  }

  @Test
  void aStrangerIsCutOffAtItsFirstBytes() throws IOException {
    Address address = freeAddress();
    start("c", address);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.setSoTimeout((int) PATIENT.toMillis());
      socket.getOutputStream().write(new byte[] {'G', 'E', 'T', ' '});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void listeningBeyondLoopbackNeedsCertificates() throws IOException {
    NodeConfig node = config(freeAddress(), "0.0.0.0");
    assertThatThrownBy(() -> NettyNetwork.open("c", node))
        .hasMessageContaining("without certificates");
  }

  private Calls start(String cluster, Address address) throws IOException {
    NettyNetwork network = NettyNetwork.open(cluster, config(address, address.host()));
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

  private static NodeConfig config(Address address, String bindHost) {
    return new NodeConfig("node", Path.of("unused"), address, bindHost, "machine", "zone", null);
  }

  private static Address freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
