package io.evenkeel.schema;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a definition from one edition to the next. While that is being built, the definition holds
 * it whole under {@code next}. Each method is given the mapping version that its result will have.
 */
public final class Editions {
  /** Marks an edition whose mappings a user has added to, so that listings may lack fields. */
  private static final String AMENDED = "amended";

  /** What an edition has to itself. The rest of a definition, such as its aliases, goes on. */
  private static final List<String> OWN =
      List.of(
          "settings",
          "mappings",
          "added",
          AMENDED,
          "edition",
          "word_space",
          Schema.ANALYSIS_VERSION);

  /** So many may follow a redefinition before whoever waits for it has looked. */
  private static final int MOST_EARLIER = 8;

  private Editions() {}

  /**
   * Starts to build an edition with the request's settings and mappings, unless only the reading of
   * queries changes and every field already applies to every listing. An edition that is built has
   * the newest analysis that a cluster at that feature level can use.
   */
  public static String begin(
      Schema schema, JsonNode request, int mappingVersion, long nowMillis, int featureLevel) {
    ObjectNode definition = schema.definition();
    ObjectNode next = definition.deepCopy().retain("format", "settings", "mappings", "word_space");
    var options = new Options(request, "_redefine", "parse_exception");
    IndexSettings.replace(
        next.withObjectProperty("settings"),
        Objects.requireNonNullElse(options.get("settings"), StrictJson.newObject()));
    MappingOverlay.replace(
        next.withObjectProperty("mappings"),
        Objects.requireNonNullElse(options.get("mappings"), StrictJson.newObject()));
    options.finish();
    remember(definition);
    if (!Schema.analysisOf(next).equals(Schema.analysisOf(definition))) {
      Analyzers.check(Schema.analysisOf(next));
    }
    // An earlier release marked nothing as amended, so there this is the only sign of it.
    boolean restatesAdded =
        definition.has("added")
            && request.has("mappings")
            && next.get("mappings").equals(definition.get("mappings"))
            && next.get("settings").equals(definition.get("settings"));
    if (!request.isEmpty()
        && !restatesAdded
        && !(definition.has(AMENDED) && request.has("mappings"))
        && indexing(next).equals(indexing(definition))) {
      definition.setAll(next);
      schema.changed().countSearchAnalyzerChange(definition);
      var end = new Redefinition.End(Redefinition.Outcome.APPLIED, nowMillis, 0, "");
      return with(schema, definition, new Redefinition(mappingVersion, nowMillis, end));
    }
    Schema.setAnalysisVersion(next, AnalysisVersion.at(featureLevel));
    definition.set("next", next.put("edition", mappingVersion));
    return with(schema, definition, new Redefinition(mappingVersion, nowMillis, null));
  }

  /** For each edition, the settings, mappings and aliases as the body of one request. */
  public static List<String> stated(Schema schema) {
    return Stream.concat(Stream.of(schema), Stream.ofNullable(schema.next()))
        .map(
            edition -> {
              ObjectNode body = StrictJson.newObject();
              body.setAll((ObjectNode) schema.tree());
              body.setAll((ObjectNode) edition.tree());
              return body.retain("settings", "mappings", "aliases").toString();
            })
        .toList();
  }

  private static void remember(ObjectNode definition) {
    if (definition.has("redefinition")) {
      ArrayNode earlier = definition.withArrayProperty("earlier");
      if (earlier.add(definition.get("redefinition")).size() > MOST_EARLIER) {
        earlier.remove(0);
      }
    }
  }

  /** The redefinition of that number, if it is the latest or one of the few before it. */
  public static @Nullable Redefinition find(Schema schema, int number) {
    return Stream.concat(Stream.ofNullable(schema.redefinition()), schema.earlierRedefinitions())
        .filter(each -> each.number() == number)
        .findAny()
        .orElse(null);
  }

