package io.evenkeel.query.plan;

import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.LuceneLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Builds nodes in their simplest form: flat, and without clauses that change nothing. */
public final class Nodes {
  private Nodes() {}

  public static Node constant(Node filter, float score) {
    Node unscored = unscored(filter);
    return score == 0 || unscored instanceof Node.None
        ? unscored
        : new Node.Constant(unscored, score);
  }

  public static Node anyOf(List<Node> choices) {
    return bool(List.of(), choices, List.of(), List.of(), 1);
  }

  public static Node not(Node node) {
    return bool(List.of(), List.of(), List.of(Node.ALL), List.of(node), 0);
  }

  /** The filter's listings, and those with no value in the field. */
  public static Node orLacking(Node filter, String field) {
    return anyOf(List.of(filter, not(new Node.Exists(field))));
  }

  public static Node termSet(String field, Collection<String> texts) {
    return texts.isEmpty()
        ? Node.NONE
        : new Node.TermSet(field, List.copyOf(texts.size() == 1 ? texts : new TreeSet<>(texts)));
  }

  public static Node ids(Collection<String> ids) {
    return termSet(LuceneLayout.ID, ids);
  }

  /** Those of the query's listings that pass a filter, with the same scores. */
  public static Node filtered(Node query, Node filter) {
    return filter instanceof Node.All
        ? query
        : bool(List.of(query), List.of(), List.of(filter), List.of(), 0);
  }

  /** As {@link Node.Nested}. Where every object scores the same, none needs scoring. */
  public static Node nested(List<String> paths, Node query, Node.Nested.Mode mode) {
    Node filter = unscored(query);
    if (filter instanceof Node.None) {
      return filter;
    }
    var any = new Node.Nested(paths, filter, Node.Nested.Mode.NONE);
    if (mode == Node.Nested.Mode.NONE) {
      return any;
    }
    return query instanceof Node.Constant same && mode != Node.Nested.Mode.SUM
        ? new Node.Constant(any, same.score())
        : new Node.Nested(paths, query, mode);
  }

  public static Node disMax(List<Node> choices, float tieBreaker) {
    List<Node> real = new ArrayList<>(choices);
    real.removeIf(Node.None.class::isInstance);
    return real.size() <= 1 || tieBreaker == 1
        ? anyOf(real)
        : new Node.DisMax(List.copyOf(real), tieBreaker);
  }

  /** As {@link Node.Bool}. Without a required clause, one optional clause at least must match. */
  public static Node bool(
      List<Node> must,
      List<Node> should,
      List<Node> filter,
      List<Node> mustNot,
      int minimumShould) {
    int minimum = must.isEmpty() && filter.isEmpty() ? Math.max(1, minimumShould) : minimumShould;
    var clauses = new Clauses();
    for (int i = 0; i < must.size(); i++) {
      clauses.require(must.get(i), clauses.must);
    }
    for (int i = 0; i < filter.size(); i++) {
      clauses.require(unscored(filter.get(i)), clauses.filter);
    }
    for (int i = 0; i < mustNot.size(); i++) {
      addChoices(unscored(mustNot.get(i)), clauses.mustNot, true);
    }
    for (int i = 0; i < should.size(); i++) {
      addChoices(should.get(i), clauses.should, minimum <= 1);
    }
    return clauses.build(minimum);
  }

  /** A node with the same matches that scores 0. Equal filters stay equal as statistics change. */
  public static Node unscored(Node node) {
    return switch (node) {
      case Node.Term n -> new Node.TermSet(n.field(), List.of(n.text()));
      case Node.Synonyms n -> termSet(n.field(), n.texts());
      case Node.Phrase n -> unscored(n);
      case Node.PhrasePrefix n -> new Node.PhrasePrefix(unscored(n.phrase()));
      case Node.AnyPhrase n -> anyOf(n.spellings().stream().map(Nodes::simplest).toList());
      case Node.Fuzzy n ->
          new Node.Fuzzy(
              n.field(), n.text(), n.maxEdits(), n.prefixLength(), n.transpositions(), 0, 1);
      case Node.Constant n ->
          n.filter() instanceof Node.MinScore least ? unscored(least) : n.filter();
      // It needs its query's scores, so they can only be hidden.
      case Node.MinScore n -> new Node.Constant(n, 0);
      case Node.DisMax n -> anyOf(unscored(n.choices()));
      case Node.FunctionScore n -> unscored(n.query());
      case Node.Blend n -> unscored(n.query());
      case Node.Near n -> new Node.Exists(n.field());
      case Node.Within n -> new Node.Within(n.near(), n.maxDistance(), false);
      case Node.Listed n -> ids(n.scores().keySet());
      case Node.Nested n -> nested(n.paths(), n.query(), Node.Nested.Mode.NONE);
      case Node.Bool n -> {
        var clauses = new Clauses();
        n.must().forEach(clause -> clauses.require(unscored(clause), clauses.filter));
        clauses.filter.addAll(n.filter());
        clauses.mustNot.addAll(n.mustNot());
        if (n.minimumShould() > 0) {
          n.should()
              .forEach(
                  clause -> addChoices(unscored(clause), clauses.should, n.minimumShould() == 1));
        }
        yield clauses.build(n.minimumShould());
      }
      default -> node;
    };
  }

