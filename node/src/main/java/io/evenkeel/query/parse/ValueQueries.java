package io.evenkeel.query.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.IpBlock;
import io.evenkeel.schema.value.NumberKind;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.util.automaton.RegExp;

/** Queries on values as they are indexed, without analysis. */
final class ValueQueries {
  private static final int MAX_TERMS = 65_536;
  static final int MAX_PATTERN_BYTES = 500;

  @SuppressWarnings("deprecation") // OpenSearch still has it.
  private static final int COMPLEMENT = RegExp.DEPRECATED_COMPLEMENT;

  private final ParseContext context;

  ValueQueries(ParseContext context) {
    this.context = context;
  }

  Node term(String path, Options options, float outer) {
    boolean caseless = options.flag("case_insensitive", false);
    return term(path, options.text("value"), caseless, ParseContext.boost(options, outer));
  }

  Node term(String path, String value, boolean caseless, float boost) {
    Mapped.Leaf field = context.searchable(path);
    if (field == null) {
      return Node.NONE;
    }
    if (!caseless) {
      return equalTo(field, value, boost);
    }
    boolean bool = field.type() instanceof FieldType.Bool;
    return Nodes.constant(
        bool ? anyOf(field, List.of(value)) : caseless(field, value, true, ""), boost);
  }

  /** The value, as it is or as a pattern, in either case and with a pattern after it. */
  private Node caseless(Mapped.Leaf field, String value, boolean literal, String ending) {
    if (field.path().equals(MetadataFields.INDEX)) {
      return context.inIndex(List.of(value.toLowerCase(Locale.ROOT) + ending));
    }
    return fittingAny(
        literal ? Set.of(Wildcards.literal(pattern(field, value))) : wildcards(field, value),
        pattern -> context.automata().count(new Node.Caseless(field.path(), pattern + ending)));
  }

  Node equalTo(Mapped.Leaf field, String value, float boost) {
    return field.type() instanceof FieldType.Text
        ? context.weights().term(field.path(), termOf(field, value), boost)
        : scored(anyOf(field, List.of(value)), boost);
  }

  /** A filter scores its boost, except that OpenSearch scores one value of a boolean by BM25. */
  Node scored(Node filter, float boost) {
    if (filter instanceof Node.TermSet(String path, List<String> texts) && texts.size() == 1) {
      Mapped.Leaf field = context.schema().field(path);
      if (field != null && field.type() instanceof FieldType.Bool) {
        return context.weights().term(path, texts.getFirst(), boost);
      }
    }
    return Nodes.constant(filter, boost);
  }

  Node terms(Options options) {
    String path = options.soleRemaining("field");
    JsonNode given = options.require(path);
    if (!given.isContainerNode()) {
      throw options.error("needs an array of values, or a lookup, for [" + path + "]");
    }
    List<String> values =
        given.isArray() ? options.texts(path) : TermsLookup.values(options.object(path), context);
    return terms(path, values, options);
  }

  Node terms(String path, List<String> values, Options options) {
    Mapped.Leaf field = context.searchable(path);
    return field == null ? Node.NONE : anyOf(field, limited(options, values));
  }

  Node ids(Options options) {
    return ids(limited(options, options.texts("values")));
  }

  /** No id has half of a surrogate pair, and none may be taken for one that has. */
  private static Node ids(List<String> values) {
    return Nodes.termSet(
        LuceneLayout.ID, values.stream().filter(id -> !Surrogates.hasHalf(id)).toList());
  }

  private static List<String> limited(Options options, List<String> values) {
    if (values.size() > MAX_TERMS) {
      throw options.error("is limited to " + MAX_TERMS + " values, but has " + values.size());
    }
    return values;
  }

  private Node anyOf(Mapped.Leaf field, List<String> values) {
    if (field.path().equals(MetadataFields.INDEX)) {
      return context.inIndex(values);
    } else if (field.path().equals(LuceneLayout.ID)) {
      return ids(values);
    }
    return switch (field.type()) {
      case FieldType.Ip _ -> addresses(field.path(), values);
      case FieldType.Range _ -> Spans.holdingAny(context, field.path(), values);
      case FieldType.Text _, FieldType.Exact _ ->
          Nodes.termSet(field.path(), Lists.map(values, value -> termOf(field, value)));
      case FieldType.Numeric type -> numbers(field.path(), type, values);
      case FieldType.Date type -> dates(field.path(), context.dates(type.format()), values);
      default -> throw needsItsOwnQuery(field);
    };
  }

