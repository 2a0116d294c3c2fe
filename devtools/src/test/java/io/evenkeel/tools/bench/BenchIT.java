package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BenchIT {
  private static final String SHORT_RUN = "--skip-load --warm-up 0 --seconds 3 --rate 40 ";

  @TempDir private Path dir;
  private TestCluster cluster;

  @BeforeEach
  void emptyTheCluster() {
    cluster = TestCluster.shared();
  }

  @Test
  void theOracleAndTheClusterAgreeUnderWritesAndAgainInALaterRun() throws IOException {
    assertThat(bench("--load-only").load().listings()).isEqualTo(2_000);
    for (String workloads : List.of("job", "unrepeated,simple", "repeated")) {
      Result result = bench(SHORT_RUN + "--writes-per-second 30 --workload " + workloads);
      assertThat(result.steps())
          .isNotEmpty()
          .allSatisfy(
              step -> {
                assertThat(step.count(Outcome.WRONG)).as("%s", step.problems()).isZero();
                assertThat(step.checkedExactly()).isPositive();
                assertThat(step.writing().visibility().count()).isPositive();
              });
    }
  }

  @Test
  void listingsAndSearchesFromARealFileAreCheckedToo() throws IOException {
    var rows = new StringBuilder("id,Job title,Duties\n");
    var duties =
        Arrays.asList(
            "Drive the café's van", "and keep a log", "of 3.5 tonnes", "在夜间", "with care");
    for (int row = 0; row < 40; row++) {
      Collections.shuffle(duties, new Random(row));
      rows.append("%d,Driver grade %d,%s\n".formatted(row, row % 7, String.join(" ", duties)));
    }
    Path file = Files.writeString(dir.resolve("jobs.csv"), rows);

    Result result = bench("--warm-up 0 --seconds 3 --rate 40 --from " + file);

    assertThat(result.corpus().words()).isEqualTo(16);
    Step step = result.firstStep().orElseThrow();
    assertThat(step.count(Outcome.WRONG)).as("%s", step.problems()).isZero();
    assertThat(step.checkedExactly()).isPositive();
  }

  @Test
  void noticesListingsThatChangedBehindItsBack() throws IOException {
    bench("--load-only");
    var lines = new StringBuilder();
    for (int number = 0; number < 2_000; number += 10) {
      lines.append("{\"index\":{\"_id\":\"job-").append(number).append("\"}}\n{}\n");
    }
    cluster.send("POST", "/bench/_bulk?refresh=true", lines.toString()).orThrow();

    assertThat(bench(SHORT_RUN).succeeded()).isFalse();
  }

  @Test
  void partsShareTheWorkAndTheirResultsAddUp() throws IOException {
    Result loaded =
        bench("--load-only --part 0/2").merge(bench("--load-only --part 1/2 --load-bulk 300"));
    assertThat(loaded.load().listings()).isEqualTo(2_000);
    assertThat(count("")).isEqualTo(2_000);

    String run =
        "--skip-load --warm-up 0 --seconds 1.5 --rate 40,60 --writes-per-second 30 --part ";
    List<Step> steps = bench(run + "0/2").merge(bench(run + "1/2")).steps().toList();

    assertThat(steps).extracting(Step::offered).containsExactly(40.0, 60.0);
    for (Step both : steps) {
      assertThat(both.seconds()).as("the parts ran one after the other").isGreaterThan(3);
      assertThat(both.count(Outcome.WRONG)).as("%s", both.problems()).isZero();
      assertThat(both.latency().count())
          .isPositive()
          .isEqualTo(both.searches() - both.count(Outcome.SHED));
    }
  }

  @Test
  void herdingAddsNearCopiesWhichTheOracleKnows() throws IOException {
    Result result =
        bench("--warm-up 0 --seconds 10 --rate 40 --writes-per-second 50 --workload herding");

    Step step = result.firstStep().orElseThrow();
    assertThat(step.count(Outcome.WRONG)).as("%s", step.problems()).isZero();
    assertThat(count(""))
        .as("a fifth of 500 writes, and up to a round's adds")
        .isBetween(2_090, 2_111);
  }

  @Test
  void driftSpreadsItsWordAndDeletesBesideTheStream() throws IOException {
    Result result =
        bench("--warm-up 0 --seconds 4 --rate 40 --writes-per-second 100 --workload drift");

    Step step = result.firstStep().orElseThrow();
    assertThat(step.count(Outcome.WRONG)).as("%s", step.problems()).isZero();
    assertThat(count("?q=description:" + Drift.WORD)).isBetween(1, 6);
    assertThat(count("")).isBetween(1_800, 1_997);
  }

  @Test
  void driftGoesOnOnceItsServerHasNothingLeftToDelete() throws IOException {
    Result result =
        bench("--warm-up 0 --seconds 6 --rate 40 --writes-per-second 600 --workload drift");

    assertThat(result.firstStep().orElseThrow().count(Outcome.WRONG)).isZero();
  }

  @Test
  void aBusyIdIsReplacedWithNoVersionBesideTheStream() throws IOException {
    Result result =
        bench("--warm-up 0 --seconds 2 --rate 40 --writes-per-second 110 --workload busy-id");

    Step step = result.firstStep().orElseThrow();
    assertThat(step.count(Outcome.WRONG)).as("%s", step.problems()).isZero();
    assertThat(step.writing().latency().count()).isBetween(200L, 220L);
    String id = Advert.id(Corpus.nearCopy(0, 0));
    assertThat(cluster.send("GET", "/bench/_doc/" + id, "").json().get("_version").asInt())
        .isGreaterThan(20);
  }

  private int count(String parameters) {
    cluster.send("POST", "/bench/_refresh", "").orThrow();
    return cluster.send("GET", "/bench/_count" + parameters, "").json().get("count").asInt();
  }

  private Result bench(String options) throws IOException {
    Path file = dir.resolve("result.json");
    Files.deleteIfExists(file);
    var arguments = new ArrayList<>(List.of(options.split(" ")));
    arguments.addAll(List.of("--listings", "2000", "--words", "60", "--json", file.toString()));
    arguments.addAll(List.of("--rehearse", "0", "--url", cluster.url().toString()));
    new CommandLine(new BenchCommand()).execute(arguments.toArray(String[]::new));
    return Result.read(file);
  }
}
