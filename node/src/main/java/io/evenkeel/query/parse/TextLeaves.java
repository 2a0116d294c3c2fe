package io.evenkeel.query.parse;

import static java.util.Objects.requireNonNull;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Node.Phrase.Word;
import io.evenkeel.query.plan.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** Turns what Lucene's {@link QueryBuilder} makes of a text into weighted nodes on one field. */
class TextLeaves {
  private final ParseContext context;
  private final String field;
  private final Fuzziness fuzziness;
  private final float boost;

  /** Turns a term at the last position into the prefix that it stands for. */
  private final UnaryOperator<String> asPrefix;

  TextLeaves(ParseContext context, String field, Fuzziness fuzziness, float boost) {
    this(context, field, fuzziness, boost, UnaryOperator.identity());
  }

  TextLeaves(
      ParseContext context,
      String field,
      Fuzziness fuzziness,
      float boost,
      UnaryOperator<String> asPrefix) {
    this.asPrefix = asPrefix;
    this.context = context;
    this.field = field;
    this.fuzziness = fuzziness;
    this.boost = boost;
  }

  final Node convert(Query query, Match.Kind kind, @Nullable String minimumShould) {
    boolean prefix = kind == Match.Kind.WORDS_PREFIX || kind == Match.Kind.PHRASE_PREFIX;
    return switch (query) {
      case BooleanQuery bool ->
          bool(
              bool,
              minimumShould,
              (clause, last) -> convert(clause, kindOf(clause, kind, last), null));
      case Carrier carrier -> (Node) carrier.cargo();
      case TermQuery term -> alternatives(List.of(term.getTerm().text()), kind);
      case SynonymQuery synonyms ->
          alternatives(synonyms.getTerms().stream().map(Term::text).toList(), kind);
      case PhraseQuery phrase -> phrase(words(phrase), phrase.getSlop(), prefix);
      case MultiPhraseQuery phrase -> phrase(words(phrase), phrase.getSlop(), prefix);
      default -> throw new IllegalStateException("unexpected query from analysis: " + query);
    };
  }

  /** Finished words that follow one another, each a clause of its own. */
  final Node plainWords(List<Word> words, Match.Operator operator, @Nullable String minimumShould) {
    List<Node> clauses = new ArrayList<>(words.size());
    for (Word word : words) {
      context.countClause();
      clauses.add(position(List.of(word.text())));
    }
    return joined(clauses, operator, minimumShould);
  }

  /** A clause for the terms at each position, where those at the last are unfinished. */
  final Node endingInPrefixes(
      List<List<String>> positions, Match.Operator operator, @Nullable String minimumShould) {
    List<Node> clauses = new ArrayList<>();
    positions.subList(0, positions.size() - 1).forEach(texts -> clauses.add(position(texts)));
    List<Node> prefixes = positions.getLast().stream().map(this::startingWith).toList();
    clauses.add(joined(prefixes, Match.Operator.OR, null));
    return joined(clauses, operator, minimumShould);
  }

  private Node startingWith(String text) {
    return Nodes.constant(context.startingWith(field, asPrefix.apply(text)), boost);
  }

  private static Node joined(
      List<Node> clauses, Match.Operator operator, @Nullable String minimumShould) {
    if (clauses.size() == 1) {
      return clauses.getFirst();
    }
    List<Node> must = operator == Match.Operator.AND ? clauses : List.of();
    List<Node> should = operator == Match.Operator.AND ? List.of() : clauses;
    return Nodes.bool(
        must, should, List.of(), List.of(), MinimumShouldMatch.of(minimumShould, should.size()));
  }

  /** The same words as a phrase. */
  final Node plainPhrase(List<Word> words, int slop) {
    words.forEach(_ -> context.countClause());
    return words.size() == 1
        ? position(List.of(words.getFirst().text()))
        : phrase(words, slop, false);
  }

  /** Among words only the last is unfinished; among a phrase's spellings, each one is. */
  private static Match.Kind kindOf(Query clause, Match.Kind whole, boolean last) {
    if (whole == Match.Kind.WORDS_PREFIX && clause instanceof BooleanQuery spellings) {
      boolean phrases =
          spellings.clauses().stream().anyMatch(c -> c.query() instanceof PhraseQuery);
      return last && phrases ? Match.Kind.PHRASE_PREFIX : Match.Kind.WORDS;
    }
    return last || whole == Match.Kind.PHRASE_PREFIX ? whole : Match.Kind.WORDS;
  }

