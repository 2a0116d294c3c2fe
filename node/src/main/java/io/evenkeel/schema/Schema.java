package io.evenkeel.schema;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index's parsed definition. One that cannot be read has a {@link #problem} and no fields, so
 * that servers go on storing, copying and moving its listings, and index nothing of them.
 */
public final class Schema {
  /** The version of the definition's layout. */
  static final int FORMAT = 1;

  /** The key of an edition's {@link AnalysisVersion}. */
  static final String ANALYSIS_VERSION = "analysis_version";

  /**
   * The edition of an unreadable definition. No readable one has it, so a release that can read the
   * definition builds its search index afresh.
   */
  public static final int UNREADABLE_EDITION = -1;

  /**
   * Keeps a schema for as long as something else, such as a recent map, holds the very string that
   * it was asked for by. No schema may hold such a string itself.
   */
  private static final Cache<String, Schema> HELD =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Finds one of those by an equal string. */
  private static final LoadingCache<String, Schema> BY_TEXT =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build(Schema::readOrStandIn);

  /**
   * A listing that passed its check.
   *
   * @param words the hashes of its placement words
   * @param analysis its {@link AnalysedListing}, packed
   * @param newFields mappings that the index must gain before the listing is written
   */
  public record Checked(long[] words, byte[] analysis, @Nullable JsonNode newFields) {}

  /** A definition that this release cannot read. */
  record Unreadable(String text, ApiException cause) {}

  private final ObjectNode definition;
  private final Analyzers analyzers;
  private final Map<String, Mapped> byPath;
  private final Mapped.Branch root;
  private final List<Mapped.Leaf> leaves;
  private final List<Glob> unshown;
  private final DynamicTemplates templates;
  private final boolean omitsNorms;
  private final int mostNestedObjects;
  private final int resultWindow;
  private final int edition;
  private final int searchedSince;
  private final @Nullable Schema next;
  private final @Nullable Redefinition redefinition;

  private final @Nullable Unreadable unreadable;

  /** What a new definition is refused for, though an earlier release may have stored it. */
  private final List<ApiException> flaws;

  /**
   * The aliases stay text until they are asked for. Their tree is large, and no server needs it.
   */
  private final String aliasesText;

  private volatile @Nullable ObjectNode aliasesTree;

  /** This one, unless it was made by {@link #without}. */
  private final Schema whole;

  /** See {@link #watched}. */
  private Runnable onOpenQuestion = () -> {};

  private Schema(Schema whole, Predicate<String> hidden, Predicate<String> aliases) {
    this.whole = whole;
    definition = whole.definition;
    analyzers = whole.analyzers;
    root = whole.root;
    unshown = whole.unshown;
    templates = whole.templates;
    omitsNorms = whole.omitsNorms;
    mostNestedObjects = whole.mostNestedObjects;
    resultWindow = whole.resultWindow;
    edition = whole.edition;
    searchedSince = whole.searchedSince;
    next = whole.next;
    redefinition = whole.redefinition;
    unreadable = whole.unreadable;
    flaws = whole.flaws;
    byPath = new HashMap<>(whole.byPath);
    byPath.keySet().removeIf(path -> !path.isEmpty() && hidden.test(path));
    leaves = whole.leaves.stream().filter(leaf -> byPath.containsKey(leaf.path())).toList();
    ObjectNode kept = StrictJson.newObject();
    whole
        .aliasesTree()
        .propertyStream()
        .filter(alias -> aliases.test(alias.getKey()))
        .forEach(alias -> kept.set(alias.getKey(), alias.getValue()));
    aliasesText = kept.toString();
  }

  /**
   * This schema as one who may not know of some fields and aliases sees it. Whatever looks a field
   * up takes it for unmapped, as it does every field that holds its values. Listings are still
   * checked and analysed whole.
   */
  public Schema without(List<Glob> fields, Predicate<String> keptAliases) {
    List<Glob> hidden = hiddenBy(fields);
    return new Schema(
        whole, path -> hidden.stream().anyMatch(glob -> glob.covers(path)), keptAliases);
  }

  /**
   * This schema, for reading one search. It runs the task whenever a new field could change one of
   * its answers: when it is asked for a field that it lacks, or for all its fields.
   */
  public Schema watched(Runnable onOpenQuestion) {
    var watched = new Schema(this, _ -> false, _ -> true);
    watched.onOpenQuestion = onOpenQuestion;
    return watched;
  }

