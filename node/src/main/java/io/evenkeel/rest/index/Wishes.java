package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.Wish;
import io.evenkeel.schema.IndexSettings;
import io.evenkeel.schema.json.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * What each kind of request wants of the indexes. Two requests whose wishes do not contradict each
 * other may take effect in either order, so each wish is as narrow as it can be.
 */
final class Wishes {
  private static final String NAME = "name";
  private static final String EXISTS = "exists";
  private static final String CREATED = "created";
  private static final String AS_IT_WAS = "as it was";
  private static final String SETTINGS = "settings";
  private static final String MAPPINGS = "mappings";
  private static final String ALIASES = "aliases";
  private static final String PROPERTIES = "properties";

  /** An action on more indexes counts as one on all, since each is paired with each alias. */
  private static final int MOST_NAMED = 8;

  /** A deeper object is one wish, since coordinators follow a path by recursion. */
  private static final int MOST_STEPS = 16;

  private Wishes() {}

  /** Any two agree, since the second of them finds that the index exists. */
  static List<Wish> toCreate(String index, ObjectNode aliases) {
    var wishes = new ArrayList<>(toHave(index));
    Stream.of(SETTINGS, MAPPINGS).forEach(part -> wishes.add(Wish.of(path(index, part), CREATED)));
    aliases.forEachEntry((alias, options) -> wishes.add(of(path(index, ALIASES, alias), options)));
    return wishes;
  }

  /** A first write's. It was not meant for a new index if the name was an alias when it came. */
  static List<Wish> toCreateByWriting(String index, ObjectNode aliases) {
    var wishes = new ArrayList<>(toCreate(index, aliases));
    wishes.add(Wish.of(List.of(NAME, index), CREATED));
    return wishes;
  }

  /** Only a deletion contradicts it. */
  static List<Wish> toHave(String index) {
    return List.of(Wish.of(path(index, EXISTS), CREATED));
  }

  /** That the index is not new, and is reached by those names as before. No other agrees. */
  static List<Wish> toFindAsItWas(String index, List<String> names) {
    return Stream.concat(
            Stream.of(path(index, EXISTS)), patterns(names).map(name -> path(index, ALIASES, name)))
        .map(path -> Wish.of(path, AS_IT_WAS))
        .toList();
  }

  /** The same for only the aliases among those names, unless one of them is the index's own. */
  static List<Wish> toFindAliasesAsTheyWere(OpenIndex index, List<String> names) {
    List<Glob> given = patterns(names).map(Glob::new).toList();
    Predicate<String> named = name -> given.stream().anyMatch(glob -> glob.matches(name));
    return named.test(index.name())
        ? List.of()
        : StreamSupport.stream(index.schema().aliasNames().spliterator(), false)
            .filter(named)
            .map(alias -> Wish.of(path(index.name(), ALIASES, alias), AS_IT_WAS))
            .toList();
  }

  static List<Wish> toDelete(List<String> indexes) {
    return patterns(indexes).map(index -> Wish.absent(path(index))).toList();
  }

  static List<Wish> toChangeAliases(List<AliasChange> actions) {
    // Plain additions leave an alias the same in any order. Of two moves, only one can stand.
    boolean moves =
        actions.stream()
            .anyMatch(action -> action.options() == null || action.options().has("is_write_index"));
    var wishes = new ArrayList<Wish>();
    for (AliasChange action : actions) {
      if (action.removesIndexes()) {
        wishes.addAll(toDelete(action.indexes()));
      }
      ObjectNode options = action.options();
      List<String> indexes =
          action.indexes().size() > MOST_NAMED ? List.of("*") : patterns(action.indexes()).toList();
      for (String alias :
          options == null ? patterns(action.aliases()).toList() : action.aliases()) {
        indexes.stream()
            .map(index -> path(index, ALIASES, alias))
            .forEach(path -> wishes.add(options == null ? Wish.absent(path) : of(path, options)));
        wishes.add(
            options == null
                ? Wish.absent(List.of(NAME, alias))
                : Wish.of(List.of("alias", alias), moves ? indexes.toString() : ""));
      }
    }
    return wishes;
  }

  static List<Wish> toSet(String index, JsonNode settings) {
    var wishes = new ArrayList<Wish>();
    addLeaves(path(index, SETTINGS), IndexSettings.overlay(Json.object(), settings), wishes);
    return wishes;
  }

  static List<Wish> toMap(String index, JsonNode mappings) {
    var wishes = new ArrayList<Wish>();
    mappings
        .propertyStream()
        .filter(each -> !each.getKey().equals(PROPERTIES))
        .forEach(each -> wishes.add(of(path(index, MAPPINGS, each.getKey()), each.getValue())));
    addFields(index, "", mappings.path(PROPERTIES), wishes);
    return wishes;
  }

  /** A merge leaves the other keys of {@code _meta} as they are. */
  static List<Wish> toMergeMeta(String index, ObjectNode mappings) {
    var wishes = new ArrayList<>(toMap(index, mappings.deepCopy().without(Admin.META)));
    addLeaves(path(index, MAPPINGS, Admin.META), mappings.path(Admin.META), wishes);
    return wishes;
  }

  static List<Wish> toRedefine(String index, JsonNode request) {
    var wishes = new ArrayList<>(toMap(index, request.path(MAPPINGS)));
    if (request.path(SETTINGS).isObject()) {
      wishes.addAll(toSet(index, request.get(SETTINGS)));
    }
    wishes.add(of(path(index, "edition"), request));
    return wishes;
  }

  private static void addLeaves(List<String> path, JsonNode node, List<Wish> wishes) {
    if (node.isObject() && path.size() < MOST_STEPS) {
      node.forEachEntry(
          (key, child) ->
              addLeaves(Stream.concat(path.stream(), Stream.of(key)).toList(), child, wishes));
    } else {
      wishes.add(of(path, node));
    }
  }

  /** A field's options go together, since one that is left out may be reset. */
  private static void addFields(String index, String prefix, JsonNode fields, List<Wish> wishes) {
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      String name = prefix + field.getKey();
      var options = new TreeMap<String, JsonNode>();
      field.getValue().forEachEntry(options::put);
      for (String inner : List.of(PROPERTIES, "fields")) {
        JsonNode children = options.remove(inner);
        if (children != null) {
          addFields(index, name + ".", children, wishes);
        }
      }
      options.remove("type"); // The map refuses a second one.
      if (!options.isEmpty() || !field.getValue().has(PROPERTIES)) {
        wishes.add(Wish.of(path(index, MAPPINGS, PROPERTIES, name), options.toString()));
      }
    }
  }

  /** Exclusions are passed over, so that these cover all that the request can select. */
  private static Stream<String> patterns(List<String> parts) {
    return parts.stream()
        .filter(part -> !part.startsWith("-"))
        .map(part -> part.equals("_all") ? "*" : part);
  }

  private static Wish of(List<String> path, JsonNode value) {
    return Wish.of(path, value.toString());
  }

  private static List<String> path(String... steps) {
    return Stream.concat(Stream.of("index"), Stream.of(steps)).toList();
  }
}
