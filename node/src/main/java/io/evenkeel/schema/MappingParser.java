package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.NumberKind;
import io.evenkeel.schema.value.Precision;
import io.evenkeel.schema.value.VectorSpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** Turns mappings, in the form that {@link MappingMerge} gives them, into fields and objects. */
final class MappingParser {
  static final String ERROR = "mapper_parsing_exception";

  private static final int MAX_NESTED_FIELDS = 50;
  private static final int MOST_EXCLUDES = 256;
  private static final String AS_YOU_TYPE = "search_as_you_type";
  private static final int WIDEST_GAP = 100_000;
  private static final int MOST_DIMENSIONS = 16_000;
  private static final int LONGEST_SUGGESTION = 1000;

  private final Analyzers analyzers;
  private final JsonNode added;
  private final Map<String, Mapped> byPath = new TreeMap<>();
  private final List<ApiException> flaws = new ArrayList<>();
  private int nestedFields;
  private List<Glob> unshown = List.of();
  private DynamicTemplates templates = DynamicTemplates.NONE;
  private boolean omitsNorms;

  /** {@code added} maps a path to the mapping version that added it. */
  MappingParser(Analyzers analyzers, JsonNode added) {
    this.analyzers = analyzers;
    this.added = added;
  }

  /** Every field, sub-field and object. The root's path is empty. */
  Map<String, Mapped> parse(JsonNode mappings) {
    var options = new Options(mappings, "mappings", ERROR);
    options.get("_meta");
    options.flag("date_detection", true);
    options.allowOnly("numeric_detection", "false");
    Options source = options.object("_source");
    source.allowOnly("enabled", "true");
    unshown = source.texts("excludes").stream().map(Glob::new).toList();
    if (unshown.size() > MOST_EXCLUDES) {
      throw source.error("is limited to " + MOST_EXCLUDES + " [excludes]");
    }
    source.finish();
    templates = DynamicTemplates.parse(options.list(DynamicTemplates.KEY), analyzers);
    byPath.put("", branch("", options, Mapped.Dynamic.TRUE, null));
    options.finish();
    byPath.values().forEach(this::checkCopies);
    return byPath;
  }

  Mapped entry(String path, JsonNode json, Mapped.Dynamic inherited) {
    var options = new Options(json, "mapping of " + path, ERROR);
    String type = options.text("type", "object");
    try {
      Mapped entry =
          switch (type) {
            case "object" -> branch(path, options, inherited, null);
            case "nested" -> branch(path, options, inherited, nesting(options));
            default -> leaf(path, type, options);
          };
      options.finish();
      byPath.put(path, entry);
      return entry;
    } catch (IllegalArgumentException e) {
      throw options.error("is invalid: " + e.getMessage());
    }
  }

  private Mapped.Nesting nesting(Options options) {
    if (++nestedFields > MAX_NESTED_FIELDS) {
      throw ApiException.badRequest(
          "Limit of nested fields [" + MAX_NESTED_FIELDS + "] has been exceeded");
    }
    return new Mapped.Nesting(
        options.flag("include_in_parent", false), options.flag("include_in_root", false));
  }

  private Mapped.Branch branch(
      String path, Options options, Mapped.Dynamic inherited, Mapped.@Nullable Nesting nesting) {
    Mapped.Dynamic dynamic = options.choice("dynamic", inherited);
    Map<String, Mapped> children = new HashMap<>();
    Options properties = options.object("properties");
    for (String name : properties.remaining()) {
      children.put(name, entry(Mapped.join(path, name), properties.require(name), dynamic));
    }
    return new Mapped.Branch(
        path, since(path), options.flag("enabled", true), dynamic, nesting, children);
  }

  private Mapped.Leaf leaf(String path, String typeName, Options options) {
    FieldType type = type(typeName, options);
    boolean hasDocValues =
        type instanceof FieldType.Geo || !(type instanceof FieldType.Text || type.isCompound());
    // Without an index, OpenSearch searches doc values.
    boolean sortable = hasDocValues && options.flag("doc_values", true);
    boolean searchable = options.flag("index", true) || sortable;
    boolean canBeMalformed =
        hasDocValues && (type instanceof FieldType.Ip || !(type instanceof FieldType.Exact));
    boolean ignoreMalformed = canBeMalformed && options.flag("ignore_malformed", false);
    JsonNode nullValue = hasDocValues ? options.get("null_value") : null;

    var leaf =
        new Mapped.Leaf(
            path,
            since(path),
            type,
            searchable,
            sortable && !(type instanceof FieldType.Ip), // Its terms are not as users spell it.
            options.flag("store", false),
            ignoreMalformed,
            nullValue,
            Stream.concat(
                    subFields(path, options.object("fields")).stream(),
                    typeName.equals(AS_YOU_TYPE)
                        ? shingles(path, (FieldType.Text) type, searchable, options)
                        : Stream.empty())
                .toList(),
            options.texts("copy_to"));
    // Every node parses the mappings, under no budget, so a normalizer must not run here.
    boolean analysed = type instanceof FieldType.Keyword keyword && keyword.normalizer() != null;
    if (nullValue != null && !(analysed && nullValue.isValueNode())) {
      try {
        ValueSink.DISCARD.read(leaf, nullValue);
        if (type instanceof FieldType.Date date && !date.format().accepts(nullValue.asText())) {
          flaws.add(options.error("is invalid: [null_value] does not follow [format]"));
        }
      } catch (IllegalArgumentException e) {
        flaws.add(options.error("is invalid: " + e.getMessage()));
      }
    }
    return leaf;
  }

