package io.evenkeel.query.parse;

import io.evenkeel.query.explain.Explainer;
import io.evenkeel.query.lucene.AutomatonBudget;
import io.evenkeel.query.lucene.NearTerms;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Node.Phrase.Word;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.result.AggPartial.Expanded.Choice;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the nodes that score by BM25, from the cluster's statistics. */
final class Weights {
  /** Each holds a few megabytes on every server while it runs. */
  private static final int MAX_PHRASE_PREFIXES = 32;

  private static final int COMPLETIONS_WEIGHED = 50;

  /** Beside so long an average, every text is equally short. */
  private static final float ENDLESS = 1e12f;

  private final Schema schema;
  private final TermStatistics statistics;
  private final Runnable countAutomaton;
  private final Consumer<String> refuseInWrite;
  private final AutomatonBudget automata;
  private final Expansions expansions;
  private int phrasePrefixes;
  private boolean decideMatches;
  private boolean read;
  private Map<List<String>, Long> blendedFreqs = Map.of();

  Weights(
      Schema schema,
      TermStatistics statistics,
      Runnable countAutomaton,
      Consumer<String> refuseInWrite,
      AutomatonBudget automata,
      Expansions expansions) {
    this.refuseInWrite = refuseInWrite;
    this.expansions = expansions;
    this.automata = automata;
    this.countAutomaton = countAutomaton;
    this.statistics = statistics;
    this.schema = schema;
  }

  /** Whether the statistics decide which terms match, as in {@code more_like_this}. */
  boolean decideMatches() {
    return decideMatches;
  }

  Node term(String field, String text, float boost) {
    return term(field, text, read().docFreq(field, text), boost);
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
    boosts.keySet().forEach(field -> frequencies.add(read().docFreq(field, text)));
    blendedFreqs = blendedFreqs.isEmpty() ? new HashMap<>() : blendedFreqs;
    List<Node> terms = new ArrayList<>();
    boosts.forEach(
        (field, boost) -> {
          int rank = frequencies.headSet(read().docFreq(field, text)).size();
          blendedFreqs.put(List.of(field, text), frequencies.first() + rank);
          terms.add(term(field, text, frequencies.first() + rank, boost));
        });
    return terms;
  }

  /** What explains a query that was weighed here. */
  Explainer explainer(Node query) {
    return new Explainer(
        query,
        schema,
        statistics,
        (field, text) ->
            blendedFreqs.getOrDefault(List.of(field, text), read().docFreq(field, text)));
  }

  Node synonyms(String field, List<String> texts, float boost) {
    return new Node.Synonyms(
        field, texts, boost * idf(field, commonest(field, texts)), averageLength(field));
  }

  Node.Phrase phrase(String field, List<Word> words, int slop, float boost) {
    float weight = boost * idfSum(field, weighed(field, words, false));
    return new Node.Phrase(field, words, slop, weight, averageLength(field));
  }

  Node phrasePrefix(String field, List<Word> words, int slop, float boost) {
    countPhrasePrefix();
    float weight = boost * idfSum(field, weighed(field, words, true));
    return new Node.PhrasePrefix(new Node.Phrase(field, words, slop, weight, averageLength(field)));
  }

  /**
   * The spellings of one phrase share one weight, so that a listing does not win by using a rare
   * synonym or a long one. As in OpenSearch, it is that of all their distinct words.
   */
  Node anyPhrase(String field, Spellings spellings, boolean prefix, float boost) {
    List<Node> phrases = new ArrayList<>();
    for (List<Word> words : spellings.counted(prefix)) {
      var phrase = new Node.Phrase(field, words, 0, 0, 1);
      phrases.add(prefix ? new Node.PhrasePrefix(phrase) : phrase);
      if (prefix) {
        countPhrasePrefix();
      }
    }
    Set<String> texts = new TreeSet<>();
    spellings.all().forEach(words -> texts.addAll(weighed(field, words, prefix)));
    float weight = boost * idfSum(field, existing(field, List.copyOf(texts)));
    return new Node.AnyPhrase(field, phrases, weight, averageLength(field));
  }

  /** Unfinished words on their own. All their completions match, and the first ones score. */
  Node completions(String field, List<String> prefixes, float boost) {
    List<String> first = firstCompletions(field, prefixes);
    List<Node> scoring =
        (first.isEmpty() ? prefixes : first)
            .stream().map(text -> term(field, text, boost)).toList();
    List<Node> matching = new ArrayList<>();
    for (String prefix : prefixes) {
      countAutomaton.run();
      matching.add(automata.count(new Node.Prefix(field, prefix)));
    }
    return Nodes.bool(List.of(), scoring, List.of(Nodes.anyOf(matching)), List.of(), 0);
  }

  /**
   * The terms that give a phrase its weight. As in OpenSearch, an unfinished last word weighs as
   * much as its first completions together.
   */
  private List<String> weighed(String field, List<Word> words, boolean prefix) {
    List<String> weighed = new ArrayList<>();
    for (int start = 0, end = 1; end <= words.size(); end++) {
      if (end == words.size() || words.get(end).position() != words.get(start).position()) {
        List<String> texts = Lists.map(words.subList(start, end), Word::text);
        List<String> completions =
            prefix && end == words.size() ? firstCompletions(field, texts) : List.of();
        weighed.addAll(completions.isEmpty() ? existing(field, texts) : completions);
        start = end;
      }
    }
    return weighed;
  }