  static IllegalArgumentException needsItsOwnQuery(Mapped.Leaf field) {
    return new IllegalArgumentException(
        "field [%s] needs a query for its type, [%s]".formatted(field.path(), field.type().name()));
  }

  private static Node numbers(String path, FieldType.Numeric type, List<String> values) {
    NumberKind kind = type.kind();
    List<Long> stored =
        values.stream()
            .map(value -> type.read(TextNode.valueOf(value)))
            .filter(kind::holdsExactly)
            .map(number -> kind.widened().stored(number, RoundingMode.DOWN))
            .distinct()
            .sorted()
            .toList();
    return switch (stored.size()) {
      case 0 -> Node.NONE;
      case 1 -> new Node.NumberRange(path, stored.getFirst(), stored.getFirst());
      default -> new Node.NumberSet(path, stored);
    };
  }

  private Node addresses(String path, List<String> values) {
    List<String> single = new ArrayList<>();
    List<Node> choices = new ArrayList<>();
    for (String value : values) {
      IpBlock block = IpBlock.of(value);
      if (block.first().equals(block.last())) {
        single.add(block.first());
      } else {
        context.countClause();
        choices.add(
            context
                .automata()
                .count(new Node.TermRange(path, block.first(), true, block.last(), true)));
      }
    }
    choices.add(Nodes.termSet(path, single));
    return Nodes.anyOf(choices);
  }

  /** A date without a time stands for its whole day. */
  private Node dates(String path, DateMath dates, List<String> values) {
    List<Node> spans = new ArrayList<>();
    for (String value : values) {
      context.countClause();
      spans.add(new Node.NumberRange(path, dates.parse(value, false), dates.parse(value, true)));
    }
    return Nodes.anyOf(spans);
  }

  /** Matches a value in a field, in any field of an object, or in any that fits a pattern. */
  Node exists(String pattern) {
    Mapped.Leaf exact = context.schema().field(pattern);
    if (exact != null) {
      return showsExistence(context.used(exact)) ? exists(exact) : Node.NONE;
    } else if (MetadataFields.isOnEveryListing(pattern)) {
      return Node.ALL;
    }
    var _ = MetadataFields.searchable(pattern);

    List<Node> fields = new ArrayList<>();
    for (Mapped.Leaf field : context.schema().leaves()) {
      if (showsExistence(field) && new Glob(pattern).covers(field.path())) {
        context.countClause();
        fields.add(exists(context.used(field)));
      }
    }
    return Nodes.anyOf(fields);
  }

  /** A range that is not indexed has doc values in OpenSearch, and is kept here too. */
  private static boolean showsExistence(Mapped.Leaf field) {
    return field.searchable() || field.type() instanceof FieldType.Range;
  }

  private static Node exists(Mapped.Leaf field) {
    return field.type() instanceof FieldType.Completion || field.type() instanceof FieldType.Range
        ? Nodes.nested(List.of(field.path()), Node.ALL, Node.Nested.Mode.NONE)
        : new Node.Exists(field.path());
  }

  Node prefix(String path, Options options) {
    boolean caseless = options.flag("case_insensitive", false);
    String value = options.text("value");
    Mapped.Leaf field = context.searchable(path);
    if (field == null) {
      return Node.NONE;
    }
    return caseless ? caseless(field, value, true, "*") : startingWith(field, value);
  }

  Node startingWith(Mapped.Leaf field, String value) {
    return field.path().equals(MetadataFields.INDEX)
        ? context.inIndex(List.of(value + "*"))
        : context.automata().count(new Node.Prefix(field.path(), pattern(field, value)));
  }

  Node wildcard(String path, Options options) {
    boolean caseless = options.flag("case_insensitive", false);
    String value = options.text(options.has("wildcard") ? "wildcard" : "value");
    Mapped.Leaf field = context.searchable(path);
    if (field == null) {
      return Node.NONE;
    } else if (caseless) {
      return caseless(field, value, false, "");
    } else if (path.equals(MetadataFields.INDEX)) {
      return context.inIndex(List.of(value));
    }
    return fittingAny(
        wildcards(field, value),
        pattern -> context.automata().count(new Node.Wildcard(path, pattern)));
  }