  /** The sub-fields {@code _2gram} and so on, of as many words in a row. */
  private Stream<Mapped.Leaf> shingles(
      String path, FieldType.Text words, boolean searchable, Options options) {
    var fields = new ArrayList<Mapped.Leaf>();
    for (int size = 2; size <= options.integer("max_shingle_size", 3, 2, 4); size++) {
      var type =
          new FieldType.Text(
              analyzers.shingled(words.analyzer(), size),
              analyzers.shingled(words.searchAnalyzer(), size),
              words.gap(),
              words.norms());
      var field =
          new Mapped.Leaf(
              path + "._" + size + "gram",
              since(path),
              type,
              searchable,
              false,
              false,
              false,
              null,
              List.of(),
              List.of());
      if (byPath.put(field.path(), field) != null) {
        throw options.error("has a sub-field of its own called [" + field.path() + "]");
      }
      fields.add(field);
    }
    return fields.stream();
  }

  /** The mapping's {@code _source.excludes}. */
  List<Glob> unshown() {
    return unshown;
  }

  DynamicTemplates templates() {
    return templates;
  }

  /** Whether any text that was parsed has no norms. */
  boolean omitsNorms() {
    return omitsNorms;
  }

  /** What was parsed that a new mapping is refused for, though a stored one is not. */
  List<ApiException> flaws() {
    return flaws;
  }

  private List<Mapped.Leaf> subFields(String path, Options fields) {
    List<Mapped.Leaf> subFields = new ArrayList<>();
    for (String name : fields.remaining()) {
      if (!(entry(Mapped.join(path, name), fields.require(name), Mapped.Dynamic.FALSE)
              instanceof Mapped.Leaf leaf)
          || !leaf.copyTo().isEmpty()) {
        throw fields.error("of [" + path + "] may not hold an object or [copy_to]");
      }
      subFields.add(leaf);
    }
    return subFields;
  }

  private FieldType type(String name, Options options) {
    return switch (name) {
      case "text" -> text(options);
      case "keyword" -> {
        options.flag("eager_global_ordinals", false); // Only tunes OpenSearch.
        options.allowOnly("norms", "false");
        String normalizer = options.optionalText("normalizer");
        yield new FieldType.Keyword(
            normalizer == null ? null : analyzers.normalizer(normalizer),
            options.integer("ignore_above", Integer.MAX_VALUE, 0, Integer.MAX_VALUE));
      }
      case AS_YOU_TYPE -> {
        options.allowOnly("doc_values", "false");
        yield text(options);
      }
      case "ip" -> new FieldType.Ip();
      case "integer_range", "long_range", "float_range", "double_range", "date_range" ->
          range(name, options);
      case "boolean" -> new FieldType.Bool(analyzers.version().isAtLeast(AnalysisVersion.SHINGLES));
      case "byte", "short", "integer", "long", "float", "double" ->
          new FieldType.Numeric(
              options.choice("type", NumberKind.LONG), options.flag("coerce", true));
      case "scaled_float" ->
          new FieldType.Numeric(
              NumberKind.DOUBLE,
              options.flag("coerce", true),
              new Precision.Scaled(options.number("scaling_factor", 0)));
      case "half_float" ->
          new FieldType.Numeric(
              NumberKind.FLOAT, options.flag("coerce", true), new Precision.Half());
      case "date" -> {
        String format = options.optionalText("format");
        DateFormat reading = format == null ? DateFormat.DEFAULT : DateFormat.of(format);
        String printing = options.optionalText("print_format");
        yield new FieldType.Date(
            printing == null ? reading : reading.printingAs(DateFormat.of(printing)));
      }
      case "geo_point" -> new FieldType.Geo();
      case "rank_feature" -> new FieldType.Feature(options.flag("positive_score_impact", true));
      case "knn_vector" -> vector(options);
      case "completion" -> completion(options);
      default -> throw options.unsupported("type", name);
    };
  }

