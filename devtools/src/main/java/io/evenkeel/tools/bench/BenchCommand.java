package io.evenkeel.tools.bench;

import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.corpus.Corpus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command line. It exits with 1 if an answer was wrong or no rate held. */
@Command(
    name = "bench",
    description =
        "Load job listings into Evenkeel or OpenSearch, and find the highest rate of correct"
            + " searches with p99 under 100 ms while writes go on.",
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClientOptions connection = new ClientOptions();

  @Option(names = "--index", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String index = "bench";

  @Option(
      names = "--await",
      paramLabel = "SECONDS",
      description =
          "Wait up to this long for a cluster that is starting, and begin once it is green.")
  private long awaitSeconds;

  @Mixin private LoadOptions loading = new LoadOptions();
  @Mixin private RunOptions running = new RunOptions();
  @Mixin private Upsets upsets = new Upsets();

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Answers of each step to check exactly. Default: ${DEFAULT-VALUE}.")
  private int sampleSize = 200;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Do one share of the work, from 0/N on, while other machines do the rest.")
  private String partText = "0/1";

  @Option(names = "--cores", paramLabel = "N", description = "Server-side cores, to divide by.")
  private int cores;

  @Option(
      names = "--cluster-dir",
      paramLabel = "DIR",
      description = "Measure the CPU of the processes in DIR/nodes/*/pid.")
  private @Nullable Path clusterDir;

  @Option(names = "--pid", paramLabel = "NAME=PID", description = "Measure this process's CPU.")
  private Map<String, Long> pids = new TreeMap<>();

  @Option(names = "--json", paramLabel = "FILE", description = "Write every step's figures here.")
  private @Nullable Path json;

  @Override
  public Integer call() throws IOException {
    Part part = Part.parse(partText);
    List<Workload> workloads = running.workloads(loading.listings, part);
    upsets.aimAt(clusterDir, running);
    Corpus corpus = loading.corpus(report());
    // Before the load, so that the first search follows the last listing at once.
    if (!workloads.isEmpty() && running.rehearsalSeconds > 0) {
      report().rehearsal(new BenchWarmUp(corpus).run(running.rehearsalSeconds));
    }
    if (awaitSeconds > 0) {
      Target.awaitCluster(connection.endpoint(), Duration.ofSeconds(awaitSeconds));
    }
    CpuMeter cpu = cpuMeter();
    try (var target = new Target(connection.endpoint(), index, running.timeout)) {
      CorpusLoader.Loaded loaded = loading.load(target, corpus, part, report());
      List<Result.Measurement> measured =
          workloads.isEmpty() ? List.of() : measure(target, corpus, part, cpu, workloads);
      return finish(
          new Result(
              Result.FORMAT,
              target.engine(),
              Result.Listings.of(corpus),
              cores,
              List.of(part),
              loaded,
              measured),
          json);
    }
  }

  @Command(name = "merge", description = "Join the --json files of a run's parts.")
  int merge(
      @Option(names = "--json", paramLabel = "FILE", description = "Write the joined result here.")
          @Nullable Path joined,
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "One for each part.")
          List<Path> files)
      throws IOException {
    Result result = Result.read(files.getFirst());
    for (Path file : files.subList(1, files.size())) {
      result = result.merge(Result.read(file));
    }
    for (Result.Measurement each : result.measurements()) {
      if (each.result() != null) {
        report().step(each.workload(), each.result());
        report().timeline(each.result());
      }
    }
    return finish(result, joined);
  }

  private List<Result.Measurement> measure(
      Target target, Corpus corpus, Part part, CpuMeter cpu, List<Workload> workloads) {
    try (var driver = new Driver(target, corpus, part, cpu, sampleSize);
        var _ = upsets.startStalling(loading.seed)) {
      var procedure = new Procedure(running, driver, upsets, report());
      return workloads.stream().flatMap(workload -> procedure.measure(workload).stream()).toList();
    }
  }

  private CpuMeter cpuMeter() throws IOException {
    var all = new TreeMap<>(pids);
    if (clusterDir != null) {
      all.putAll(CpuMeter.ofCluster(clusterDir).pids());
    }
    return new CpuMeter(all);
  }

  private int finish(Result result, @Nullable Path file) throws IOException {
    report().summary(result);
    if (file != null) {
      result.write(file);
    }
    return result.succeeded() ? 0 : 1;
  }

  private StepPrinter report() {
    return new StepPrinter(spec.commandLine().getOut());
  }
}
