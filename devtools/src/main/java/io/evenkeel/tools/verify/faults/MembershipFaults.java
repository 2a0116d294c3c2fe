package io.evenkeel.tools.verify.faults;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.verify.clients.Observer;
import java.io.IOException;
import org.apache.lucene.util.IOUtils;

/** Servers that join and leave, which makes listings move. */
final class MembershipFaults {
  private static final int MOST_SERVERS = 9;

  private MembershipFaults() {}

  /** Adds a server, or if there are many already, drains one and starts it afresh. */
  static void add(Stage stage) throws IOException {
    NodeLayout now = stage.cluster.layout();
    if (now.servers() >= MOST_SERVERS) {
      drain(stage);
    } else {
      stage.cluster.grow(now.servers() + 1, now.routers());
      stage.network.connectAll();
      stage.cluster.startAll();
      stage.linger();
    }
  }

  /** Another server crashes while the listings leave. The drained one then joins as a new one. */
  static void drain(Stage stage) {
    var servers = stage.pick(2, "server");
    NodeFolder leaving = servers.getFirst();
    order(stage, "drain", leaving);
    if (stage.random.nextBoolean()) {
      stage.linger();
      stage.crash(servers.subList(1, 2));
    }
    awaitGone(stage, leaving);
    leaving.stop();
    stage.cluster.startAll();
  }

  static void lose(Stage stage) throws IOException {
    NodeFolder server = stage.pick("server");
    server.kill();
    IOUtils.rm(server.data());
    order(stage, "lost", server);
    awaitGone(stage, server);
    stage.cluster.startAll();
  }

  private static void order(Stage stage, String verb, NodeFolder server) {
    var request = Request.post("/_evenkeel/" + verb + "/" + server.name());
    if (!Wait.until(Observer.RECOVERY_LIMIT, () -> stage.session.admin(request).ok())) {
      throw new CommandException("The cluster kept refusing " + request.path() + ".");
    }
  }

  private static void awaitGone(Stage stage, NodeFolder server) {
    if (!Wait.until(Observer.RECOVERY_LIMIT, () -> isGone(stage, server))) {
      throw new CommandException(server.name() + " was never emptied.");
    }
  }

  private static boolean isGone(Stage stage, NodeFolder server) {
    Stage.sleep(250);
    var status = stage.session.routers().send(Request.get("/_evenkeel/status"));
    return status.ok() && server.isGoneFrom(status.body());
  }
}
