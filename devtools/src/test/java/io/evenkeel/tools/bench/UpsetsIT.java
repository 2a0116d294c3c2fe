package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class UpsetsIT {
  @TempDir private Path dir;

  @Test
  void answersStayRightWhileNodesStallAndOneIsFrozen() throws IOException {
    try (PortBlock ports = PortBlock.claim();
        LocalCluster cluster =
            LocalCluster.create(
                dir,
                new NodeLayout(4, 1, ports.port()),
                Placement.TWO_CHOICE,
                false,
                Lifetime.BRIEF)) {
      cluster.up();
      var out = new StringWriter();
      String options =
          "--listings 2000 --words 60 --rehearse 0 --warm-up 0 --writes-per-second 20 --rate 40 --url "
              + cluster.endpoint().urls().getFirst()
              + " --json %s --cluster-dir %s ".formatted(dir.resolve("result.json"), dir);

      for (String more :
          new String[] {
            "--seconds 4 --stalls --slow server-0=3", "--skip-load --seconds 22 --event freeze"
          }) {
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .execute((options + more).split(" "));

        Step step = Result.read(dir.resolve("result.json")).firstStep().orElseThrow();
        assertThat(step.count(Outcome.WRONG)).as("%s", out).isZero();
        assertThat(step.checkedExactly()).isPositive();
      }
      assertThat(out.toString()).containsSubsequence("freeze server-3", "resume server-3", "green");
    }
  }
}
