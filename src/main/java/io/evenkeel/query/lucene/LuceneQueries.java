package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.function.FunctionScoreQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.BytesRef;

/** The Lucene form of a {@link Node}. It scores the same under any searcher's similarity. */
public final class LuceneQueries {
  static {
    // The router enforces the limit on clauses. Lucene counts some of them twice, and must not
    // refuse on a server what the router has accepted.
    IndexSearcher.setMaxClauseCount(16_384);
  }

  private LuceneQueries() {}

  /** A query with the node's matches and scores. */
  public static Query of(Node node) {
    return switch (node) {
      case Node.Term n -> new WeightedQuery(matching(n), n.weight(), n.averageLength());
      case Node.Synonyms n -> new WeightedQuery(matching(n), n.weight(), n.averageLength());
      case Node.Phrase n -> new WeightedQuery(matching(n), n.weight(), n.averageLength());
      case Node.PhrasePrefix n ->
          new WeightedQuery(matching(n), n.phrase().weight(), n.phrase().averageLength());
      case Node.AnyPhrase n -> new AnyPhraseQuery(n);
      case Node.Fuzzy n -> new FuzzyTermsQuery(n);
      case Node.Constant n -> constant(n.filter(), n.score());
      case Node.Bool n -> bool(n, LuceneQueries::of);
      case Node.DisMax n ->
          new DisjunctionMaxQuery(
              n.choices().stream().map(LuceneQueries::of).toList(), n.tieBreaker());
      case Node.FunctionScore n ->
          new FunctionScoreQuery(of(n.query()), new RescoredValues(n.rescoring()));
      default -> constant(node, 0);
    };
  }

  /** A query with the node's matches only, which is cheaper to count and to cache. */
  public static Query matching(Node node) {
    return switch (node) {
      case Node.All _ -> MatchAllDocsQuery.INSTANCE;
      case Node.None _ -> MatchNoDocsQuery.INSTANCE;
      case Node.Term n -> new TermQuery(new Term(n.field(), n.text()));
      case Node.Synonyms n -> synonyms(n);
      case Node.Phrase n -> phrase(n);
      case Node.PhrasePrefix n -> new PhrasePrefixQuery(n.phrase());
      case Node.AnyPhrase n -> matching(Nodes.unscored(n));
      case Node.Fuzzy n -> FuzzyTermsQuery.matching(n);
      case Node.Wildcard n -> new WildcardQuery(new Term(n.field(), n.pattern()));
      case Node.TermSet n ->
          n.texts().size() == 1
              ? new TermQuery(new Term(n.field(), n.texts().getFirst()))
              : new TermInSetQuery(n.field(), n.texts().stream().map(BytesRef::new).toList());
      case Node.TermRange n ->
          TermRangeQuery.newStringRange(
              n.field(), n.lower(), n.upper(), n.includeLower(), n.includeUpper());
      case Node.Prefix n -> new PrefixQuery(new Term(n.field(), n.prefix()));
      case Node.NumberRange n -> LongField.newRangeQuery(n.field(), n.min(), n.max());
      case Node.NumberSet n ->
          LongField.newSetQuery(
              n.field(), n.values().stream().mapToLong(Long::longValue).toArray());
      case Node.Exists n -> new FieldExistsQuery(n.field());
      case Node.Distance n ->
          new IndexOrDocValuesQuery(
              LatLonPoint.newDistanceQuery(n.field(), n.latitude(), n.longitude(), n.meters()),
              LatLonDocValuesField.newSlowDistanceQuery(
                  n.field(), n.latitude(), n.longitude(), n.meters()));
      case Node.Box n ->
          LatLonPoint.newBoxQuery(n.field(), n.bottom(), n.top(), n.left(), n.right());
      case Node.Constant n -> matching(n.filter());
      case Node.Bool n -> bool(n, LuceneQueries::matching);
      case Node.DisMax n ->
          bool(
              new Node.Bool(List.of(), n.choices(), List.of(), List.of(), 1),
              LuceneQueries::matching);
      case Node.FunctionScore n -> matching(n.query());
    };
  }

  private static Query constant(Node filter, float score) {
    return new BoostQuery(new ConstantScoreQuery(matching(filter)), score);
  }

  private static Query bool(Node.Bool bool, Function<Node, Query> scoring) {
    var builder = new BooleanQuery.Builder();
    bool.must().forEach(node -> builder.add(scoring.apply(node), Occur.MUST));
    bool.should().forEach(node -> builder.add(scoring.apply(node), Occur.SHOULD));
    bool.filter().forEach(node -> builder.add(matching(node), Occur.FILTER));
    bool.mustNot().forEach(node -> builder.add(matching(node), Occur.MUST_NOT));
    // Lucene's fastest disjunctions need the implied minimum of one left unsaid.
    boolean implied = bool.minimumShould() == 1 && bool.must().isEmpty() && bool.filter().isEmpty();
    return builder.setMinimumNumberShouldMatch(implied ? 0 : bool.minimumShould()).build();
  }

  private static Query synonyms(Node.Synonyms node) {
    var builder = new SynonymQuery.Builder(node.field());
    node.texts().forEach(text -> builder.addTerm(new Term(node.field(), text)));
    return builder.build();
  }

  private static Query phrase(Node.Phrase node) {
    Map<Integer, List<Term>> byPosition = new TreeMap<>();
    for (Node.Phrase.Word word : node.words()) {
      byPosition
          .computeIfAbsent(word.position(), _ -> new ArrayList<>())
          .add(new Term(node.field(), word.text()));
    }
    if (byPosition.size() == node.words().size()) {
      var builder = new PhraseQuery.Builder().setSlop(node.slop());
      byPosition.forEach((position, terms) -> builder.add(terms.getFirst(), position));
      return builder.build();
    }
    var builder = new MultiPhraseQuery.Builder().setSlop(node.slop());
    byPosition.forEach((position, terms) -> builder.add(terms.toArray(Term[]::new), position));
    return builder.build();
  }
}
