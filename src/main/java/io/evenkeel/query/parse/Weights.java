package io.evenkeel.query.parse;

import io.evenkeel.query.lucene.AutomatonBudget;
import io.evenkeel.query.lucene.NearTerms;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Makes the nodes that score by BM25, from the cluster's statistics. */
final class Weights {
  /** Each holds a few megabytes on every server while it runs. */
  private static final int MAX_PHRASE_PREFIXES = 32;

  private static final int COMPLETIONS_WEIGHED = 50;

  private final TermStatistics statistics;
  private final Runnable countAutomaton;
  private final AutomatonBudget automata;
  private int phrasePrefixes;

  Weights(TermStatistics statistics, Runnable countAutomaton, AutomatonBudget automata) {
    this.automata = automata;
    this.countAutomaton = countAutomaton;
    this.statistics = statistics;
  }

  Node term(String field, String text, float boost) {
    return term(field, text, statistics.docFreq(field, text), boost);
  }

  private Node term(String field, String text, long docFreq, float boost) {
    return new Node.Term(field, text, boost * idf(field, docFreq), averageLength(field));
  }

  /**
   * One term in several fields, each weighed as if it were as common as in the commonest, so that a
   * word does not win by being rare in the wrong field. Rarer fields get a slight handicap.
   */
  List<Node> blended(Map<String, Float> boosts, String text) {
    var frequencies = new TreeSet<Long>(Comparator.reverseOrder());
    boosts.keySet().forEach(field -> frequencies.add(statistics.docFreq(field, text)));
    List<Node> terms = new ArrayList<>();
    boosts.forEach(
        (field, boost) -> {
          int rank = frequencies.headSet(statistics.docFreq(field, text)).size();
          terms.add(term(field, text, frequencies.first() + rank, boost));
        });
    return terms;
  }

  Node synonyms(String field, List<String> texts, float boost) {
    return new Node.Synonyms(
        field, texts, boost * idf(field, commonest(field, texts)), averageLength(field));
  }

  Node.Phrase phrase(String field, List<Node.Phrase.Word> words, int slop, float boost) {
    double idf =
        words.stream()
            .mapToDouble(word -> idf(field, statistics.docFreq(field, word.text())))
            .sum();
    return new Node.Phrase(field, words, slop, boost * (float) idf, averageLength(field));
  }

  /** As in OpenSearch, the last word weighs as much as its first completions together. */
  Node phrasePrefix(String field, List<Node.Phrase.Word> words, int slop, float boost) {
    countAutomaton.run();
    if (++phrasePrefixes > MAX_PHRASE_PREFIXES) {
      throw new ApiException(
          400,
          "too_many_clauses",
          "a search is limited to "
              + MAX_PHRASE_PREFIXES
              + " phrase prefixes, counting each field");
    }
    Node.Phrase.Word last = words.getLast();
    List<Node.Phrase.Word> weighed = new ArrayList<>(words);
    List<String> completions =
        Dictionary.of(statistics, field).startingWith(last.text(), COMPLETIONS_WEIGHED);
    if (!completions.isEmpty()) {
      weighed.removeLast();
      completions.forEach(text -> weighed.add(new Node.Phrase.Word(text, last.position())));
    }
    float weight = phrase(field, weighed, slop, boost).weight();
    return new Node.PhrasePrefix(new Node.Phrase(field, words, slop, weight, averageLength(field)));
  }

  /** An unfinished word on its own. All its completions match, and the first ones score. */
  Node completions(String field, String prefix, float boost) {
    List<Node> scoring =
        Dictionary.of(statistics, field).startingWith(prefix, COMPLETIONS_WEIGHED).stream()
            .map(text -> term(field, text, boost))
            .toList();
    countAutomaton.run();
    return Nodes.bool(
        List.of(), scoring, List.of(automata.count(new Node.Prefix(field, prefix))), List.of(), 0);
  }

  /** Every near term weighs as the commonest of them, so that a rare misspelling does not win. */
  Node fuzzy(String field, String text, Fuzziness fuzziness, float boost) {
    int edits = fuzziness.edits(text);
    if (edits == 0) {
      return term(field, text, boost);
    }
    countAutomaton.run();
    int prefix = fuzziness.prefixLength();
    var automaton =
        automata.count(new NearTerms(text, edits, prefix, fuzziness.transpositions())).automaton();
    List<String> near = new ArrayList<>(List.of(text));
    if (automaton.runAutomaton != null) {
      near.addAll(Dictionary.of(statistics, field).acceptedBy(automaton.runAutomaton));
    }
    float weight = boost * idf(field, commonest(field, near));
    return new Node.Fuzzy(
        field, text, edits, prefix, fuzziness.transpositions(), weight, averageLength(field));
  }

  private long commonest(String field, List<String> texts) {
    return texts.stream().mapToLong(text -> statistics.docFreq(field, text)).max().orElse(0);
  }

  private float idf(String field, long docFreq) {
    long docCount = statistics.docCount(field);
    return Bm25.idf(Math.min(docFreq, docCount), docCount);
  }

  private float averageLength(String field) {
    long docCount = statistics.docCount(field);
    return docCount == 0
        ? 1
        : (float) Math.max(1, statistics.sumTotalTermFreq(field) / (double) docCount);
  }
}
