package io.evenkeel.query.render;

import io.evenkeel.query.lucene.LuceneQueries;
import io.evenkeel.query.plan.Node;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a query that can mark text. */
final class HighlightedLeaves {
  private HighlightedLeaves() {}

  /** The queries on terms that are not negated, on one field or, if it is null, on any. */
  static Stream<Query> of(Node node, @Nullable String field) {
    return switch (node) {
      case Node.Bool n ->
          all(Stream.of(n.must(), n.should(), n.filter()).flatMap(List::stream), field);
      case Node.DisMax n -> all(n.choices().stream(), field);
      case Node.Constant n -> of(n.filter(), field);
      case Node.FunctionScore n -> of(n.query(), field);
      case Node.PhrasePrefix n -> all(loosen(n.phrase()), field);
      case Node.AnyPhrase n -> all(n.spellings().stream(), field);
      case Node.Term n -> leaf(n, n.field(), field);
      case Node.Synonyms n -> leaf(n, n.field(), field);
      case Node.Phrase n -> leaf(n, n.field(), field);
      case Node.Fuzzy n -> leaf(n, n.field(), field);
      case Node.TermSet n -> leaf(n, n.field(), field);
      case Node.Prefix n -> leaf(n, n.field(), field);
      case Node.Wildcard n -> leaf(n, n.field(), field);
      default -> Stream.empty();
    };
  }

  private static Stream<Query> all(Stream<Node> nodes, @Nullable String field) {
    return nodes.flatMap(node -> of(node, field));
  }

  private static Stream<Query> leaf(Node node, String own, @Nullable String wanted) {
    return wanted == null || wanted.equals(own)
        ? Stream.of(LuceneQueries.matching(node))
        : Stream.empty();
  }

  /** An unfinished phrase marks its words wherever they stand. */
  private static Stream<Node> loosen(Node.Phrase phrase) {
    int last = phrase.words().getLast().position();
    return phrase.words().stream()
        .map(
            word ->
                word.position() == last
                    ? new Node.Prefix(phrase.field(), word.text())
                    : new Node.TermSet(phrase.field(), List.of(word.text())));
  }
}
