package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Adds mappings to mappings, in place, with dotted names spread into objects. */
final class MappingMerge {
  static final int MAX_FIELDS = 1000;
  static final int MAX_DEPTH = 20;

  /** Each field has a copy of its whole path, and so has each nested object that it is in. */
  private static final int MAX_PATH_CHARS = 1000;

  /** An earlier release may have stored longer paths, so only their sum is bounded. */
  private static final int MAX_RESTORED_CHARS = 16 << 20;

  static final Set<String> CHANGEABLE =
      Set.of(
          "dynamic", "_meta", "date_detection", "search_analyzer", "_source", DynamicTemplates.KEY);

  private static final Set<String> RESERVED =
      Set.of(
          "_id",
          "_index",
          "_source",
          "_routing",
          "_version",
          "_seq_no",
          "_field_names",
          "_ignored");

  private static final Analyzers BUILT_IN =
      Analyzers.of(StrictJson.newObject(), AnalysisVersion.NEWEST);

  private final List<String> addedPaths = new ArrayList<>();
  private Analyzers analyzers = BUILT_IN;
  private boolean namesTypes = true;
  private boolean restored;
  private long addedChars;

  /** One for the mappings in an export. */
  static MappingMerge ofRestored() {
    var merge = new MappingMerge();
    merge.restored = true;
    return merge;
  }

  /** One for the mappings of an index with these analyzers. */
  static MappingMerge within(Analyzers analyzers) {
    var merge = new MappingMerge();
    merge.analyzers = analyzers;
    return merge;
  }

  /** The mappings with dotted names spread. An object has a type only where one was stated. */
  static ObjectNode spread(JsonNode mappings) {
    var merge = new MappingMerge();
    merge.namesTypes = false;
    ObjectNode spread = StrictJson.newObject();
    merge.merge(spread, mappings);
    return spread;
  }

  /** The fields and objects that were new. */
  List<String> addedPaths() {
    return addedPaths;
  }

  void merge(ObjectNode mappings, JsonNode update) {
    merge(mappings, update, "", false);
  }

  private void merge(ObjectNode target, JsonNode update, String path, boolean existed) {
    var options =
        new Options(
            update, path.isEmpty() ? "mappings" : "mapping of " + path, MappingParser.ERROR);
    if (existed) {
      new RestatedField(path, analyzers).check(target, update);
      if (!update.has("search_analyzer")) {
        target.remove("search_analyzer");
      }
    }
    for (String key : options.remaining()) {
      if (key.equals("properties") || key.equals("fields")) {
        Options children = options.object(key);
        for (String name : children.remaining()) {
          mergeChild(target, key, FieldNames.of(name), children.require(name), path);
        }
      } else if (!existed || CHANGEABLE.contains(key) || key.equals("type")) {
        target.set(
            key, key.equals("dynamic") ? TextNode.valueOf(options.text(key)) : update.get(key));
      }
    }
    if (namesTypes) {
      nameType(target, !path.isEmpty());
    }
  }

  /** As in OpenSearch, a plain object shows its type only while it has no fields. */
  static void nameType(ObjectNode mapping, boolean ifEmpty) {
    if (mapping.has("properties") && typeOf(mapping).equals("object")) {
      mapping.remove("type");
    } else if (ifEmpty && !mapping.has("type")) {
      mapping.put("type", "object");
    }
  }

  private void mergeChild(
      ObjectNode parent, String key, String name, JsonNode update, String parentPath) {
    int dot = name.indexOf('.');
    String first = dot < 0 ? name : name.substring(0, dot);
    String path = Mapped.join(parentPath, first);
    checkName(first, path);
    JsonNode own = update;
    if (dot >= 0) {
      ObjectNode wrapper = StrictJson.newObject();
      wrapper.putObject("properties").set(name.substring(dot + 1), update);
      own = wrapper;
    }
    ObjectNode children = parent.withObjectProperty(key);
    boolean existed = children.has(first);
    if (!existed) {
      checkLength(path);
      addedPaths.add(path);
      checkCount(addedPaths.size());
    }
    merge(children.withObjectProperty(first), own, path, existed);
  }

  private void checkLength(String path) {
    addedChars += path.length();
    if (!restored && path.length() > MAX_PATH_CHARS) {
      throw ApiException.badRequest(
          "a field's full name is limited to %d characters, but [%s...] has %d"
              .formatted(MAX_PATH_CHARS, Surrogates.mended(path.substring(0, 100)), path.length()));
    } else if (addedChars > MAX_RESTORED_CHARS) {
      throw ApiException.badRequest(
          "the full names of restored fields are limited to "
              + MAX_RESTORED_CHARS
              + " characters in all");
    }
  }

  static void checkCount(int fields) {
    if (fields > MAX_FIELDS) {
      throw ApiException.badRequest("Limit of total fields [" + MAX_FIELDS + "] has been exceeded");
    }
  }

  static void checkNotEmpty(String name, String path) {
    if (name.isBlank()) {
      throw new ApiException(
          400, MappingParser.ERROR, "a field name cannot be empty, in [" + path + "]");
    }
  }

  private static void checkName(String name, String path) {
    checkNotEmpty(name, path);
    if (Surrogates.hasHalf(name)) {
      throw new ApiException(
          400, MappingParser.ERROR, "the field name [" + path + "] has half of a surrogate pair");
    }
    if (RESERVED.contains(path) || path.startsWith("_ek")) {
      throw new ApiException(
          400,
          MappingParser.ERROR,
          "Field [" + path + "] is a metadata field and cannot be added inside a document");
    }
    if (path.chars().filter(c -> c == '.').count() >= MAX_DEPTH) {
      throw ApiException.badRequest(
          "Limit of mapping depth [" + MAX_DEPTH + "] has been exceeded at [" + path + "]");
    }
  }

  static boolean isObject(JsonNode mapping) {
    return Set.of("object", "nested").contains(typeOf(mapping));
  }

  static String typeOf(JsonNode mapping) {
    return mapping.path("type").asText("object");
  }

  static boolean changesASearchAnalyzer(JsonNode before, JsonNode after) {
    return !before.path("search_analyzer").asText().equals(after.path("search_analyzer").asText())
        || before
            .propertyStream()
            .anyMatch(each -> changesASearchAnalyzer(each.getValue(), after.path(each.getKey())));
  }
}
