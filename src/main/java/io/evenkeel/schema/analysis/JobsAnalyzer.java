package io.evenkeel.schema.analysis;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.pattern.PatternTokenizer;

/** English analysis that keeps C, C++, C# and .NET apart. */
final class JobsAnalyzer {
  private static final Pattern WORD =
      Pattern.compile(
          """
          (?: (?<![\\p{L}\\p{N}.]) | (?<=asp|vb|ado) ) \\.net (?!\\p{L})  # but not example.net
          | [cfjg] (?: \\+\\+ | \\# )
          | [\\p{L}\\p{N}] [\\p{L}\\p{N}\\p{M}]{0,200} (?: ['’] \\p{L}{1,50} )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private JobsAnalyzer() {}

  static Analyzer create() {
    return new Chain(
        List.of(HTMLStripCharFilter::new),
        () -> new PatternTokenizer(WORD, 0),
        List.of(
            new Chain.Step(EnglishPossessiveFilter::new, false),
            new Chain.Step(LowerCaseFilter::new, true),
            new Chain.Step(ASCIIFoldingFilter::new, true),
            new Chain.Step(KStemFilter::new, false)));
  }
}
