package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds mappings to mappings, in place, with dotted names spread into objects. A field that exists
 * cannot change within an edition, because its listings must index the same way whenever they are
 * indexed again.
 */
final class MappingMerge {
  static final int MAX_FIELDS = 1000;
  static final int MAX_DEPTH = 20;

  /** Each field has a copy of its whole path, and so has each nested object that it is in. */
  private static final int MAX_PATH_CHARS = 1000;

  /** An earlier release may have stored longer paths, so only their sum is bounded. */
  private static final int MAX_RESTORED_CHARS = 16 << 20;

  static final Set<String> CHANGEABLE =
      Set.of("dynamic", "_meta", "date_detection", "search_analyzer");

  /** The options that decide how a field is read, with what they are when left out. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "analyzer", "default",
          "normalizer", "null",
          "format", "null",
          "null_value", "null",
          "copy_to", "[]",
          "ignore_above", String.valueOf(Integer.MAX_VALUE),
          "ignore_malformed", "false",
          "coerce", "true",
          "index", "true",
          "doc_values", "true");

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

  private final List<String> addedPaths = new ArrayList<>();
  private boolean restored;
  private long addedChars;

  /** One for the mappings in an export. */
  static MappingMerge ofRestored() {
    var merge = new MappingMerge();
    merge.restored = true;
    return merge;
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
      checkUnchanged(target, update, path);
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
    nameType(target, !path.isEmpty());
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

  private static void checkUnchanged(JsonNode existing, JsonNode update, String path) {
    // A field inside a nested object is added without naming that object's type.
    boolean addsToNested = typeOf(existing).equals("nested") && !update.has("type");
    if (!addsToNested && !typeOf(existing).equals(typeOf(update))) {
      throw ApiException.badRequest(
          "mapper [%s] cannot be changed from type [%s] to [%s], except by [_redefine]"
              .formatted(path, typeOf(existing), typeOf(update)));
    }
    var keys = new TreeSet<>(DEFAULTS.keySet());
    update.fieldNames().forEachRemaining(keys::add);
    keys.addAll(List.of("print_format", "position_increment_gap"));
    keys.removeAll(CHANGEABLE);
    keys.removeAll(Set.of("type", "properties", "fields"));
    for (String key : keys) {
      if (!valueOf(existing, key).equals(valueOf(update, key))) {
        throw ApiException.badRequest(
            "Cannot update parameter [%s] of mapper [%s] from [%s] to [%s], except by [_redefine]"
                .formatted(key, path, valueOf(existing, key), valueOf(update, key)));
      }
    }
  }

  private static String valueOf(JsonNode mapping, String key) {
    JsonNode value = mapping.path(key);
    if (key.equals("print_format") && value.isMissingNode()) {
      return mapping.path("format").asText("strict_date_optional_time").split("\\|\\|", 2)[0];
    } else if (key.equals("position_increment_gap") && value.isMissingNode()) {
      return String.valueOf(LuceneLayout.GAP_BETWEEN_VALUES);
    }
    return value.isMissingNode()
        ? DEFAULTS.getOrDefault(key, "null")
        : value.isValueNode() ? value.asText() : value.toString();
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