  /** This schema without the fields that were added after that version, for reading searches. */
  public Schema asOf(int mappingVersion) {
    return new Schema(
        this,
        path -> byPath.get(path) instanceof Mapped.Leaf leaf && leaf.since() > mappingVersion,
        _ -> true);
  }

  /** This schema without the fields whose words an analyzer finds, for reading searches. */
  public Schema withoutText() {
    return new Schema(
        this,
        path ->
            byPath.get(path) instanceof Mapped.Leaf leaf && leaf.type() instanceof FieldType.Text,
        _ -> true);
  }

  /** The mapping version that added its newest field. */
  public int newestField() {
    return byPath.values().stream().mapToInt(Mapped::since).max().orElse(0);
  }

  /** The fields that those patterns name, and every field that holds their values. */
  public List<Glob> hiddenBy(List<Glob> patterns) {
    return HiddenFields.of(whole, patterns);
  }

  Schema(ObjectNode tree) {
    this(tree, null);
  }

  private Schema(ObjectNode tree, @Nullable Unreadable unreadable) {
    this.unreadable = unreadable;
    whole = this;
    definition = tree;
    aliasesText = tree.get("aliases") instanceof ObjectNode all ? all.toString() : "{}";
    if (tree.has("aliases")) {
      tree.putRawValue("aliases", new RawValue(aliasesText));
    }
    // No node reads it, and its tree would be copied several times for each change.
    if (tree.get("mappings") instanceof ObjectNode mappings && mappings.has("_meta")) {
      mappings.putRawValue("_meta", new RawValue(mappings.get("_meta").toString()));
    }
    IndexSettings.respell(tree.path("settings"));
    if (definition.path("format").asInt() != FORMAT) {
      throw new IllegalStateException(
          "the index definition has format ["
              + definition.get("format")
              + "], but this release reads "
              + FORMAT);
    }
    analyzers =
        Analyzers.of(
            analysisOf(definition),
            AnalysisVersion.numbered(definition.path(ANALYSIS_VERSION).asInt(1)));
    if (definition.path("settings").has("analysis")) {
      definition.withObjectProperty("settings").set("analysis", analyzers.settings());
    }
    var parser = new MappingParser(analyzers, definition.path("added"));
    var sorted = parser.parse(definition.path("mappings"));
    MappingMerge.checkCount(sorted.size() - 1);
    unshown = parser.unshown();
    templates = parser.templates();
    omitsNorms = parser.omitsNorms();
    byPath = new HashMap<>(sorted);
    root = (Mapped.Branch) requireNonNull(byPath.get(""));
    leaves =
        sorted.values().stream()
            .filter(Mapped.Leaf.class::isInstance)
            .map(Mapped.Leaf.class::cast)
            .toList();
    mostNestedObjects = IndexSettings.mostNestedObjects(definition.path("settings"));
    resultWindow = IndexSettings.resultWindow(definition.path("settings"));
    edition = definition.path("edition").asInt();
    searchedSince = definition.path("since").asInt();
    next = definition.has("next") ? new Schema(definition.get("next").deepCopy()) : null;
    flaws =
        next == null
            ? parser.flaws()
            : Stream.concat(parser.flaws().stream(), next.flaws.stream()).toList();
    redefinition =
        definition.has("redefinition")
            ? StrictJson.MAPPER.convertValue(definition.get("redefinition"), Redefinition.class)
            : null;
  }

  private static Schema readOrStandIn(String text) {
    ObjectNode standIn = StrictJson.newObject();
    try {
      ObjectNode tree = StrictJson.stored(text);
      // No other index may take its aliases' names or its word space.
      standIn.<ObjectNode>setAll(tree).retain("aliases", "word_space");
      return new Schema(tree);
    } catch (RuntimeException e) {
      standIn.put("format", FORMAT).put("edition", UNREADABLE_EDITION);
      standIn.put("since", Integer.MAX_VALUE); // So that no analysis is taken or passed on.
      standIn.putObject("settings");
      standIn.putObject("mappings");
      ApiException cause =
          e instanceof ApiException refusal
              ? refusal
              : new ApiException(
                  400, MappingParser.ERROR, Objects.toString(e.getMessage(), e.toString()));
      return new Schema(standIn, new Unreadable(text, cause));
    }
  }

