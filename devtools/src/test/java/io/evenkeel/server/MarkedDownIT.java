package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What health advises for servers that the map has as down. */
class MarkedDownIT {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void nobodyIsAdvisedToDeclareLostAServerThatRunsAndCannotRegister() {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      nodes(cluster, "server-").forEach(NodeFolder::kill);
      assertThat(healthComesToSay(cluster, "or use declare-lost")).isTrue();

      nodes(cluster, "coordinator-").forEach(NodeFolder::pause);
      try {
        cluster.local().startAll();

        assertThat(healthComesToSay(cluster, "They wait for the disks of")).isTrue();
        assertThat(health(cluster)).doesNotContain("declare-lost", "unable to open");
      } finally {
        nodes(cluster, "coordinator-").forEach(NodeFolder::resume);
      }
    }
  }

  private static List<NodeFolder> nodes(TestCluster cluster, String prefix) {
    return IntStream.range(0, 3).mapToObj(i -> cluster.local().node(prefix + i)).toList();
  }

  private static boolean healthComesToSay(TestCluster cluster, String words) {
    return Wait.until(LONG, () -> health(cluster).contains(words));
  }

  private static String health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health?filter_path=problems", "").json().toString();
  }
}
