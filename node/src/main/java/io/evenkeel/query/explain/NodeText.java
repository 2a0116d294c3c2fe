package io.evenkeel.query.explain;

import static java.util.stream.Collectors.joining;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** Spells a query for people, in the manner of Lucene's query syntax. Weights are left out. */
public final class NodeText {
  private static final int MOST_VALUES_SHOWN = 20;

  private final Schema schema;

  public NodeText(Schema schema) {
    this.schema = schema;
  }

  public String of(Node node) {
    return switch (node) {
      case Node.All _ -> "*:*";
      case Node.None _ -> "MatchNoDocsQuery";
      case Node.Term n -> n.field() + ":" + n.text();
      case Node.Words n ->
          throw new IllegalArgumentException("only servers have packed terms: " + n);
      case Node.Synonyms n ->
          n.texts().stream()
              .sorted()
              .map(text -> n.field() + ":" + text)
              .collect(joining(" ", "Synonym(", ")"));
      case Node.Phrase n -> phrase(n, "");
      case Node.PhrasePrefix n -> phrase(n.phrase(), "*");
      case Node.AnyPhrase n ->
          n.spellings().stream().map(this::of).collect(joining(" ", "Synonym(", ")"));
      case Node.Fuzzy n -> n.field() + ":" + n.text() + "~" + n.maxEdits();
      case Node.TermSet n -> n.field() + ":" + anyOf(n.texts());
      case Node.TermRange n ->
          n.field()
              + (n.includeLower() ? ":[" : ":{")
              + Objects.toString(n.lower(), "*")
              + " TO "
              + Objects.toString(n.upper(), "*")
              + (n.includeUpper() ? "]" : "}");
      case Node.Prefix n -> n.field() + ":" + n.prefix() + "*";
      case Node.Wildcard n -> n.field() + ":" + n.pattern();
      case Node.Regexp n -> n.field() + ":/" + n.pattern() + "/";
      case Node.NearPrefix n -> n.field() + ":" + n.text() + "~" + n.edits() + "*";
      case Node.AtLeast n -> "at least [" + n.required().source() + "] of (" + of(n.query()) + ")";
      case Node.Caseless n -> "CaseInsensitive(" + n.field() + ":" + n.pattern() + ")";
      case Node.NumberRange n ->
          n.field() + ":[" + number(n.field(), n.min()) + " TO " + number(n.field(), n.max()) + "]";
      case Node.NumberSet n ->
          n.field()
              + ":"
              + anyOf(n.values().stream().map(value -> number(n.field(), value)).toList());
      case Node.Exists n -> "_exists_:" + n.field();
      case Node.Distance n ->
          "%s:%s,%s +/- %s meters".formatted(n.field(), n.latitude(), n.longitude(), n.meters());
      case Node.Box n ->
          "%s:[%s TO %s],[%s TO %s]".formatted(n.field(), n.bottom(), n.top(), n.left(), n.right());
      case Node.Constant n ->
          "ConstantScore(" + of(n.filter()) + ")" + (n.score() == 1 ? "" : "^" + n.score());
      case Node.Bool n -> bool(n);
      case Node.DisMax n ->
          clauses("", n.choices()).collect(joining(" | ", "(", ")"))
              + (n.tieBreaker() == 0 ? "" : "~" + n.tieBreaker());
      case Node.FunctionScore n -> "function score (" + of(n.query()) + ")";
      case Node.MinScore n -> "(" + of(n.query()) + ") scoring at least " + n.least();
      case Node.Nested n -> "nested " + n.paths().getLast() + " (" + of(n.query()) + ")";
      case Node.Polygon n -> n.field() + ":polygon of " + (n.latitudes().size() - 1) + " corners";
      case Node.Ring n ->
          "%s:%s,%s at [%s TO %s} meters"
              .formatted(n.field(), n.latitude(), n.longitude(), n.fromMeters(), n.toMeters());
      case Node.PlaneRing n -> of(n.ring()) + " on a plane";
      case Node.Near n ->
          n.field() + ":nearness by " + lower(n.space()) + (n.boost() == 1 ? "" : "^" + n.boost());
      case Node.Within n -> n.near().field() + ":distance of at most " + n.maxDistance();
      case Node.Listed n ->
          "normalized score among the " + n.scores().size() + " best of a hybrid query's part";
      case Node.Blend n -> "(" + of(n.query()) + ") rescored by (" + of(n.other()) + ")";
      case Node.Before n -> (n.unedited() ? "written" : "created") + " before the scroll";
      case Node.Slice n -> "slice " + n.number() + " of " + n.count();
      case Node.Scripted n -> "script [" + n.script().source() + "]";
      case Node.PastCursor n -> of(n.filter());
      case Node.Pinned n -> of(n.filter());
      case Node.InView n -> of(n.filter());
      case Node.Smallest n -> "min(" + n.field() + "):" + n.text();
    };
  }