  private FieldType range(String name, Options options) {
    String ends = name.substring(0, name.indexOf('_'));
    options.flag("doc_values", true);
    options.allowOnly("coerce", "true");
    return new FieldType.Range(
        ends.equals("date")
            ? type(ends, options)
            : new FieldType.Numeric(NumberKind.valueOf(ends.toUpperCase(Locale.ROOT)), true));
  }

  /** Searches are exact, so the options that tune OpenSearch's approximations change nothing. */
  private static FieldType vector(Options options) {
    options.require("dimension");
    options.allowOnly("data_type", "float");
    options.flag("doc_values", true);
    List.of("mode", "compression_level", "engine").forEach(options::optionalText);
    Options method = options.object("method");
    List.of("name", "engine", "parameters").forEach(method::get);
    VectorSpace space = options.choice("space_type", method.choice("space_type", VectorSpace.L2));
    if (method.choice("space_type", space) != space) {
      throw options.error("has two different values for [space_type]");
    }
    method.finish();
    return new FieldType.Vector(options.integer("dimension", 0, 1, MOST_DIMENSIONS), space);
  }

  private FieldType completion(Options options) {
    Map<String, String> contexts = new TreeMap<>();
    for (JsonNode json : options.list("contexts")) {
      var context = new Options(json, "contexts", ERROR);
      context.allowOnly("type", "category");
      contexts.put(context.text("name"), context.text("path", ""));
      context.finish();
    }
    String analyzer = options.text("analyzer", "simple");
    return new FieldType.Completion(
        analyzers.searchAnalyzer(analyzer),
        analyzers.searchAnalyzer(options.text("search_analyzer", analyzer)),
        options.flag("preserve_separators", true),
        options.flag("preserve_position_increments", true),
        options.integer("max_input_length", 50, 1, LONGEST_SUGGESTION),
        contexts);
  }

  private FieldType text(Options options) {
    boolean norms = options.flag("norms", true);
    omitsNorms |= !norms;
    if (!options.text("index_options", "").equals("offsets")) {
      options.allowOnly("index_options", "positions");
    }
    options.allowOnly("fielddata", "false");
    options.allowOnly("similarity", "BM25");
    // Term vectors, like offsets in the index, only speed up OpenSearch's highlighter.
    String vectors = options.text("term_vector", "no");
    if (!vectors.matches("no|yes|with_offsets|with_positions(_offsets)?(_payloads)?")) {
      throw options.unsupported("term_vector", vectors);
    }
    String named = options.optionalText("analyzer");
    Analyzer index =
        named != null && !named.equals("default")
            ? analyzers.analyzer(named)
            : analyzers.definedOr("default", analyzers.analyzer("standard"));
    String search = options.optionalText("search_analyzer");
    int gap =
        options.integer("position_increment_gap", LuceneLayout.GAP_BETWEEN_VALUES, 0, WIDEST_GAP);
    if (search != null) {
      return new FieldType.Text(index, analyzers.searchAnalyzer(search), gap, norms);
    }
    return new FieldType.Text(
        index,
        Analyzers.forQueries(named != null ? index : analyzers.definedOr("default_search", index)),
        gap,
        norms);
  }

  private void checkCopies(Mapped entry) {
    if (entry instanceof Mapped.Leaf leaf) {
      for (String target : leaf.copyTo()) {
        if (!(byPath.get(target) instanceof Mapped.Leaf)) {
          throw new ApiException(
              400,
              ERROR,
              "[copy_to] of ["
                  + leaf.path()
                  + "] names ["
                  + target
                  + "], which is not a mapped field");
        }
        if (!nestedAbove(leaf.path(), byPath).containsAll(nestedAbove(target, byPath))) {
          throw ApiException.badRequest(
              "[copy_to] of [%s] names [%s], which is in another nested object"
                  .formatted(leaf.path(), target));
        }
      }
    }
  }

  /** The nested objects on the way to a path, outermost first, with itself if it is one. */
  static List<String> nestedAbove(String path, Map<String, Mapped> byPath) {
    List<String> nested = new ArrayList<>();
    for (int end = 1; end <= path.length(); end++) {
      if ((end == path.length() || path.charAt(end) == '.')
          && byPath.get(path.substring(0, end)) instanceof Mapped.Branch object
          && object.nesting() != null) {
        nested.add(object.path());
      }
    }
    return nested;
  }

  private int since(String path) {
    return added.path(path).asInt(0);
  }
}
