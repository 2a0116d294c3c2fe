package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.schema.WritableVersions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change to the indexes and their aliases, which is made in one version of the map or not at all.
 * It is checked against one catalog, and the coordinators take it only while theirs is the same.
 */
final class CatalogChange {
  private final Catalog before;
  private final int featureLevel;

  /** The aliases that each index will have, by its name. */
  private final SortedMap<String, ObjectNode> aliases = new TreeMap<>();

  private final Map<Long, Schema> schemas = new HashMap<>();
  private Command.ChangeIndexes.@Nullable NewIndex created;
  private boolean restores;

  CatalogChange(Catalog before, int featureLevel) {
    this.featureLevel = featureLevel;
    this.before = before;
    before.all().forEach(index -> aliases.put(index.name(), index.schema().aliases()));
  }

  Catalog before() {
    return before;
  }

  void create(String name, Schema schema, ObjectNode ownAliases, long nowMillis) {
    IndexNames.checkLowercase("index", name);
    if (before.index(name) != null) {
      throw new ApiException(
          400, "resource_already_exists_exception", "index [" + name + "] already exists");
    } else if (!before.resolve(name).isEmpty()) {
      throw IndexNames.invalid("index", name, "already exists as alias");
    } else if (schema.restore() == null && RestoredIndexes.awaiting(name, before).isPresent()) {
      throw before.absent(name);
    }
    checkFilters(name, schema, ownAliases);
    Schema shared = Schema.parse(schema.changed().atFeatureLevel(featureLevel));
    String definition =
        Schema.parse(shared.changed().inWordSpace(freeWordSpace()))
            .changed()
            .withAliases(ownAliases);
    created = new Command.ChangeIndexes.NewIndex(name, definition, nowMillis);
    aliases.put(name, ownAliases);
  }

  private int freeWordSpace() {
    return WordKeys.freeSpace(
        before.infos().stream().map(OpenIndex::of).map(OpenIndex::schema), Platform.random());
  }

  /**
   * Its aliases come from a backup, whose mapping may have changed since their filters were set.
   */
  void restoresAliases() {
    restores = true;
  }

  void redefine(OpenIndex index, Schema next) {
    schemas.put(index.id(), next);
  }

  void delete(OpenIndex index) {
    aliases.remove(index.name());
  }

  boolean deletes(OpenIndex index) {
    return !aliases.containsKey(index.name());
  }

  /** The index's aliases, to be edited. Throws a 404 if this change deletes it. */
  ObjectNode aliasesOf(OpenIndex index) {
    ObjectNode found = aliases.get(index.name());
    if (found == null) {
      throw ApiException.noSuchIndex(index.name());
    }
    return found;
  }

  /** Throws a 400 if a name would mean two things. */
  Command.ChangeIndexes command() {
    checkAliases();
    Set<String> touched = touchedAliases();
    var redefined = new TreeMap<Long, String>();
    // An earlier release could make several indexes of one name, which all go together.
    List<Long> deleted =
        before.infos().stream()
            .filter(index -> !aliases.containsKey(index.name()))
            .map(IndexInfo::id)
            .toList();
    for (OpenIndex index : before.all()) {
      ObjectNode next = aliases.get(index.name());
      if (next != null
          && (schemas.containsKey(index.id())
              || touched.stream()
                  .anyMatch(alias -> next.has(alias) || before.resolve(alias).contains(index)))) {
        checkFilters(index.name(), index.schema(), next);
        // Even if its own aliases stay. The new mapping version is what makes its servers turn away
        // a router that has the old meaning.
        redefined.put(index.id(), withAliases(index, next, touched));
      }
    }
    return new Command.ChangeIndexes(
        Platform.random().nextLong(),
        IndexInfo.mappingVersions(before.infos()),
        created,
        redefined,
        deleted);
  }

  private String withAliases(OpenIndex index, ObjectNode next, Set<String> touched) {
    if (UnreadableIndexes.includes(index) && !next.equals(index.schema().aliases())) {
      throw UnreadableIndexes.refusal(index);
    }
    String definition =
        schemas.getOrDefault(index.id(), index.schema()).changed().withAliases(next);
    Proposals.checkLengths(Stream.of(definition)); // Before the next index's takes more memory.
    return touched.stream().anyMatch(alias -> takesWritesFrom(index, alias))
        ? definition
        : WritableVersions.extendedIfHarmless(
            index.schema(), definition, index.info().mappingVersion() + 1);
  }

  private boolean takesWritesFrom(OpenIndex index, String alias) {
    JsonNode options = aliasesOf(index).path(alias);
    boolean alone = aliases.values().stream().filter(own -> own.has(alias)).count() == 1;
    return !index.schema().aliasOptions(alias).isMissingNode()
        && (options.isMissingNode() || !options.path("is_write_index").asBoolean(alone));
  }

  /** The aliases that some index gains, loses, or has with other options. */
  private Set<String> touchedAliases() {
    var names = new HashSet<>(aliases.keySet());
    before.all().forEach(index -> names.add(index.name()));
    var touched = new HashSet<String>();
    for (String name : names) {
      OpenIndex index = before.index(name);
      ObjectNode old = index == null ? Json.object() : index.schema().aliases();
      ObjectNode next = aliases.getOrDefault(name, Json.object());
      Stream.concat(old.propertyStream(), next.propertyStream())
          .map(Map.Entry::getKey)
          .filter(alias -> !old.path(alias).equals(next.path(alias)))
          .forEach(touched::add);
    }
    return touched;
  }

  private void checkFilters(String index, Schema schema, ObjectNode next) {
    next.forEachEntry(
        (alias, options) -> {
          if (options.has("filter") && !options.equals(schema.aliasOptions(alias))) {
            AliasChange.checkFilter(alias, options.get("filter"), index, restores ? null : schema);
          }
        });
  }

  private void checkAliases() {
    var writers = new HashMap<String, String>();
    aliases.forEach(
        (index, own) ->
            own.forEachEntry(
                (alias, options) -> {
                  if (aliases.containsKey(alias)) {
                    throw IndexNames.invalid(
                        "alias", alias, "an index exists with the same name as the alias");
                  }
                  String other =
                      options.path("is_write_index").asBoolean() ? writers.put(alias, index) : null;
                  if (other != null) {
                    throw ApiException.badRequest(
                        "alias [%s] has more than one write index [%s,%s]"
                            .formatted(alias, other, index));
                  }
                }));
  }
}
