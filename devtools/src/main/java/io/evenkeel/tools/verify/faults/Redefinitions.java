package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.client.Request;
import java.util.concurrent.CompletableFuture;

/** Has every server build its search index again, and count its words again, under the clients. */
final class Redefinitions {
  private Redefinitions() {}

  /**
   * Both analyzers find the same words in the run's listings, so every check holds across a switch.
   * In half of the strikes a server crashes during the first.
   */
  static void thereAndBack(Stage stage) {
    var first =
        CompletableFuture.runAsync(() -> analyse(stage, "whitespace"), Thread::startVirtualThread);
    if (stage.random.nextBoolean()) {
      Stage.sleep(stage.random.nextInt(1_000));
      stage.crash(stage.pick(1, "server"));
    }
    first.join();
    analyse(stage, "standard");
  }

  private static void analyse(Stage stage, String analyzer) {
    String body =
        """
        {"mappings": {"properties": {"text": {"type": "text", "analyzer": "%s"}}}}"""
            .formatted(analyzer);
    Request request = Request.post("/" + stage.session.listings().index() + "/_redefine", body);
    stage.session.insist("the index being redefined", () -> stage.session.admin(request).ok());
  }
}
