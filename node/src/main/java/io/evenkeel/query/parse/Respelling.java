package io.evenkeel.query.parse;

import io.evenkeel.schema.Tokens;
import io.evenkeel.schema.analysis.JobsAnalyzer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * A text's last word, to which {@code jobs} gives a stem that the word does not begin with. If the
 * word is unfinished, that stem is no prefix of what was meant: "men" is on its way to "mental".
 */
record Respelling(String typed, String stem) {
  static @Nullable Respelling ofLastWord(Analyzer analyzer, String text) {
    Analyzer unstemmed = JobsAnalyzer.unstemmed(analyzer);
    if (unstemmed == null) {
      return null;
    }
    String typed = lastTerm(unstemmed, text);
    String stem = lastTerm(JobsAnalyzer.wordsOf(analyzer), text);
    return typed.startsWith(stem) ? null : new Respelling(typed, stem);
  }

  private static String lastTerm(Analyzer analyzer, String text) {
    List<String> terms = new ArrayList<>(List.of(""));
    Tokens.forEach(analyzer, text, term -> terms.set(0, term.utf8ToString()));
    return terms.getFirst();
  }

  /** The last term, or the last shingle, with that word as it was typed. */
  String undone(String term) {
    return term.endsWith(stem) ? term.substring(0, term.length() - stem.length()) + typed : term;
  }
}