  static JsonNode analysisOf(JsonNode definition) {
    return Objects.requireNonNullElse(
        definition.path("settings").get("analysis"), StrictJson.newObject());
  }

  /** The first is left unnamed, as in the definitions of the releases that have no other. */
  static ObjectNode setAnalysisVersion(ObjectNode definition, AnalysisVersion version) {
    return version == AnalysisVersion.FIRST
        ? definition.without(ANALYSIS_VERSION)
        : definition.put(ANALYSIS_VERSION, version.number());
  }

  /** Checks the body of a request to create an index, which may be empty, and defines it. */
  public static String define(byte[] body) {
    return Definitions.define(body);
  }

  /** Makes the definitions that may follow this one. */
  public Definitions changed() {
    return new Definitions(this);
  }

  public Sources sources() {
    return new Sources(whole);
  }

  /** The schema of any text, which may have a {@link #problem}. Those in use are cached. */
  @SuppressWarnings("StringOperationCanBeSimplified") // The copy is a key that HELD does not have.
  public static Schema parse(String definition) {
    return HELD.get(definition, text -> BY_TEXT.get(new String(text)));
  }

  /** Why this release cannot read the definition, or null if it can. */
  public @Nullable String problem() {
    return unreadable == null ? null : unreadable.cause().reason();
  }

  @Nullable Unreadable unreadable() {
    return unreadable;
  }

  List<ApiException> flaws() {
    return flaws;
  }

  /**
   * The oldest of the {@link WritableVersions}.
   *
   * @param mappingVersion this definition's
   */
  public int oldestWritable(int mappingVersion) {
    return WritableVersions.oldest(definition, mappingVersion);
  }

  /** The note that it is still being restored, which this package does not read, or null. */
  public @Nullable JsonNode restore() {
    return definition.get("restore");
  }

  /** The editions whose words are counted: this one, and the next once it has its own space. */
  public List<Schema> counted() {
    return next != null && next.wordSpace() != wordSpace() ? List.of(this, next) : List.of(this);
  }

  public int wordSpace() {
    return definition.path("word_space").asInt();
  }

  /** The key of an analysed term such as {@code nurse}, or of a keyword as {@code city=Austin}. */
  public long keyOf(String word) {
    return WordKeys.of(wordSpace(), Hashes.of(word));
  }

  /** A copy of the aliases, as {@code GET _alias} shows them. */
  public ObjectNode aliases() {
    return aliasesTree().deepCopy();
  }

  private ObjectNode aliasesTree() {
    ObjectNode tree = aliasesTree;
    if (tree == null) {
      tree = StrictJson.stored(aliasesText);
      aliasesTree = tree;
    }
    return tree;
  }

  public Iterable<String> aliasNames() {
    return aliasesTree()::fieldNames;
  }

  /** What an alias is shown with, or a missing node. It must not be changed. */
  public JsonNode aliasOptions(String name) {
    return aliasesTree().path(name);
  }

  DynamicTemplates templates() {
    return templates;
  }

  /** The fields that are stored, and left out wherever a source is shown. */
  public List<Glob> unshown() {
    return unshown;
  }

  /** Whether it is a text whose length has no say in its score. */
  public boolean lacksNorms(String path) {
    return omitsNorms // Which spares most searches the look-up.
        && byPath.get(path) instanceof Mapped.Leaf leaf
        && leaf.type() instanceof FieldType.Text text
        && !text.norms();
  }

  boolean detectsDates() {
    return definition.path("mappings").path("date_detection").asBoolean(true);
  }

  /** How often the analysis settings, or an existing field's {@code search_analyzer}, changed. */
  public int searchAnalyzerChanges() {
    return definition.path("search_analyzer_changes").asInt();
  }

  /** A copy of the mappings, as {@code GET _mapping} shows them. */
  public JsonNode mappings() {
    ObjectNode mappings = StrictJson.stored(definition.get("mappings").toString());
    if (byPath.size() < whole.byPath.size()) {
      HiddenFields.removeFrom(mappings, "", this::has);
    }
    return mappings;
  }

  /** A copy of the settings, as {@code GET _settings} shows them under {@code index}. */
  public JsonNode settings() {
    return definition.get("settings").deepCopy();
  }

