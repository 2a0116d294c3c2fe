package io.evenkeel.tools.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.Terminal;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.RealTexts;
import io.evenkeel.tools.load.FileListings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code bench} loads, and how. */
final class LoadOptions {
  @Option(names = "--listings", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long listings = 100_000;

  @Option(
      names = "--words",
      paramLabel = "N",
      description = "Mean words in a listing. Default: ${DEFAULT-VALUE}.")
  int words = Corpus.USUAL_WORDS;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description =
          "Take titles and descriptions from a file that 'load' can read. May be repeated.")
  List<Path> files = new ArrayList<>();

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "For OpenSearch only. Default: ${DEFAULT-VALUE}.")
  int shards = 12;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "For OpenSearch only. Default: ${DEFAULT-VALUE}.")
  int replicas = 2;

  @Option(
      names = "--load-connections",
      paramLabel = "N",
      description = "Bulks in flight. Default: ${DEFAULT-VALUE}.")
  int connections = 12;

  @Option(
      names = "--load-bulk",
      paramLabel = "N",
      description =
          "The most listings in a bulk. Give a large cluster 30 for each server. Default:"
              + " ${DEFAULT-VALUE}.")
  int bulk = CorpusLoader.BATCH;

  @Option(
      names = "--skip-load",
      description = "Use the index of an earlier run with the same listings, texts and seed.")
  boolean skip;

  @Option(names = "--reload", description = "Delete the index first if it exists.")
  boolean reload;

  Corpus corpus(StepPrinter report) throws IOException {
    if (files.isEmpty()) {
      return new Corpus(seed, listings, words);
    }
    var originals = new ArrayList<RealTexts.Original>();
    for (Path file : files) {
      List<ObjectNode> rows = FileListings.read(file);
      TextFields fields = TextFields.of(rows);
      String chosen =
          "titles from " + fields.title() + ", descriptions from " + fields.description();
      report.line("%s: %,d rows; %s", file, rows.size(), Terminal.plain(chosen, 1_000));
      rows.forEach(row -> originals.add(fields.textOf(row)));
    }
    return new Corpus(seed, listings, new RealTexts(originals));
  }

  CorpusLoader.@Nullable Loaded load(Target target, Corpus corpus, Part part, StepPrinter report) {
    if (reload && (skip || !part.whole())) {
      throw new CommandException("--reload cannot be used with --skip-load or --part.");
    }
    if (connections < 1 || bulk < 1) {
      throw new CommandException("--load-connections and --load-bulk must be at least 1.");
    }
    if (skip) {
      return null;
    }
    if (part.whole() && target.exists()) {
      if (!reload) {
        throw new CommandException("The index exists; pass --skip-load, or --reload to delete it.");
      }
      target.delete();
    }
    target.create(shards, replicas);
    long start = System.nanoTime();
    var tenthsShown = new AtomicLong();
    return new CorpusLoader(target, corpus, part, connections, bulk)
        .load(
            done -> {
              long tenths = done * 10 * part.count() / listings;
              if (tenthsShown.getAndAccumulate(tenths, Math::max) < tenths) {
                report.line("loaded %,d in %.0f s", done, Waits.secondsSince(start));
              }
            });
  }
}