  /** Leaves out the alternatives that no listing has, unless that is all of them. */
  private List<String> existing(String field, List<String> texts) {
    if (texts.size() == 1) {
      return texts;
    }
    List<String> found = texts.stream().filter(text -> read().mayExist(field, text)).toList();
    return found.isEmpty() ? texts : found;
  }

  private List<String> firstCompletions(String field, List<String> prefixes) {
    Dictionary dictionary = Dictionary.of(read(), field);
    return prefixes.stream()
        .flatMap(prefix -> dictionary.startingWith(prefix, COMPLETIONS_WEIGHED).stream())
        .distinct()
        .limit(COMPLETIONS_WEIGHED)
        .toList();
  }

  private float idfSum(String field, List<String> texts) {
    double sum = 0;
    for (String text : texts) {
      sum += idf(field, read().docFreq(field, text));
    }
    return (float) sum;
  }

  private void countPhrasePrefix() {
    countAutomaton.run();
    if (++phrasePrefixes > MAX_PHRASE_PREFIXES) {
      throw new ApiException(
          400,
          "too_many_clauses",
          "a search is limited to "
              + MAX_PHRASE_PREFIXES
              + " phrase prefixes, counting each field");
    }
  }

  /** Every near term weighs as the commonest of them, so that a rare misspelling does not win. */
  Node fuzzy(String field, String text, Fuzziness fuzziness, float boost) {
    if (fuzziness.isIgnoredFor(text)) {
      refuseInWrite.accept("[fuzziness] for a term that is too long to be matched with it");
    }
    int edits = fuzziness.edits(text);
    if (edits == 0) {
      return term(field, text, boost);
    }
    countAutomaton.run();
    int prefix = fuzziness.prefixLength();
    boolean swaps = fuzziness.transpositions();
    var word = new Node.Fuzzy(field, text, edits, prefix, swaps, 0, 1);
    List<Choice> nearest = expansions.of(field, word, fuzziness.mostTerms());
    if (nearest != null) {
      long docFreq = commonest(field, Lists.map(nearest, Choice::text));
      List<Node> terms =
          Lists.map(
              nearest,
              term -> term(field, term.text(), docFreq, boost * Math.max(0, term.nearness())));
      return expansions.withLaterTerms(
          Nodes.anyOf(terms), terms.size(), fuzziness.mostTerms(), () -> word);
    }
    List<String> near = new ArrayList<>(List.of(text));
    near.addAll(published(field, NearTerms.of(word)).keySet());
    float weight = boost * idf(field, commonest(field, near));
    return new Node.Fuzzy(field, text, edits, prefix, swaps, weight, averageLength(field));
  }

  Expansions expansions() {
    return expansions;
  }

  /** The terms that unfinished words stand for, or null if all their completions match. */
  @Nullable List<String> limitedCompletions(String field, List<String> prefixes, int most) {
    List<String> first = new ArrayList<>();
    boolean limited = true;
    for (String prefix : prefixes) {
      List<Choice> own = expansions.of(field, new Node.Prefix(field, prefix), most);
      if (own == null) {
        limited = false;
      } else {
        own.forEach(term -> first.add(term.text()));
      }
    }
    return limited ? first.stream().distinct().limit(most).toList() : null;
  }

  Map<String, Float> similarities(String field, String text, int edits, int prefix) {
    Map<String, Float> near = new LinkedHashMap<>();
    published(field, new NearTerms(text, edits, prefix, true))
        .forEach(
            (term, distance) -> {
              int shorter = (int) Math.min(term.codePoints().count(), text.codePoints().count());
              near.put(term, Node.Fuzzy.similarity(distance, shorter));
            });
    return near;
  }

  /** The nearest terms of the whole index. There are none until they have been looked for. */
  List<Choice> nearest(String field, String text, int edits, int prefix, int most) {
    var word = new Node.Fuzzy(field, text, edits, prefix, true, 0, 1);
    automata.count(NearTerms.of(word));
    return Objects.requireNonNullElse(expansions.of(field, word, most), List.of());
  }

  private Map<String, Integer> published(String field, NearTerms near) {
    automata.count(near);
    return Dictionary.of(read(), field).near(near);
  }

  TermStatistics statistics() {
    decideMatches = true;
    return read();
  }

  boolean areRead() {
    return read;
  }

  private TermStatistics read() {
    read = true;
    return statistics;
  }

  private long commonest(String field, List<String> texts) {
    return texts.stream().mapToLong(text -> read().docFreq(field, text)).max().orElse(0);
  }

  private float idf(String field, long docFreq) {
    long docCount = read().docCount(field);
    return Bm25.idf(Math.min(docFreq, docCount), docCount);
  }

  private float averageLength(String field) {
    if (schema.lacksNorms(field)) {
      return ENDLESS;
    }
    long docCount = read().docCount(field);
    return docCount == 0
        ? 1
        : (float) Math.max(1, read().sumTotalTermFreq(field) / (double) docCount);
  }
}