  /** The definition itself, which must not be changed. */
  JsonNode tree() {
    return definition;
  }

  ObjectNode definition() {
    return definition.deepCopy();
  }

  /** The number of the edition that this reads listings for: 0 until the index is redefined. */
  public int edition() {
    return edition;
  }

  /** Whether this edition was already the searched one at that version of the mapping. */
  public boolean wasSearchedAt(int mappingVersion) {
    return mappingVersion >= searchedSince;
  }

  /** The schema of the edition that is being built, if one is. */
  public @Nullable Schema next() {
    return next;
  }

  /** The latest, if there has been one. */
  public @Nullable Redefinition redefinition() {
    return redefinition;
  }

  Stream<Redefinition> earlierRedefinitions() {
    return definition
        .path("earlier")
        .valueStream()
        .map(each -> StrictJson.MAPPER.convertValue(each, Redefinition.class));
  }

  Mapped.Branch root() {
    return root;
  }

  int mostNestedObjects() {
    return mostNestedObjects;
  }

  /** The setting {@code max_result_window}. */
  public int resultWindow() {
    return resultWindow;
  }

  /** The setting {@code search.default_pipeline}. */
  public String defaultPipeline() {
    return definition.at("/settings/search/default_pipeline").asText("_none");
  }

  public Analyzers analyzers() {
    return analyzers;
  }

  /** The field or sub-field with this full name. */
  public Mapped.@Nullable Leaf field(String path) {
    if (byPath.get(path) instanceof Mapped.Leaf leaf) {
      return leaf;
    }
    if (!path.equals(LuceneLayout.ID)) {
      onOpenQuestion.run();
    }
    return null;
  }

  /** Whether a value at that path is kept in the source alone, and maps no field. */
  public boolean skips(String path) {
    String above = path;
    while (!whole.byPath.containsKey(above)) {
      above = above.substring(0, Math.max(0, above.lastIndexOf('.')));
    }
    return !above.equals(path)
        && whole.byPath.get(above) instanceof Mapped.Branch object
        && (!object.enabled() || object.dynamic() == Mapped.Dynamic.FALSE);
  }

  /** The nested objects on the way to a path, outermost first, with itself if it is one. */
  public List<String> nestedAbove(String path) {
    return MappingParser.nestedAbove(path, byPath);
  }

  /** Whether a field or an object has this full name. */
  public boolean has(String path) {
    boolean has = byPath.containsKey(path);
    if (!has) {
      onOpenQuestion.run();
    }
    return has;
  }

  /** Every field and sub-field, by name. */
  public List<Mapped.Leaf> leaves() {
    onOpenQuestion.run();
    return leaves;
  }

  /** Checks a listing, and throws a 400 that names the cause if it cannot be indexed. */
  public Checked check(byte[] source) {
    return new ListingCheck(whole, source).run();
  }

  /**
   * What the search index holds of a listing that was checked at {@code mappingVersion}. It leaves
   * out a value that only an earlier release took, or what of it is past the {@link Budget}.
   */
  public AnalysedListing analyse(byte[] source, int mappingVersion) {
    return sources().read(source, mappingVersion, false, ValueCollector::new).finish();
  }

  /**
   * As {@link #analyse}, from the {@linkplain Checked#analysis check's analysis} unless that is
   * empty, an earlier edition's, or of another Java or Lucene.
   */
  public AnalysedListing analyse(byte[] source, int mappingVersion, byte[] analysis) {
    AnalysedListing shipped =
        analysis.length > 0 && wasSearchedAt(mappingVersion)
            ? AnalysisPacker.OF_PROCESS.unpack(analysis)
            : null;
    return shipped != null ? shipped : analyse(source, mappingVersion);
  }

  /** An analysis as it travels to other nodes. It is empty if they should make their own. */
  public byte[] pack(AnalysedListing analysed, int sourceBytes) {
    return AnalysisPacker.OF_PROCESS.pack(analysed, sourceBytes);
  }

  /** What comes before a field's terms in placement words, or null if they are no such words. */
  public @Nullable String wordPrefix(String path) {
    Mapped.Leaf field = field(path);
    return switch (field == null ? null : field.type()) {
      case FieldType.Text _ -> "";
      case FieldType.Keyword _ -> path + "=";
      case null, default -> null;
    };
  }
}
