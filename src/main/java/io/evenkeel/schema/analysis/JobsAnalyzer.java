package io.evenkeel.schema.analysis;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.jspecify.annotations.Nullable;

/**
 * Analysis for job listings: it reads HTML, keeps C, C++, C# and .NET apart, folds case and
 * accents, stems English lightly, and finds words in scripts that have no spaces.
 */
public final class JobsAnalyzer {
  static final Analyzer LISTINGS = create(true);
  static final Analyzer QUERIES = create(false);

  /** The pluses of a name such as C++, where a word starts. */
  public static final Pattern PLUSES_IN_A_NAME =
      Pattern.compile("(?i)(?<=(?<![a-z0-9])[" + JobsTokenizer.LANGUAGES + "])\\+\\+");

  private JobsAnalyzer() {}

  /** Whether this is the analyzer as it reads queries. */
  public static boolean readsQueries(@Nullable Analyzer analyzer) {
    return QUERIES.equals(analyzer);
  }

  private static Analyzer create(boolean listings) {
    return new Chain(
        List.of(new Chain.CharStep(Markup::stripped, false)),
        () -> new JobsTokenizer(listings),
        List.of(
            Chain.Step.ofSpelling(FoldingFilter::new),
            Chain.Step.ofWords(EnglishPossessiveFilter::new),
            Chain.Step.ofWords(in -> new ElisionFilter(in, FrenchAnalyzer.DEFAULT_ARTICLES)),
            Chain.Step.ofWords(KStemFilter::new)));
  }
}
