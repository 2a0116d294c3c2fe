package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.LongField;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.queries.function.FunctionMatchQuery;
import org.apache.lucene.queries.function.FunctionScoreQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.DoubleValuesSource;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/**
 * Any node as a Lucene query, to check the kernel against. Compound queries are never rewritten,
 * because Lucene would regroup their sums, and so round a score differently.
 */
public final class ReferenceQueries {
  private ReferenceQueries() {}

  /** A query that is ready for {@code createWeight}. */
  public static Query of(Node node, IndexSearcher searcher) throws IOException {
    return switch (node) {
      case Node.Bool n -> bool(n, searcher);
      case Node.Words n -> of(unpacked(n), searcher);
      case Node.DisMax n -> new DisjunctionMaxQuery(all(n.choices(), searcher), n.tieBreaker());
      case Node.Constant n -> constant(of(n.filter(), searcher), n.score());
      case Node.FunctionScore n ->
          new FunctionScoreQuery(of(n.query(), searcher), new RescoredValues(n.rescoring()));
      case Node.MinScore n -> {
        Query scoring = of(n.query(), searcher);
        var enough =
            new FunctionMatchQuery(
                DoubleValuesSource.fromQuery(scoring).rewrite(searcher),
                score -> score >= n.least());
        yield new BooleanQuery.Builder().add(scoring, Occur.MUST).add(enough, Occur.FILTER).build();
      }
      case Node.Term _,
          Node.Synonyms _,
          Node.Phrase _,
          Node.PhrasePrefix _,
          Node.AnyPhrase _,
          Node.Fuzzy _ ->
          searcher.rewrite(LuceneQueries.of(node));
      default -> constant(searcher.rewrite(filter(node)), 0);
    };
  }

  private static Query filter(Node node) {
    return switch (node) {
      case Node.All _ -> MatchAllDocsQuery.INSTANCE;
      case Node.None _ -> MatchNoDocsQuery.INSTANCE;
      case Node.NumberRange n -> LongField.newRangeQuery(n.field(), n.min(), n.max());
      case Node.NumberSet n ->
          LongField.newSetQuery(n.field(), n.values().stream().mapToLong(v -> v).toArray());
      case Node.Exists n -> new FieldExistsQuery(n.field());
      case Node.Distance n -> radius(n);
      case Node.Box n ->
          LatLonPoint.newBoxQuery(n.field(), n.bottom(), n.top(), n.left(), n.right());
      default -> LuceneQueries.matching(node);
    };
  }

  private static Query constant(Query filter, float score) {
    return new BoostQuery(new ConstantScoreQuery(filter), score);
  }

  private static List<Query> all(List<Node> nodes, IndexSearcher searcher) throws IOException {
    List<Query> queries = new ArrayList<>();
    for (Node node : nodes) {
      queries.add(of(node, searcher));
    }
    return queries;
  }

  private static Query bool(Node.Bool bool, IndexSearcher searcher) throws IOException {
    var whole = new BooleanQuery.Builder();
    if (!bool.must().isEmpty()) {
      whole.add(group(bool.must(), Occur.MUST, 0, searcher), Occur.MUST);
    }
    if (!bool.should().isEmpty() || bool.minimumShould() > 0) {
      Query should = group(bool.should(), Occur.SHOULD, bool.minimumShould(), searcher);
      whole.add(should, bool.minimumShould() > 0 ? Occur.MUST : Occur.SHOULD);
    }
    all(bool.filter(), searcher).forEach(query -> whole.add(query, Occur.FILTER));
    all(bool.mustNot(), searcher).forEach(query -> whole.add(query, Occur.MUST_NOT));
    return whole.build();
  }

  private static Query group(List<Node> nodes, Occur occur, int least, IndexSearcher searcher)
      throws IOException {
    var group = new BooleanQuery.Builder().setMinimumNumberShouldMatch(least);
    all(nodes, searcher).forEach(query -> group.add(query, occur));
    return group.build();
  }

  private static Node unpacked(Node.Words words) {
    List<Node> terms =
        IntStream.range(0, words.terms().count())
            .<Node>mapToObj(
                i ->
                    new Node.Term(
                        words.field(),
                        words.terms().text(i),
                        words.terms().weight(i),
                        words.averageLength()))
            .toList();
    return words.all()
        ? new Node.Bool(terms, List.of(), List.of(), List.of(), 0)
        : new Node.Bool(List.of(), terms, List.of(), List.of(), 1);
  }

  /**
   * Lucene tests each point against the radius's bounds, but not if it takes a whole cell of its
   * tree. At the opposite pole that makes its answer depend on the tree, so here it always tests.
   */
  private static Query radius(Node.Distance n) {
    var bounds = Rectangle.fromPointDistance(n.latitude(), n.longitude(), n.meters());
    double south = GeoEncodingUtils.decodeLatitude(GeoEncodingUtils.encodeLatitude(bounds.minLat));
    return new BooleanQuery.Builder()
        .add(
            LatLonPoint.newDistanceQuery(n.field(), n.latitude(), n.longitude(), n.meters()),
            Occur.MUST)
        .add(LatLonPoint.newBoxQuery(n.field(), south, bounds.maxLat, -180, 180), Occur.FILTER)
        .build();
  }
}