  /** Whether the term statistics have a part in its scores. */
  public static boolean weighsWords(Node node) {
    return switch (node) {
      case Node.Term _, Node.Words _, Node.Synonyms _, Node.Fuzzy _ -> true;
      case Node.Phrase _, Node.PhrasePrefix _, Node.AnyPhrase _ -> true;
      case Node.Bool n ->
          n.must().stream().anyMatch(Nodes::weighsWords)
              || n.should().stream().anyMatch(Nodes::weighsWords);
      case Node.DisMax n -> n.choices().stream().anyMatch(Nodes::weighsWords);
      case Node.FunctionScore n -> n.rescoring().readsScore() && weighsWords(n.query());
      case Node.MinScore n -> weighsWords(n.query());
      case Node.Nested n -> n.mode() != Node.Nested.Mode.NONE && weighsWords(n.query());
      case Node.Blend n -> weighsWords(n.query()) || weighsWords(n.other());
      default -> false;
    };
  }

  /** Whether a listing's values can make it fail, so that it must not run on deleted ones. */
  public static boolean mayFail(Node node) {
    return switch (node) {
      case Node.FunctionScore n ->
          mayFail(n.query())
              || n.rescoring().parts().stream()
                  .anyMatch(
                      part ->
                          part.formula() instanceof Rescoring.Formula.FieldValue
                              || part.formula() instanceof Rescoring.Formula.Scripted
                              || mayFail(part.filter()));
      case Node.Bool n ->
          Stream.of(n.must(), n.should(), n.filter(), n.mustNot())
              .flatMap(List::stream)
              .anyMatch(Nodes::mayFail);
      case Node.DisMax n -> n.choices().stream().anyMatch(Nodes::mayFail);
      case Node.Scripted _, Node.AtLeast _ -> true;
      case Node.Constant n -> mayFail(n.filter());
      case Node.PastCursor n -> mayFail(n.filter());
      case Node.MinScore n -> mayFail(n.query());
      case Node.Nested n -> mayFail(n.query());
      case Node.Blend n -> mayFail(n.query()) || mayFail(n.other());
      default -> false;
    };
  }

  /** The filter for a phrase, which may be of one word. */
  private static Node simplest(Node spelling) {
    return switch (spelling) {
      case Node.Phrase n when n.words().size() == 1 ->
          new Node.TermSet(n.field(), List.of(n.words().getFirst().text()));
      case Node.PhrasePrefix(Node.Phrase n) when n.words().size() == 1 ->
          new Node.Prefix(n.field(), n.words().getFirst().text());
      default -> spelling;
    };
  }

  private static Node.Phrase unscored(Node.Phrase phrase) {
    return new Node.Phrase(phrase.field(), phrase.words(), phrase.slop(), 0, 1);
  }

  private static List<Node> unscored(List<Node> nodes) {
    return Lists.map(nodes, Nodes::unscored);
  }

  private static void addChoices(Node node, List<Node> choices, boolean flatten) {
    if (flatten
        && node instanceof Node.Bool bool
        && bool.minimumShould() == 1
        && bool.must().isEmpty()
        && bool.filter().isEmpty()
        && bool.mustNot().isEmpty()) {
      choices.addAll(bool.should());
    } else if (!(node instanceof Node.None)) {
      choices.add(node);
    }
  }

  /** A bool under construction. */
  private static final class Clauses {
    final List<Node> must = new ArrayList<>();
    final List<Node> should = new ArrayList<>();
    final List<Node> filter = new ArrayList<>();
    final List<Node> mustNot = new ArrayList<>();

    void require(Node node, List<Node> role) {
      if (node instanceof Node.Bool bool && bool.should().isEmpty()) {
        role.addAll(bool.must());
        filter.addAll(bool.filter());
        mustNot.addAll(bool.mustNot());
      } else {
        role.add(node);
      }
    }

    Node build(int minimumShould) {
      int minimum = minimumShould;
      if (minimum == should.size()) {
        should.forEach(node -> require(node, must));
        should.clear();
        minimum = 0;
      }
      if (minimum > should.size()
          || must.contains(Node.NONE)
          || filter.contains(Node.NONE)
          || mustNot.contains(Node.ALL)) {
        return Node.NONE;
      }
      filter.removeIf(Node.ALL::equals);
      if (must.isEmpty() && filter.isEmpty() && minimum == 0) {
        filter.add(Node.ALL);
      }
      if (must.size() + filter.size() == 1 && should.isEmpty() && mustNot.isEmpty()) {
        return must.isEmpty() ? filter.getFirst() : must.getFirst();
      }
      return new Node.Bool(
          sumRepeats(must),
          minimum <= 1 ? sumRepeats(should) : List.copyOf(should),
          List.copyOf(filter),
          List.copyOf(mustNot),
          minimum);
    }

    /** Comparing a few nodes in pairs is quicker than hashing them. */
    private static boolean mayRepeat(List<Node> nodes) {
      boolean repeats = nodes.size() > 8;
      for (int i = 1; i < nodes.size() && !repeats; i++) {
        repeats = nodes.get(i) instanceof Node.Term term && nodes.indexOf(term) < i;
      }
      return repeats;
    }

    /** Joins a term that is given twice into one of twice the weight, as Lucene would. */
    private static List<Node> sumRepeats(List<Node> nodes) {
      if (!mayRepeat(nodes)) {
        return List.copyOf(nodes);
      }
      Map<Node, Integer> repeats = new HashMap<>();
      nodes.stream()
          .filter(Node.Term.class::isInstance)
          .forEach(term -> repeats.merge(term, 1, Integer::sum));
      List<Node> distinct = new ArrayList<>(nodes.size());
      for (Node node : nodes) {
        if (!(node instanceof Node.Term term)) {
          distinct.add(node);
        } else if (repeats.containsKey(term)) {
          int times = repeats.remove(term);
          distinct.add(
              new Node.Term(
                  term.field(), term.text(), term.weight() * times, term.averageLength()));
        }
      }
      return List.copyOf(distinct);
    }
  }
}
