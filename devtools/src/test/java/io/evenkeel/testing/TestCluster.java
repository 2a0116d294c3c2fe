package io.evenkeel.testing;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;

/**
 * A cluster of real processes on free ports. Its nodes end with the test's JVM, however that ends.
 * Their logs stay under {@code target/clusters}.
 */
public final class TestCluster implements AutoCloseable {
  private static TestCluster shared;

  private final PortBlock ports;
  private final LocalCluster cluster;
  private final ClusterClient client;

  private TestCluster(int servers, int routers, Placement placement, boolean secure)
      throws IOException {
    ports = PortBlock.claim();
    Path dir = Files.createTempDirectory(Files.createDirectories(Path.of("target/clusters")), "");
    var layout = new NodeLayout(servers, routers, ports.port());
    cluster = LocalCluster.create(dir, layout, placement, secure, Lifetime.BRIEF);
    client = new ClusterClient(cluster.endpoint());
    try {
      cluster.up();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * The cluster that test classes share to save start-up time: four servers and one router, green
   * and without an index. Call it once per class or test. Don't close it or harm its nodes.
   */
  public static synchronized TestCluster shared() {
    if (shared == null) {
      shared = start(4, 1);
      Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
    }
    shared.deleteIndex();
    return shared;
  }

  /** A cluster of the test's own, which it closes. */
  public static TestCluster start(int servers, int routers) {
    return start(servers, routers, Placement.TWO_CHOICE, false);
  }

  public static TestCluster start(int servers, int routers, Placement placement, boolean secure) {
    try {
      return new TestCluster(servers, routers, placement, secure);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For starting, killing and pausing nodes. */
  public LocalCluster local() {
    return cluster;
  }

  /** Uses all routers in turn, as the admin. */
  public ClusterClient client() {
    return client;
  }

  /** The first router. */
  public URI url() {
    return cluster.endpoint().urls().getFirst();
  }

  /** Sends JSON text, or nothing if it is empty. */
  public Response send(String method, String path, String body) {
    return client.send(Request.of(method, path, body));
  }

  /** Deletes the index, if there is one. */
  public void deleteIndex() {
    client
        .send(Request.get("/_mapping"))
        .orThrow()
        .json()
        .fieldNames()
        .forEachRemaining(
            index -> client.send(Request.delete("/" + Request.escape(index))).orThrow());
  }

  @Override
  public void close() {
    client.close();
    cluster.killAll();
    try (ports) {
      IOUtils.rm(cluster.nodes().stream().map(NodeFolder::data).toArray(Path[]::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
