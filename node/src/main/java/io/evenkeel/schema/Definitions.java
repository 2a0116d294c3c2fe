package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes the text of a new definition, or of one that follows a schema's in the same edition. */
public final class Definitions {
  /** Among a listing's new fields, the key of those for the edition that is being built. */
  static final String FOR_NEXT = "next";

  private final Schema schema;

  Definitions(Schema schema) {
    this.schema = schema;
  }

  static String define(byte[] body) {
    ObjectNode definition = define(body, new MappingMerge());
    Analyzers.check(Schema.analysisOf(definition));
    return checked(definition.toString(), _ -> false);
  }

  /** As {@link Schema#define}, for one in an export, which an earlier release may have stored. */
  public static String defineRestored(byte[] body) {
    ObjectNode definition = define(body, MappingMerge.ofRestored());
    IndexSettings.respell(definition.get("settings"));
    Analyzers.checkRestored(Schema.analysisOf(definition));
    return checked(definition.toString(), _ -> true);
  }

  private static ObjectNode define(byte[] body, MappingMerge merge) {
    var request =
        new Options(StrictJson.body(body, "parse_exception"), "create index", "parse_exception");
    ObjectNode definition = StrictJson.newObject().put("format", Schema.FORMAT);
    Schema.setAnalysisVersion(definition, AnalysisVersion.NEWEST);
    JsonNode settings = request.get("settings");
    definition.set(
        "settings", settings == null ? StrictJson.newObject() : IndexSettings.normalize(settings));
    ObjectNode mappings = definition.putObject("mappings");
    merge.merge(
        mappings, Objects.requireNonNullElse(request.get("mappings"), StrictJson.newObject()));
    request.object("aliases").finish();
    request.finish();
    return definition;
  }

  /**
   * The definition with more mappings. It equals this one's if they add nothing.
   *
   * @param mappingVersion the version that the new definition will have
   */
  public String withMappings(JsonNode mappings, int mappingVersion) {
    ObjectNode grown = merged(mappings, mappingVersion);
    if (schema.next() != null) {
      MappingOverlay.follow(
          grown.withObject("/next/mappings"),
          schema.tree().get("mappings"),
          grown.get("mappings"),
          "",
          path -> grown.withObject("/next/added").put(path, mappingVersion));
    }
    return checked(grown.toString());
  }

  /** As {@link #withMappings}, for fields that a listing brought. */
  public String withDynamicFields(JsonNode mappings, int mappingVersion) {
    return checked(
        WritableVersions.withDynamicFields(
            schema, mergedDynamic(mappings, mappingVersion), mappingVersion));
  }

  /** The definition with other values for settings that change no listing. A null removes one. */
  public String withSettings(JsonNode settings) {
    ObjectNode changed = schema.definition();
    IndexSettings.update(changed.withObjectProperty("settings"), settings);
    if (schema.next() != null) {
      IndexSettings.update(changed.withObject("/next/settings"), settings);
    }
    return checked(changed.toString());
  }

  /**
   * The definition with these aliases, which this package does not read, in place of its own. One
   * that cannot be read stays as it is.
   */
  public String withAliases(ObjectNode aliases) {
    Schema.Unreadable unreadable = schema.unreadable();
    if (unreadable != null) {
      return unreadable.text();
    }
    ObjectNode copy = schema.definition();
    return (aliases.isEmpty() ? copy.without("aliases") : copy.set("aliases", aliases)).toString();
  }

  public String withRestore(@Nullable JsonNode note) {
    ObjectNode copy = schema.definition();
    return (note == null ? copy.without("restore") : copy.set("restore", note)).toString();
  }

  /** The definition with that {@linkplain WordKeys word space}, which no other index may have. */
  public String inWordSpace(int space) {
    return schema.definition().put("word_space", space).toString();
  }

  /** The definition of a new index, with the newest analysis that all its cluster's nodes have. */
  public String atFeatureLevel(int level) {
    return Schema.setAnalysisVersion(schema.definition(), AnalysisVersion.at(level)).toString();
  }

  private ObjectNode merged(JsonNode mappings, int mappingVersion) {
    ObjectNode grown = schema.definition();
    var merge = MappingMerge.within(schema.analyzers());
    merge.merge(grown.withObjectProperty("mappings"), mappings);
    merge.addedPaths().forEach(path -> grown.withObjectProperty("added").put(path, mappingVersion));
    countSearchAnalyzerChange(grown);
    return grown;
  }

  ObjectNode mergedDynamic(JsonNode found, int mappingVersion) {
    ObjectNode own = StrictJson.newObject();
    found.forEachEntry(own::set);
    own.remove(FOR_NEXT);
    ObjectNode grown = own.isEmpty() ? schema.definition() : merged(own, mappingVersion);
    addToNext(
        grown,
        found.path(FOR_NEXT),
        path -> grown.withObject("/next/added").put(path, mappingVersion));
    return grown;
  }

  /** Gives dynamic fields to the edition that is being built, in a copy of this definition. */
  void addToNext(ObjectNode grown, JsonNode found, Consumer<String> added) {
    Schema next = schema.next();
    if (next != null) {
      MappingOverlay.followDynamic(grown.withObject("/next/mappings"), next.root(), found, added);
    }
  }

  /** Notes in a definition that follows this one whether it makes such a change. */
  void countSearchAnalyzerChange(ObjectNode changed) {
    if (MappingMerge.changesASearchAnalyzer(schema.tree().get("mappings"), changed.get("mappings"))
        || !Schema.analysisOf(schema.tree()).equals(Schema.analysisOf(changed))) {
      changed.put("search_analyzer_changes", schema.searchAnalyzerChanges() + 1);
    }
  }

  /** Throws a 400 unless a definition to follow this one can be read, and has no new flaw. */
  String checked(String given) {
    return checked(
        given, flaw -> schema.flaws().stream().anyMatch(old -> old.reason().equals(flaw.reason())));
  }

  private static String checked(String given, Predicate<ApiException> tolerated) {
    String definition = Surrogates.mended(given);
    Schema parsed = Schema.parse(definition);
    Schema.Unreadable unreadable = parsed.unreadable();
    if (unreadable != null) {
      throw unreadable.cause();
    }
    for (ApiException flaw : parsed.flaws()) {
      if (!tolerated.test(flaw)) {
        throw flaw;
      }
    }
    return definition;
  }
}