  /**
   * Adds mappings that a user has stated. Stored listings may have values for a new field, so an
   * edition that gains one, or a dynamic object, while it is being built is begun again.
   */
  public static String withMappings(Schema schema, JsonNode mappings, int mappingVersion) {
    String grown = schema.changed().withMappings(mappings, mappingVersion);
    ObjectNode definition = Schema.parse(grown).definition();
    ObjectNode before = schema.definition();
    if (definition.get("mappings").equals(before.get("mappings"))) {
      return grown;
    }
    if (!indexing(definition).equals(indexing(before))) {
      definition.put(AMENDED, true);
    }
    if (definition.get("next") instanceof ObjectNode next
        && !indexing(next).equals(indexing(before.get("next")))) {
      next.put("edition", mappingVersion).put("word_space", schema.wordSpace()).remove("added");
    }
    return schema.changed().checked(definition.toString());
  }

  /**
   * Gives the edition that is being built the dynamic fields of a stored listing. No build gets
   * past a listing with a field that is yet to apply to it, so all of them can apply to every
   * listing.
   */
  public static String withStoredFields(Schema schema, String mappings, int mappingVersion) {
    ObjectNode definition = schema.definition();
    schema.changed().addToNext(definition, StrictJson.stored(mappings), _ -> {});
    definition.withObjectProperty("next").remove("added");
    return schema.changed().checked(WritableVersions.extended(schema, definition, mappingVersion));
  }

  /** Has placement count and level the next edition's words, in a word space that is not in use. */
  public static String countNext(Schema schema, int wordSpace) {
    ObjectNode definition = schema.definition();
    definition.withObjectProperty("next").put("word_space", wordSpace);
    return schema.changed().checked(definition.toString());
  }

  /** Switches to the edition that is being built, or drops it. */
  public static String end(Schema schema, Redefinition.End end, int mappingVersion) {
    Redefinition begun = requireNonNull(schema.redefinition());
    ObjectNode definition = schema.definition();
    var next = (ObjectNode) definition.remove("next");
    if (end.outcome() == Redefinition.Outcome.SWITCHED) {
      definition.remove(OWN).setAll(next.retain(OWN));
      definition.put("since", mappingVersion);
    }
    return with(schema, definition, new Redefinition(begun.number(), begun.startedMillis(), end));
  }

  private static String with(Schema schema, ObjectNode definition, Redefinition redefinition) {
    return schema
        .changed()
        .checked(
            definition.set("redefinition", StrictJson.MAPPER.valueToTree(redefinition)).toString());
  }

  /**
   * All that decides what the search index holds: the mappings, and the parts of analysis that they
   * use on listings.
   */
  private static List<JsonNode> indexing(JsonNode definition) {
    ObjectNode mappings = definition.get("mappings").deepCopy();
    mappings.remove("_meta");
    dropSearchAnalyzers(mappings);
    List<String> names = new ArrayList<>(List.of("default", "standard", "simple"));
    addChainNames(mappings, names);
    JsonNode analysis = definition.path("settings").path("analysis");
    List<JsonNode> parts = new ArrayList<>(List.of(mappings));
    for (String name : new TreeSet<>(names)) {
      for (JsonNode chain :
          List.of(analysis.path("analyzer").path(name), analysis.path("normalizer").path(name))) {
        parts.add(chain);
        for (String kind : List.of("char_filter", "tokenizer", "filter")) {
          Analyzers.namesOfParts(chain, kind)
              .forEach(step -> parts.add(analysis.path(kind).path(step)));
        }
      }
    }
    return parts;
  }

  /** A field may itself be called {@code analyzer}. */
  private static void addChainNames(JsonNode mapping, List<String> names) {
    Stream.of(mapping.path("analyzer"), mapping.path("normalizer"))
        .filter(JsonNode::isValueNode)
        .forEach(name -> names.add(name.asText()));
    mapping.forEach(child -> addChainNames(child, names));
  }

  private static void dropSearchAnalyzers(JsonNode mapping) {
    if (mapping.path("search_analyzer").isTextual()) {
      ((ObjectNode) mapping).remove("search_analyzer");
    }
    mapping.forEach(Editions::dropSearchAnalyzers);
  }
}