  Node regexp(String path, Options options) {
    boolean caseless = options.flag("case_insensitive", false);
    String value = options.text("value");
    int flags =
        options.has("flags")
            ? regexpFlags(options)
            : options.integer("flags_value", RegExp.ALL, 0, Integer.MAX_VALUE);
    options.get("max_determinized_states"); // The search's own limit on automata holds.
    Mapped.Leaf field = context.searchable(path);
    return field == null
        ? Node.NONE
        : fittingAny(
            Set.of(pattern(field, value)),
            pattern ->
                context
                    .automata()
                    .count(
                        new Node.Regexp(
                            path, pattern, flags & (RegExp.ALL | COMPLEMENT), caseless)));
  }

  private static int regexpFlags(Options options) {
    int flags = 0;
    for (String name : options.text("flags").toUpperCase(Locale.ROOT).split("\\|", -1)) {
      flags |=
          switch (name) {
            case "ALL", "" -> RegExp.ALL;
            case "NONE" -> RegExp.NONE;
            case "ANYSTRING" -> RegExp.ANYSTRING;
            case "COMPLEMENT" -> COMPLEMENT;
            case "EMPTY" -> RegExp.EMPTY;
            case "INTERSECTION" -> RegExp.INTERSECTION;
            case "INTERVAL" -> RegExp.INTERVAL;
            default -> throw options.unsupported("flags", name);
          };
    }
    return flags;
  }

  private Node fittingAny(Set<String> patterns, Function<String, Node> node) {
    patterns.forEach(_ -> context.countAutomaton());
    List<Node> choices = patterns.stream().map(node).toList();
    return choices.size() == 1 ? choices.getFirst() : Nodes.anyOf(choices);
  }

  private static Set<String> wildcards(Mapped.Leaf field, String value) {
    return field.type() instanceof FieldType.Keyword type && type.normalizer() != null
        ? Wildcards.normalized(Surrogates.mended(value), type::term)
        : Set.of(pattern(field, value));
  }

  Node fuzzy(String path, Options options, float outer) {
    String value = options.text("value");
    Fuzziness fuzziness = Fuzziness.parse(options, "auto", "transpositions");
    float boost = ParseContext.boost(options, outer);
    Mapped.Leaf field = context.searchable(path);
    return field == null
        ? Node.NONE
        : context.weights().fuzzy(path, pattern(field, value), fuzziness, boost);
  }

  /** The term from which a prefix, wildcard or fuzzy query on a field starts. */
  static String pattern(Mapped.Leaf field, String value) {
    if (!(field.type() instanceof FieldType.Text || field.type() instanceof FieldType.Keyword)) {
      throw new IllegalArgumentException(
          "can only be used on keyword and text fields, not on [%s] which is of type [%s]"
              .formatted(field.path(), field.type().name()));
    }
    return limitedPattern(termOf(field, value));
  }

  /** Lucene turns a pattern or a bound into an automaton, which must stay small. */
  static String limitedPattern(String term) {
    if (term.getBytes(UTF_8).length > MAX_PATTERN_BYTES) {
      throw new IllegalArgumentException(
          "a pattern or bound is limited to " + MAX_PATTERN_BYTES + " bytes");
    }
    return term;
  }

  static String termOf(Mapped.Leaf field, String value) {
    if (field.path().equals(MetadataFields.INDEX)) {
      throw new IllegalArgumentException("cannot be used on [" + MetadataFields.INDEX + "]");
    } else if (field.path().equals(LuceneLayout.ID) && Surrogates.hasHalf(value)) {
      throw new IllegalArgumentException("an id cannot have half of a surrogate pair");
    } else if (field.type() instanceof FieldType.Bool && value.isEmpty()) {
      // Only in a listing does an empty string stand for false.
      throw new IllegalArgumentException(
          "Can't parse boolean value [], expected [true] or [false]");
    }
    return field.type() instanceof FieldType.Exact type
        ? type.term(value)
        : Surrogates.mended(value);
  }
}
