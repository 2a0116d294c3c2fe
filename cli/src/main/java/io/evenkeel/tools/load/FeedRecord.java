package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * How earlier loads read the feeds of an index, kept in its mapping's {@code _meta}. Whoever
 * settles a question about a file looks here first, and writes the answer here, so that the next
 * pass and the next load come to the same one.
 */
final class FeedRecord {
  private static final String FEEDS = "evenkeel_feeds";
  private static final String ID_TYPES = "evenkeel_id_types";
  private static final int MAX_BYTES = 256 << 10;

  /** Whether the user vouched for an id field. Like feeds may differ in that. */
  enum IdUse {
    NAMED,
    GUESSED;

    private String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final ObjectNode record = ClientJson.object();
  private JsonNode saved;

  FeedRecord(JsonNode definition) {
    for (String key : List.of(FEEDS, ID_TYPES)) {
      merge(record.putObject(key), definition.at("/mappings/_meta/" + key));
    }
    saved = record.deepCopy();
  }

  static FeedRecord empty() {
    return new FeedRecord(ClientJson.object());
  }

  /** The answers to one kind of question, to be read and added to. */
  ObjectNode section(String name) {
    return record.withObjectProperty(FEEDS).withObjectProperty(name);
  }

  /** The id fields of the recorded feeds that are like one with these fields. "" is content. */
  Map<String, Set<IdUse>> idFields(Set<String> fields) {
    var found = new LinkedHashMap<String, Set<IdUse>>();
    for (Map.Entry<String, JsonNode> feed : section("ids").properties()) {
      List<String> theirs = List.of(feed.getKey().split("\n", -1));
      if (2 * theirs.stream().filter(fields::contains).count()
          > Math.min(theirs.size(), fields.size())) {
        feed.getValue()
            .forEachEntry(
                (id, uses) ->
                    Stream.of(IdUse.values())
                        .filter(use -> uses.has(use.key()))
                        .forEach(found.computeIfAbsent(id, _ -> EnumSet.noneOf(IdUse.class))::add));
      }
    }
    found.keySet().removeIf(id -> !id.isEmpty() && !fields.contains(id));
    return found;
  }

  Set<IdUse> idUses(Set<String> fields, String id) {
    return idFields(fields).getOrDefault(id, Set.of());
  }

  boolean hasIdField(String id) {
    return section("ids").valueStream().anyMatch(feed -> feed.has(id));
  }

  void addIdField(Set<String> fields, String id, IdUse use) {
    if (!idUses(fields, id).contains(use)) {
      section("ids")
          .withObjectProperty(String.join("\n", new TreeSet<>(fields)))
          .withObjectProperty(id)
          .put(use.key(), true);
    }
  }

  /** The type that each field had when it first went into an id from content. */
  Map<String, String> idTypes() {
    var types = new LinkedHashMap<String, String>();
    record.path(ID_TYPES).forEachEntry((path, type) -> types.put(path, type.asText()));
    return types;
  }

  void addIdTypes(Map<String, String> types) {
    types.forEach(
        (path, type) ->
            record.withObjectProperty(ID_TYPES).putIfAbsent(path, record.textNode(type)));
  }

  /** Takes over the feeds of an exported index, whose listings are being restored. */
  void addAll(FeedRecord exported) {
    ObjectNode own = record.deepCopy();
    merge(merge(record, exported.record), own);
  }

  /** Only the admin can save it, and others could always load, so a failure is only noted. */
  void save(TargetIndex target) {
    ObjectNode news = changes(saved, record);
    saved = record.deepCopy();
    Definitions.Found index = news.isEmpty() ? null : target.find();
    if (index == null) {
      return;
    }
    JsonNode before = index.definition().at("/mappings/_meta");
    ObjectNode meta = merge(merge(ClientJson.object(), before), news);
    try {
      if (ClientJson.bytes(meta.path(FEEDS)).length > MAX_BYTES) {
        throw new CommandException("the record is full");
      } else if (!meta.equals(before)) {
        target.addMeta(news, meta);
      }
    } catch (CommandException e) {
      System.out.printf(
          "Note: how this file was read could not be recorded, so give later loads the same options (%s).%n",
          e.getMessage());
    }
  }

  /** Takes the record out of a copy of the mappings' own keys, since it defines nothing. */
  static void removeFrom(ObjectNode mappings) {
    if (mappings.get("_meta") instanceof ObjectNode meta) {
      ObjectNode rest = meta.deepCopy().without(List.of(FEEDS, ID_TYPES));
      if (rest.isEmpty()) {
        mappings.remove("_meta");
      } else {
        mappings.set("_meta", rest);
      }
    }
  }

  private static ObjectNode merge(ObjectNode into, JsonNode from) {
    from.forEachEntry(
        (key, value) ->
            into.set(
                key,
                value.isObject() && into.get(key) instanceof ObjectNode inner
                    ? merge(inner, value)
                    : value.deepCopy()));
    return into;
  }

  /** Only these are saved, so that what another load has saved meanwhile stays. */
  private static ObjectNode changes(JsonNode before, JsonNode after) {
    ObjectNode changes = ClientJson.object();
    after.forEachEntry(
        (key, value) -> {
          if (!value.equals(before.get(key))) {
            changes.set(key, value.isObject() ? changes(before.path(key), value) : value);
          }
        });
    return changes.removeIf(value -> value.isObject() && value.isEmpty());
  }
}
