package io.evenkeel.schema.analysis;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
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
  static final JobsAnalyzer WITH_KSTEM = new JobsAnalyzer(KStemFilter::new);
  static final JobsAnalyzer WITH_PLURALS = new JobsAnalyzer(Plurals::stem);
  private static final Analyzer UNSTEMMED = create(false, UnaryOperator.identity());
  private static final List<JobsAnalyzer> ALL = List.of(WITH_KSTEM, WITH_PLURALS);

  /** The pluses of a name such as C++, where a word starts. */
  public static final Pattern PLUSES_IN_A_NAME =
      Pattern.compile("(?i)(?<=(?<![a-z0-9])[" + JobsTokenizer.LANGUAGES + "])\\+\\+");

  final Analyzer ofListings;
  private final Analyzer ofQueries;

  private JobsAnalyzer(UnaryOperator<TokenStream> stemmer) {
    ofListings = create(true, stemmer);
    ofQueries = create(false, stemmer);
  }

  /** Whether this is the analyzer as it reads queries. */
  public static boolean readsQueries(@Nullable Analyzer analyzer) {
    return ALL.stream().anyMatch(jobs -> jobs.ofQueries.equals(analyzer));
  }

  /** For this analyzer of queries, or shingles of it, one that gives its words unstemmed. */
  public static @Nullable Analyzer unstemmed(Analyzer analyzer) {
    return readsQueries(wordsOf(analyzer)) ? UNSTEMMED : null;
  }

  /** The analyzer of whose words that one makes shingles, or else itself. */
  public static Analyzer wordsOf(Analyzer analyzer) {
    return analyzer instanceof Shingles shingles ? shingles.words : analyzer;
  }

  /** Its form for queries if it is this analyzer, and otherwise itself. */
  static Analyzer forQueries(Analyzer analyzer) {
    for (JobsAnalyzer jobs : ALL) {
      if (jobs.ofListings.equals(analyzer)) {
        return jobs.ofQueries;
      }
    }
    return analyzer;
  }

  private static Analyzer create(boolean listings, UnaryOperator<TokenStream> stemmer) {
    return new Chain(
        List.of(new Chain.CharStep(Markup::stripped, false)),
        () -> new JobsTokenizer(listings),
        List.of(
            Chain.Step.ofSpelling(FoldingFilter::new),
            Chain.Step.ofWords(EnglishPossessiveFilter::new),
            Chain.Step.ofWords(in -> new ElisionFilter(in, FrenchAnalyzer.DEFAULT_ARTICLES)),
            Chain.Step.ofWords(stemmer)));
  }
}
