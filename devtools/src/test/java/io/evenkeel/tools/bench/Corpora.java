package io.evenkeel.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.tools.corpus.Corpus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** The listings that {@code bench} would load, for benchmarks in other packages. */
public final class Corpora {
  private Corpora() {}

  /** With no files, the texts are made up. */
  public static Corpus of(long listings, List<Path> files) throws IOException {
    var options = new LoadOptions();
    options.seed = 1;
    options.words = Corpus.USUAL_WORDS;
    options.listings = listings;
    options.files = files;
    return options.corpus(new StepPrinter(new PrintWriter(System.out, true, UTF_8)));
  }
}
