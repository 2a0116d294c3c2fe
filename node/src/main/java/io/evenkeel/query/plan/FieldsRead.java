package io.evenkeel.query.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells by their paths which mapped fields can bear on a plan's hits, their scores and their sort
 * values. A listing that is indexed without the others gives the same hit.
 */
public final class FieldsRead implements Predicate<String> {
  private final Set<String> paths = new HashSet<>();
  private boolean all;

  private FieldsRead() {}

  public static FieldsRead by(Plan plan) {
    var fields =
        by(List.of(plan.query(), plan.postFilter() == null ? Node.ALL : plan.postFilter()));
    plan.sort().forEach(fields::add);
    fields.all |= !plan.aggs().isEmpty();
    return fields;
  }

  public static FieldsRead by(Iterable<Node> queries) {
    var fields = new FieldsRead();
    queries.forEach(fields::add);
    return fields;
  }

  @Override
  public boolean test(String path) {
    return all || paths.contains(path);
  }

  /** A range is indexed under names below its own. */
  private void add(String field) {
    for (int end = field.length(); end > 0; end = field.lastIndexOf('.', end - 1)) {
      paths.add(field.substring(0, end));
    }
  }

  private void add(Node node) {
    switch (node) {
      case Node.All _, Node.None _, Node.Before _, Node.Slice _, Node.Listed _ -> {}
      case Node.Term n -> add(n.field());
      case Node.Words n -> add(n.field());
      case Node.Synonyms n -> add(n.field());
      case Node.Phrase n -> add(n.field());
      case Node.PhrasePrefix n -> add(n.phrase());
      case Node.AnyPhrase n -> add(n.field());
      case Node.Fuzzy n -> add(n.field());
      case Node.TermSet n -> add(n.field());
      case Node.TermRange n -> add(n.field());
      case Node.Prefix n -> add(n.field());
      case Node.Wildcard n -> add(n.field());
      case Node.Caseless n -> add(n.field());
      case Node.Regexp n -> add(n.field());
      case Node.NearPrefix n -> add(n.field());
      case Node.NumberRange n -> add(n.field());
      case Node.NumberSet n -> add(n.field());
      case Node.Exists n -> add(n.field());
      case Node.Distance n -> add(n.field());
      case Node.Box n -> add(n.field());
      case Node.Smallest n -> add(n.field());
      case Node.Polygon n -> add(n.field());
      case Node.Ring n -> add(n.field());
      case Node.PlaneRing n -> add(n.ring());
      case Node.Near n -> add(n.field());
      case Node.Within n -> add(n.near());
      case Node.Scripted n -> add(n.script());
      case Node.Constant n -> add(n.filter());
      case Node.MinScore n -> add(n.query());
      case Node.PastCursor n -> add(n.filter());
      case Node.Pinned n -> add(n.filter());
      case Node.InView n -> List.of(n.query(), n.filter()).forEach(this::add);
      case Node.DisMax n -> n.choices().forEach(this::add);
      case Node.Blend n -> List.of(n.query(), n.other()).forEach(this::add);
      case Node.Bool n ->
          List.of(n.must(), n.should(), n.filter(), n.mustNot())
              .forEach(clauses -> clauses.forEach(this::add));
      case Node.Nested n -> {
        n.paths().forEach(this::add); // Ranges and completions are nested objects.
        add(n.query());
      }
      case Node.AtLeast n -> {
        add(n.query());
        add(n.required());
      }
      case Node.FunctionScore n -> {
        add(n.query());
        n.rescoring().parts().forEach(this::add);
      }
    }
  }

  private void add(Rescoring.Part part) {
    add(part.filter());
    switch (part.formula()) {
      case Rescoring.Formula.One _ -> {}
      case Rescoring.Formula.FieldValue f -> add(f.field());
      case Rescoring.Formula.Random f -> add(f.field() == null ? "" : f.field());
      case Rescoring.Formula.Feature f -> add(f.field());
      case Rescoring.Formula.NumberDecay f -> add(f.field());
      case Rescoring.Formula.DistanceDecay f -> add(f.field());
      case Rescoring.Formula.Scripted f -> add(f.script());
    }
  }

  private void add(SortKey key) {
    switch (key) {
      case SortKey.Score _, SortKey.Id _ -> {}
      case SortKey.Numeric k -> add(k.field());
      case SortKey.NumberAsText k -> add(k.field());
      case SortKey.Keyword k -> add(k.field());
      case SortKey.Distance k -> add(k.field());
      case SortKey.Distances k -> k.each().forEach(this::add);
      case SortKey.OnPlane k -> add(k.distances());
      case SortKey.Scripted k -> add(k.script());
      case SortKey.Nested k -> {
        k.paths().forEach(this::add);
        add(k.field());
        add(k.filter());
        add(k.key());
      }
    }
  }

  private void add(Script script) {
    script.fields().forEach(field -> add(field.name()));
  }
}
