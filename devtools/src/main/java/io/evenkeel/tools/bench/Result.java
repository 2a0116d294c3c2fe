package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.corpus.Corpus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole run, as its JSON file holds it.
 *
 * @param cores the server-side cores, or 0 if not given
 * @param parts the parts of the run that this result covers
 */
record Result(
    int format,
    String engine,
    Listings corpus,
    int cores,
    List<Part> parts,
    CorpusLoader.@Nullable Loaded load,
    List<Measurement> measurements) {

  static final int FORMAT = 2;

  /** What a corpus was made from. Descriptions have {@code words} words on average. */
  record Listings(long seed, long size, int words) {
    static Listings of(Corpus corpus) {
      return new Listings(corpus.seed(), corpus.size(), corpus.author().words());
    }
  }

  /**
   * One workload.
   *
   * @param result the step at the peak or at the fixed rate; null if no rate held
   * @param others the warm-up, and the steps that led to the peak
   */
  record Measurement(Workload workload, @Nullable Step result, List<Step> others) {
    Stream<Step> steps() {
      return Stream.concat(others.stream(), Stream.ofNullable(result));
    }

    Measurement merge(Measurement other) {
      if (result == null || other.result == null || !workload.equals(other.workload)) {
        throw new CommandException("These results are not of the same workloads.");
      }
      List<Step> both = Step.zip(others, other.others, Step::merge);
      return new Measurement(workload, result.merge(other.result), both);
    }
  }

  static Result read(Path file) throws IOException {
    var json = ClientJson.parse(Files.readAllBytes(file));
    if (json.path("format").asInt() != FORMAT) {
      throw new CommandException(file + " is not a bench result in format " + FORMAT + ".");
    }
    return ClientJson.MAPPER.treeToValue(json, Result.class);
  }

  void write(Path file) throws IOException {
    Files.write(file, ClientJson.bytes(this));
  }

  Stream<Step> steps() {
    return measurements.stream().flatMap(Measurement::steps);
  }

  /** The step that met the cluster as it was before the run. */
  Optional<Step> firstStep() {
    return steps().min(Comparator.comparingLong(Step::startMillis));
  }

  /** Whether every workload has a result, and no answer in any step was wrong. */
  boolean succeeded() {
    return measurements.stream().allMatch(each -> each.result() != null)
        && steps().allMatch(step -> step.count(Outcome.WRONG) == 0);
  }

  Result merge(Result other) {
    boolean sameRun =
        corpus.equals(other.corpus)
            && measurements.size() == other.measurements.size()
            && parts.getFirst().count() == other.parts.getFirst().count();
    if (!sameRun || other.parts.stream().anyMatch(parts::contains)) {
      throw new CommandException("These results are not different parts of one run.");
    }
    return new Result(
        format,
        engine,
        corpus,
        cores,
        Stream.concat(parts.stream(), other.parts.stream()).toList(),
        load == null || other.load == null
            ? null
            : new CorpusLoader.Loaded(
                load.listings() + other.load.listings(),
                Math.max(load.seconds(), other.load.seconds())),
        IntStream.range(0, measurements.size())
            .mapToObj(i -> measurements.get(i).merge(other.measurements.get(i)))
            .toList());
  }
}