  String of(Formula formula) {
    return switch (formula) {
      case Formula.One _ -> "constant score 1.0 - no function provided";
      case Formula.FieldValue f ->
          "field value function: %s(doc['%s'].value * factor=%s)"
              .formatted(lower(f.modifier()), f.field(), f.factor());
      case Formula.Scripted f ->
          "script score function, computed with script: " + f.script().source();
      case Formula.Random f ->
          "random score function (field: " + Objects.toString(f.field(), LuceneLayout.ID) + ")";
      case Formula.Feature f ->
          f.exponent() == 0
              ? "log(%s + %s)".formatted(f.pivot(), f.field())
              : "1 / (1 + (%s / %s)^%s)".formatted(f.pivot(), f.field(), f.exponent());
      case Formula.NumberDecay f -> decay(f.field(), String.valueOf(f.origin()), f.curve());
      case Formula.DistanceDecay f ->
          decay(f.field(), f.latitude() + "," + f.longitude(), f.curve());
    };
  }

  static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String decay(String field, String origin, Rescoring.Curve curve) {
    return "%s decay of field %s: origin=%s, offset=%s, scale=%s, decay=%s"
        .formatted(
            lower(curve.shape()), field, origin, curve.offset(), curve.scale(), curve.decay());
  }

  private String bool(Node.Bool bool) {
    String all =
        Stream.of(
                clauses("+", bool.must()),
                clauses("-", bool.mustNot()),
                clauses("", bool.should()),
                clauses("#", bool.filter()))
            .flatMap(clauses -> clauses)
            .collect(joining(" "));
    int implied = bool.must().isEmpty() && bool.filter().isEmpty() ? 1 : 0;
    return bool.minimumShould() > implied ? "(" + all + ")~" + bool.minimumShould() : all;
  }

  private Stream<String> clauses(String sign, List<Node> nodes) {
    return nodes.stream()
        .map(node -> sign + (node instanceof Node.Bool ? "(" + of(node) + ")" : of(node)));
  }

  private static String phrase(Node.Phrase phrase, String ending) {
    var text = new StringBuilder(phrase.field()).append(":\"");
    int last = -1;
    for (Node.Phrase.Word word : phrase.words()) {
      int step = word.position() - last;
      text.append(last < 0 ? "" : step == 0 ? "|" : " " + "? ".repeat(step - 1))
          .append(word.text());
      last = word.position();
    }
    return text + ending + "\"" + (phrase.slop() == 0 ? "" : "~" + phrase.slop());
  }

  private static String anyOf(List<String> values) {
    int more = values.size() - MOST_VALUES_SHOWN;
    return values.size() == 1
        ? values.getFirst()
        : values.stream()
            .limit(MOST_VALUES_SHOWN)
            .collect(joining(" ", "(", more > 0 ? " and " + more + " more)" : ")"));
  }

  private String number(String path, long stored) {
    if (stored == Long.MIN_VALUE || stored == Long.MAX_VALUE) {
      return "*";
    }
    Mapped.Leaf field = schema.field(path);
    return switch (field == null ? null : field.type()) {
      case FieldType.Date _ -> Instant.ofEpochMilli(stored).toString();
      case FieldType.Numeric type when type.kind().floating() ->
          String.valueOf(LuceneLayout.toDouble(stored, true));
      case null, default -> String.valueOf(stored);
    };
  }
}