  /** An exact phrase that synonyms of several words have given several spellings. */
  final Node anyPhrase(TokenStream graph, boolean prefix) throws IOException {
    Spellings spellings = Spellings.of(graph, context);
    if (!prefix) {
      return anyPhrase(spellings, false);
    }
    // As in OpenSearch, each last word has its own first completions.
    Map<String, @Nullable List<String>> limited = new HashMap<>();
    for (List<Word> words : spellings.all()) {
      String last = words.getLast().text();
      limited.put(last, limitedCompletions(List.of(last)));
    }
    if (limited.containsValue(null)) {
      return anyPhrase(spellings, true);
    }
    Function<String, List<String>> terms = last -> requireNonNull(limited.get(last));
    Predicate<String> hasRoom = last -> terms.apply(last).size() < fuzziness.mostTerms();
    return withLaterTerms(
        anyPhrase(spellings.completedBy(terms), false),
        limited.keySet().stream().mapToInt(last -> terms.apply(last).size()).min().orElse(0),
        () -> anyPhrase(spellings.endingIn(hasRoom), true));
  }

  private Node anyPhrase(Spellings spellings, boolean prefix) {
    return spellings.all().isEmpty()
        ? Node.NONE
        : context.weights().anyPhrase(field, spellings, prefix, boost);
  }

  /**
   * Converts a Lucene boolean query. {@code convert} gets each clause, and whether it is the last.
   */
  static Node bool(
      BooleanQuery query,
      @Nullable String minimumShould,
      BiFunction<Query, Boolean, Node> convert) {
    List<Node> must = new ArrayList<>();
    List<Node> should = new ArrayList<>();
    List<Node> mustNot = new ArrayList<>();
    for (int i = 0; i < query.clauses().size(); i++) {
      BooleanClause clause = query.clauses().get(i);
      List<Node> role = clause.isProhibited() ? mustNot : should;
      (clause.isRequired() ? must : role)
          .add(convert.apply(clause.query(), i == query.clauses().size() - 1));
    }
    return Nodes.bool(
        must, should, List.of(), mustNot, MinimumShouldMatch.of(minimumShould, should.size()));
  }

  private Node alternatives(List<String> texts, Match.Kind kind) {
    texts.forEach(_ -> context.countClause());
    if (kind == Match.Kind.PHRASE_PREFIX) {
      List<String> prefixes = texts.stream().map(asPrefix).toList();
      prefixes.forEach(ValueQueries::limitedPattern);
      List<String> limited = limitedCompletions(prefixes);
      Supplier<Node> all = () -> context.weights().completions(field, prefixes, boost);
      return limited == null
          ? all.get()
          : withLaterTerms(
              Nodes.anyOf(limited.stream().map(text -> position(List.of(text))).toList()),
              limited.size(),
              all);
    }
    // As in OpenSearch, a last word that has synonyms counts as finished.
    return kind == Match.Kind.WORDS_PREFIX && texts.size() == 1
        ? startingWith(texts.getFirst())
        : position(texts);
  }

  /** The node for the terms at one position. */
  Node position(List<String> texts) {
    return texts.size() == 1
        ? context.weights().fuzzy(field, texts.getFirst(), fuzziness, boost)
        : context.weights().synonyms(field, texts, boost);
  }

  Node phrase(List<Word> given, int slop, boolean prefix) {
    if (!prefix) {
      return context.weights().phrase(field, given, slop, boost);
    }
    int last = given.getLast().position();
    List<Word> words =
        given.stream()
            .map(
                word -> word.position() < last ? word : new Word(asPrefix.apply(word.text()), last))
            .toList();
    List<String> limited =
        limitedCompletions(
            words.stream().filter(word -> word.position() == last).map(Word::text).toList());
    Supplier<Node> all = () -> context.weights().phrasePrefix(field, words, slop, boost);
    if (limited == null) {
      return all.get();
    }
    List<Word> finished =
        Stream.concat(
                words.stream().filter(word -> word.position() < last),
                limited.stream().map(text -> new Word(text, last)))
            .toList();
    return withLaterTerms(
        limited.isEmpty() ? Node.NONE : context.weights().phrase(field, finished, slop, boost),
        limited.size(),
        all);
  }

  private Node withLaterTerms(Node ofKnownTerms, int found, Supplier<Node> ofAllTerms) {
    return context
        .weights()
        .expansions()
        .withLaterTerms(ofKnownTerms, found, fuzziness.mostTerms(), ofAllTerms);
  }

  private @Nullable List<String> limitedCompletions(List<String> prefixes) {
    List<String> terms =
        context.weights().limitedCompletions(field, prefixes, fuzziness.mostTerms());
    if (terms != null) {
      terms.forEach(_ -> context.countClause());
    }
    return terms;
  }

  private List<Word> words(Query spelling) {
    return switch (spelling) {
      case PhraseQuery phrase ->
          words(
              Stream.of(phrase.getTerms()).map(term -> new Term[] {term}).toArray(Term[][]::new),
              phrase.getPositions());
      case MultiPhraseQuery phrase -> words(phrase.getTermArrays(), phrase.getPositions());
      default -> throw new IllegalStateException("unexpected phrase from analysis: " + spelling);
    };
  }

  private List<Word> words(Term[][] terms, int[] positions) {
    List<Word> words = new ArrayList<>();
    for (int i = 0; i < terms.length; i++) {
      for (Term term : terms[i]) {
        context.countClause();
        words.add(new Word(term.text(), positions[i] - positions[0]));
      }
    }
    return words;
  }
}
