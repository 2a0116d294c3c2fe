package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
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

/**
 * The Lucene form of a {@link Node} on terms. It scores the same under any searcher's similarity.
 */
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
      default -> throw new IllegalArgumentException("Lucene does not score " + node);
    };
  }

  /** A query with the node's matches only, which is cheaper to count and to cache. */
  public static Query matching(Node node) {
    return switch (node) {
      case Node.Term n -> new TermQuery(new Term(n.field(), n.text()));
      case Node.Synonyms n -> synonyms(n);
      case Node.Phrase n -> phrase(n);
      case Node.PhrasePrefix n -> new PhrasePrefixQuery(n.phrase());
      case Node.AnyPhrase n -> anyOf(n.spellings());
      case Node.Fuzzy n -> FuzzyTermsQuery.matching(n);
      case Node.Wildcard n -> new WildcardQuery(new Term(n.field(), n.pattern()));
      case Node.Regexp n -> Patterns.regularExpression(n);
      case Node.Caseless n -> Patterns.caseless(n);
      case Node.TermSet n ->
          n.texts().size() == 1
              ? new TermQuery(new Term(n.field(), n.texts().getFirst()))
              : new TermInSetQuery(n.field(), n.texts().stream().map(BytesRef::new).toList());
      case Node.TermRange n ->
          TermRangeQuery.newStringRange(
              n.field(), n.lower(), n.upper(), n.includeLower(), n.includeUpper());
      case Node.Prefix n -> new PrefixQuery(new Term(n.field(), n.prefix()));
      default -> throw new IllegalArgumentException("Lucene does not match " + node);
    };
  }

  private static Query anyOf(List<Node> choices) {
    var any = new BooleanQuery.Builder();
    choices.forEach(choice -> any.add(matching(choice), Occur.SHOULD));
    return any.build();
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
