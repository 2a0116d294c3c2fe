package io.evenkeel.query.parse;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;

/** The {@code multi_match} query. */
final class MultiMatch {
  enum Type {
    BEST_FIELDS(Match.Kind.WORDS, 0),
    MOST_FIELDS(Match.Kind.WORDS, 1),
    CROSS_FIELDS(Match.Kind.WORDS, 0),
    PHRASE(Match.Kind.PHRASE, 0),
    PHRASE_PREFIX(Match.Kind.PHRASE_PREFIX, 0),
    BOOL_PREFIX(Match.Kind.WORDS_SO_FAR, 1);

    final Match.Kind kind;
    private final float tieBreaker;

    Type(Match.Kind kind, float tieBreaker) {
      this.kind = kind;
      this.tieBreaker = tieBreaker;
    }
  }

  private MultiMatch() {}

  static Node parse(ParseContext context, Options options, float outer) {
    Type type = options.choice("type", Type.BEST_FIELDS);
    if (type == Type.CROSS_FIELDS && options.has("fuzziness")) {
      throw options.error("does not support [fuzziness] for type [cross_fields]");
    }
    if (type == Type.BOOL_PREFIX) {
      options.allowOnly("slop", "0");
    }
    FieldList fields = FieldList.of(context, options);
    var match = new Match(context, type.kind, options, fields.everyField());
    return of(context, type, match, fields, options, outer);
  }

  static Node of(
      ParseContext context,
      Type type,
      Match match,
      FieldList fields,
      Options options,
      float outer) {
    float boost = ParseContext.boost(options, outer);
    float tieBreaker = QueryParser.tieBreaker(options, type.tieBreaker);
    List<Node> choices =
        type == Type.CROSS_FIELDS
            ? across(context, match, fields, tieBreaker, boost)
            : each(match, fields, boost);
    return Nodes.disMax(choices, tieBreaker);
  }

  /** A node for each field in which the text has terms, or matches all for having none. */
  private static List<Node> each(Match match, FieldList fields, float boost) {
    List<Node> choices = new ArrayList<>(fields.boosts().size());
    for (Map.Entry<Mapped.Leaf, Float> field : fields.boosts().entrySet()) {
      float own = ParseContext.boost(boost, field.getValue());
      match.addTo(choices, match.in(field.getKey(), own), own);
    }
    return choices;
  }

  /** As {@link #each}, but the text fields that share an analyzer count as one. */
  private static List<Node> across(
      ParseContext context, Match match, FieldList fields, float tieBreaker, float boost) {
    Map<Object, List<Mapped.Leaf>> groups = new LinkedHashMap<>();
    for (Mapped.Leaf field : fields.boosts().keySet()) {
      Analyzer analyzer = field.type() instanceof FieldType.Text ? match.analyzerOf(field) : null;
      groups
          .computeIfAbsent(analyzer == null ? field.path() : analyzer, _ -> new ArrayList<>())
          .add(field);
    }
    List<Node> choices = new ArrayList<>();
    for (List<Mapped.Leaf> group : groups.values()) {
      Map<String, Float> boosts = new LinkedHashMap<>();
      group.forEach(
          field ->
              boosts.put(
                  field.path(),
                  ParseContext.boost(boost, fields.boosts().getOrDefault(field, 1f))));
      Mapped.Leaf first = group.getFirst();
      float own = group.size() == 1 ? boosts.getOrDefault(first.path(), 1f) : boost;
      Node node =
          group.size() == 1
              ? match.in(first, own)
              : match.analyzed(first, new Blended(context, first.path(), boosts, tieBreaker));
      match.addTo(choices, node, own);
    }
    return choices;
  }

  /** Looks for each word in all of a group's fields. */
  private static final class Blended extends TextLeaves {
    private final ParseContext context;
    private final Map<String, Float> boosts;
    private final float tieBreaker;

    Blended(ParseContext context, String field, Map<String, Float> boosts, float tieBreaker) {
      super(context, field, Fuzziness.fixed(0, 0, true, Fuzziness.ALL_TERMS), 1);
      this.context = context;
      this.boosts = boosts;
      this.tieBreaker = tieBreaker;
    }

    @Override
    Node position(List<String> texts) {
      return best(texts.stream().flatMap(text -> context.weights().blended(boosts, text).stream()));
    }

    @Override
    Node phrase(List<Node.Phrase.Word> words, int slop, boolean prefix) {
      return best(
          boosts.entrySet().stream()
              .map(e -> context.weights().phrase(e.getKey(), words, slop, e.getValue())));
    }

    private Node best(Stream<Node> nodes) {
      List<Node> choices = nodes.toList();
      choices.stream().skip(1).forEach(_ -> context.countClause());
      return Nodes.disMax(choices, tieBreaker);
    }
  }
}
