package io.evenkeel.query.parse;

import io.evenkeel.query.result.AggPartial.Expanded.Choice;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds a field's terms that are within some edits of words. The nearest are found and counted by
 * preliminary searches, since the statistics lack rare and new terms. The statistics give the
 * common ones beyond those, and all in a scroll.
 */
public record NearWords(ParseContext context, String field, int edits, int prefixLength) {
  /** A term's similarity to a word, and how many listings have it. */
  public record Term(String text, float similarity, long listings) {}

  private static final int NEAREST = Fuzziness.ALL_TERMS - 1;

  /** Each word's terms by their texts. They include the word, if a listing has it. */
  public Map<String, Map<String, Term>> of(Collection<String> words) {
    boolean searched = context.circumstances().purpose() == Circumstances.Purpose.SEARCH;
    Map<String, List<Choice>> nearest = new HashMap<>();
    Set<String> all = new TreeSet<>();
    for (String word : new TreeSet<>(words)) {
      context.countClause();
      context.countAutomaton();
      List<Choice> own =
          searched
              ? context.weights().nearest(field, word, edits, prefixLength, NEAREST)
              : List.of();
      nearest.put(word, own);
      own.forEach(term -> all.add(term.text()));
    }
    TermFrequencies counts =
        all.isEmpty()
            ? new TermFrequencies(0, Map.of())
            : Objects.requireNonNull(
                TermFrequencies.of(context, new TreeMap<>(Map.of(field, all))).get(field));

    Map<String, Map<String, Term>> found = new HashMap<>();
    nearest.forEach(
        (word, own) -> {
          Map<String, Term> terms =
              searched && own.size() < NEAREST ? new HashMap<>() : published(word);
          own.forEach(
              term ->
                  terms.put(
                      term.text(),
                      new Term(term.text(), term.nearness(), counts.having(term.text()))));
          found.put(word, terms);
        });
    return found;
  }

  private Map<String, Term> published(String word) {
    Map<String, Term> terms = new HashMap<>();
    context
        .weights()
        .similarities(field, word, edits, prefixLength)
        .forEach(
            (text, similarity) ->
                terms.put(
                    text, new Term(text, similarity, context.statistics().docFreq(field, text))));
    return terms;
  }
}
