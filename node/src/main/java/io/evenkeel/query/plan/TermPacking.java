package io.evenkeel.query.plan;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rewrites a query so that its plain terms are {@link Node.Words}. No match or score changes. */
public final class TermPacking {
  private TermPacking() {}

  public static Node packed(Node node) {
    return switch (node) {
      case Node.Term n ->
          new Node.Words(
              n.field(), true, n.averageLength(), PackedTerms.of(List.of(n.text()), n.weight()));
      case Node.Bool n -> bool(n);
      case Node.DisMax n -> new Node.DisMax(each(n.choices()), n.tieBreaker());
      case Node.TermSet n when n.texts().size() <= Node.Words.MOST ->
          new Node.Words(n.field(), false, 1, PackedTerms.of(n.texts()));
      case Node.Constant n -> new Node.Constant(packed(n.filter()), n.score());
      case Node.FunctionScore n -> new Node.FunctionScore(packed(n.query()), packed(n.rescoring()));
      case Node.MinScore n -> new Node.MinScore(packed(n.query()), n.least());
      case Node.Nested n -> new Node.Nested(n.paths(), packed(n.query()), n.mode());
      default -> node;
    };
  }

  private static Rescoring packed(Rescoring given) {
    List<Rescoring.Part> parts =
        given.parts().stream()
            .map(part -> new Rescoring.Part(packed(part.filter()), part.formula(), part.weight()))
            .toList();
    return new Rescoring(parts, given.scoreMode(), given.boostMode(), given.maxBoost());
  }

  private static Node bool(Node.Bool bool) {
    int minimum = bool.minimumShould();
    List<Node> must = joined(bool.must(), true);
    List<Node> should =
        minimum <= 1 ? joined(merged(bool.should(), false), false) : each(bool.should());
    List<Node> filter = each(merged(bool.filter(), true));
    if (must.size() + should.size() + filter.size() == 1
        && bool.mustNot().isEmpty()
        && minimum == should.size()
        && (filter.isEmpty() || bool.filter().stream().allMatch(Node.TermSet.class::isInstance))) {
      return (!must.isEmpty() ? must : should.isEmpty() ? filter : should).getFirst();
    }
    return new Node.Bool(must, should, filter, each(bool.mustNot()), minimum);
  }

  /** Makes one node of neighbours that ask for all, or for any, of a field's terms unscored. */
  private static List<Node> merged(List<Node> nodes, boolean all) {
    if (nodes.size() < 2) {
      return nodes;
    }
    List<Node> merged = new ArrayList<>(nodes.size());
    for (int from = 0, to; from < nodes.size(); from = Math.max(to, from + 1)) {
      if (!(nodes.get(from) instanceof Node.TermSet(String field, List<String> _))
          || from + 1 == nodes.size()
          || !(nodes.get(from + 1) instanceof Node.TermSet second
              && second.field().equals(field))) {
        merged.add(nodes.get(from));
        to = from;
        continue;
      }
      Set<String> texts = new LinkedHashSet<>();
      for (to = from;
          to < nodes.size()
              && nodes.get(to) instanceof Node.TermSet next
              && next.field().equals(field)
              && (!all || next.texts().size() == 1)
              && texts.size() + next.texts().size() <= Node.Words.MOST;
          to++) {
        texts.addAll(next.texts());
      }
      merged.add(
          to - from < 2
              ? nodes.get(from)
              : new Node.Words(field, all, 1, PackedTerms.of(List.copyOf(texts))));
    }
    return merged;
  }

  /** A sum is rounded once, so its terms are joined only if they are the whole of it. */
  private static List<Node> joined(List<Node> nodes, boolean all) {
    Node words = nodes.size() > 1 && nodes.size() <= Node.Words.MOST ? words(nodes, all) : null;
    return words == null ? each(nodes) : List.of(words);
  }

  private static @Nullable Node words(List<Node> nodes, boolean all) {
    if (!(nodes.getFirst() instanceof Node.Term first)) {
      return null;
    }
    List<String> texts = new ArrayList<>(nodes.size());
    float[] weights = new float[nodes.size()];
    for (int i = 0; i < weights.length; i++) {
      if (!(nodes.get(i) instanceof Node.Term term)
          || !term.field().equals(first.field())
          || term.averageLength() != first.averageLength()
          || texts.contains(term.text())) {
        return null;
      }
      // The weightiest is the rarest, and so the likeliest to spare a server the other lookups.
      int at = i;
      for (; at > 0 && weights[at - 1] < term.weight(); at--) {
        weights[at] = weights[at - 1];
      }
      weights[at] = term.weight();
      texts.add(at, term.text());
    }
    return new Node.Words(
        first.field(), all, first.averageLength(), PackedTerms.of(texts, weights));
  }

  private static List<Node> each(List<Node> nodes) {
    if (nodes.isEmpty()) {
      return List.of();
    }
    var packed = new Node[nodes.size()];
    for (int i = 0; i < packed.length; i++) {
      packed[i] = packed(nodes.get(i));
    }
    return List.of(packed);
  }
}
