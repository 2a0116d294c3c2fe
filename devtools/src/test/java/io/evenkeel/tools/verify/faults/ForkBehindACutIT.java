package io.evenkeel.tools.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Running nodes are declared lost behind a complete partition, and both sides take writes at once.
 * The operator then keeps the side that was declared lost, by the manual's steps.
 */
class ForkBehindACutIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final List<String> KEPT =
      List.of("coordinator-1", "coordinator-2", "server-0", "server-1");
  private static final List<String> GIVEN_UP_SERVERS = List.of("server-2", "server-3");
  private static final int KEPT_ROUTER = 0;
  private static final int OTHER_ROUTER = 1;
  private static final List<String> SHARED_IDS = List.of("a", "b", "c", "d");

  private LocalCluster cluster;
  private ClusterClient client;

  @Test
  void everyWriteOfEitherSideIsInTheClusterOrSetAside(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    try (PortBlock ports = PortBlock.claim()) {
      var layout = new NodeLayout(4, 2, ports.port());
      cluster =
          LocalCluster.create(
              dir, layout, Placement.TWO_CHOICE, false, Lifetime.BRIEF, Switchboard.HOST);
      try (var network = new Switchboard(cluster);
          var opened = new ClusterClient(cluster.endpoint())) {
        client = opened;
        network.connectAll();
        cluster.up();
        SHARED_IDS.forEach(id -> write(KEPT_ROUTER, id, "both"));
        List<NodeFolder> kept =
            Stream.concat(KEPT.stream(), Stream.of("router-0")).map(cluster::node).toList();
        List<NodeFolder> other =
            cluster.nodes().stream().filter(node -> !kept.contains(node)).toList();

        network.cut(kept, other, () -> network.cut(other, kept, this::writeOnBothSides));

        await(KEPT_ROUTER, Request.get("/_cluster/health"), says("\"status\":\"red\""));
        giveUpTheOtherSide();
        checkBothHistories();
      } finally {
        cluster.killAll();
      }
    }
  }

  private void writeOnBothSides() {
    KEPT.forEach(name -> declareLost(OTHER_ROUTER, name));
    for (String id : SHARED_IDS) {
      write(KEPT_ROUTER, id, "kept");
      write(OTHER_ROUTER, id, "other");
    }
    write(KEPT_ROUTER, "only-kept", "kept");
    write(OTHER_ROUTER, "only-other", "other");
  }

  private void giveUpTheOtherSide() {
    Stream.concat(Stream.of("coordinator-0", "router-1"), GIVEN_UP_SERVERS.stream())
        .forEach(name -> cluster.node(name).stop());
    cluster.start("coordinator-0");
    GIVEN_UP_SERVERS.forEach(name -> declareLost(KEPT_ROUTER, name));
    GIVEN_UP_SERVERS.forEach(cluster::start);
  }

  private void checkBothHistories() {
    for (String id : Stream.concat(SHARED_IDS.stream(), Stream.of("only-other")).toList()) {
      assertThat(Wait.until(LONG, () -> isSetAside(id))).as("%s in %s", id, setAside()).isTrue();
    }
    for (String id : Stream.concat(SHARED_IDS.stream(), Stream.of("only-kept")).toList()) {
      assertThat(await(KEPT_ROUTER, Request.get("/jobs/_doc/" + id), Response::ok).text())
          .contains(source("kept"));
    }
    await(KEPT_ROUTER, Request.get("/jobs/_doc/only-other"), says("\"found\":false"));
  }

  private boolean isSetAside(String id) {
    return setAside().stream()
        .anyMatch(
            line -> line.contains("\"_id\":\"" + id + "\"") && line.contains(source("other")));
  }

  private List<String> setAside() {
    var lines = new ArrayList<String>();
    for (String server : GIVEN_UP_SERVERS) {
      Path folder = cluster.node(server).data().resolve("unconfirmed");
      try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
        for (Path file : files.filter(each -> each.toString().endsWith(".jsonl")).toList()) {
          lines.addAll(Files.readAllLines(file));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return lines;
  }

  private static String source(String by) {
    return "{\"by\":\"" + by + "\"}";
  }

  private void write(int router, String id, String by) {
    await(router, Request.of("PUT", "/jobs/_doc/" + id, source(by)), Response::ok);
  }

  private void declareLost(int router, String name) {
    await(router, Request.of("POST", "/_evenkeel/lost/" + name, ""), Response::ok);
  }

  private static Predicate<Response> says(String text) {
    return reply -> reply.text().contains(text);
  }

  private Response await(int router, Request request, Predicate<Response> wanted) {
    var replies = new ArrayList<Response>();
    boolean came =
        Wait.until(
            LONG,
            () ->
                replies.add(client.sendAsync(request, router).join())
                    && wanted.test(replies.getLast()));
    assertThat(came).as("%s: %s", request, replies.getLast().text()).isTrue();
    return replies.getLast();
  }
}
