package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.evenkeel.tools.client.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class SearchClientTest {
  /** A router closes a connection that has brought no request within 30 seconds. */
  @Test
  void everySpareConnectionSendsARequestAsItOpens() throws IOException {
    Set<InetSocketAddress> senders = ConcurrentHashMap.newKeySet();
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer router = HttpServer.create(loopback, 0);
    router.createContext(
        "/",
        exchange -> {
          senders.add(exchange.getRemoteAddress());
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    router.start();
    var url = URI.create("http://127.0.0.1:" + router.getAddress().getPort());
    int twoForEachThread = 2 * Math.min(12, Runtime.getRuntime().availableProcessors());

    try (var client = new SearchClient(Endpoint.of(List.of(url)), _ -> "/jobs/_search")) {
      client.connect(twoForEachThread);

      assertThat(senders).hasSize(twoForEachThread);
    } finally {
      router.stop(0);
    }
  }
}
