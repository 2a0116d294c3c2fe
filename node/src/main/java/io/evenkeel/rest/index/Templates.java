package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.NamedBodies;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.IndexSettings;
import io.evenkeel.schema.MappingOverlay;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Index templates, their components, and the older kind of template. Each is stored as it is shown.
 * Only the creation of an index reads them.
 */
public final class Templates {
  private static final List<String> PARTS = List.of("settings", "mappings", "aliases");
  private static final String PATTERNS = "index_patterns";
  private static final String COMPONENTS = "composed_of";
  private static final String RULES = "dynamic_templates";
  private static final int MOST_NAMES = 100;

  private final NamedBodies composable;
  private final NamedBodies components;
  private final NamedBodies legacy;

  Templates(Coordination coordination) {
    composable = new NamedBodies(coordination, new Composable());
    components = new NamedBodies(coordination, new Component());
    legacy = new NamedBodies(coordination, new Legacy());
  }

  /** Each comes after those that it may name. */
  public List<NamedBodies> kinds() {
    return List.of(components, composable, legacy);
  }

  public List<Route> routes() {
    return kinds().stream().flatMap(kind -> kind.routes().stream()).toList();
  }

  /** A request to create an index, laid over the templates that fit its name. */
  ObjectNode under(String index, ObjectNode request) {
    List<ObjectNode> best = fitting(composable, index, "priority");
    List<JsonNode> layers =
        new ArrayList<>(
            best.isEmpty()
                ? fitting(legacy, index, "order")
                : layersOf(best.getLast(), components.known()));
    layers.add(request);
    return layers.size() == 1
        ? request
        : request.deepCopy().setAll(merged(index, layers, !best.isEmpty()));
  }

  /** The patterns of the new indexes that could get an alias of one of those names or patterns. */
  Stream<String> patternsWithAlias(List<String> names) {
    Map<String, ObjectNode> known = components.known();
    return Stream.concat(composable.known().values().stream(), legacy.known().values().stream())
        .filter(
            template ->
                Stream.concat(
                        Stream.of(template, template.path("template")),
                        template
                            .path(COMPONENTS)
                            .valueStream()
                            .flatMap(name -> Stream.ofNullable(known.get(name.asText())))
                            .map(component -> component.path("template")))
                    .anyMatch(layer -> mayGiveAlias(layer, names)))
        .flatMap(Templates::patterns)
        .map(Glob::pattern);
  }

  private static boolean mayGiveAlias(JsonNode layer, List<String> names) {
    return layer
        .path("aliases")
        .propertyStream()
        .map(alias -> new Glob(alias.getKey().replace("{index}", "*")))
        .anyMatch(alias -> names.stream().map(Glob::new).anyMatch(alias::overlaps));
  }

  private static List<ObjectNode> fitting(NamedBodies templates, String index, String rank) {
    return templates.known().values().stream()
        .filter(template -> patterns(template).anyMatch(glob -> glob.matches(index)))
        .sorted(Comparator.comparingLong(template -> template.path(rank).asLong()))
        .toList();
  }

  private static Stream<Glob> patterns(JsonNode template) {
    return template.path(PATTERNS).valueStream().map(pattern -> new Glob(pattern.asText()));
  }

  private static List<JsonNode> layersOf(JsonNode template, Map<String, ObjectNode> components) {
    List<JsonNode> layers = new ArrayList<>();
    for (JsonNode name : template.path(COMPONENTS)) {
      JsonNode component = components.get(name.asText());
      if (component == null) {
        throw ApiException.badRequest(
            "the component template [" + name.asText() + "] does not exist");
      }
      layers.add(component.path("template"));
    }
    layers.add(template.path("template"));
    return layers;
  }

  /**
   * Later layers win: setting by setting, and field by field. Only the layers of a composable
   * template keep each other's dynamic templates, as in OpenSearch.
   */
  private static ObjectNode merged(String index, List<JsonNode> layers, boolean composed) {
    ObjectNode all = Json.object();
    for (JsonNode layer : layers) {
      var parts =
          new Options(layer.isObject() ? layer : Json.object(), "template", "parse_exception");
      PARTS.forEach(parts::object);
      if (parts.has("settings")) {
        IndexSettings.overlay(all.withObjectProperty("settings"), layer.get("settings"));
      }
      if (parts.has("mappings")) {
        ObjectNode mappings = all.withObjectProperty("mappings");
        JsonNode earlier = mappings.path("_meta");
        JsonNode earlierRules = mappings.get(RULES);
        MappingOverlay.replace(mappings, layer.get("mappings"));
        if (composed && earlierRules != null && layer.get("mappings").has(RULES)) {
          mappings.set(RULES, rulesOfBoth(earlierRules, mappings.get(RULES)));
        }
        if (mappings.has("_meta")) {
          mappings.set("_meta", overlaid(earlier, mappings.get("_meta")));
        }
      }
      layer
          .path("aliases")
          .forEachEntry(
              (alias, options) ->
                  all.withObjectProperty("aliases").set(alias.replace("{index}", index), options));
    }
    return all;
  }

  /** A later rule takes the place of an earlier one of its name. */
  private static ArrayNode rulesOfBoth(JsonNode earlier, JsonNode later) {
    List<JsonNode> added = new ArrayList<>(StrictJson.oneOrMany(later));
    ArrayNode both = Json.MAPPER.createArrayNode();
    for (JsonNode rule : StrictJson.oneOrMany(earlier)) {
      JsonNode namesake =
          added.stream()
              .filter(each -> rule.propertyStream().anyMatch(named -> each.has(named.getKey())))
              .findFirst()
              .orElse(null);
      added.remove(namesake);
      both.add(namesake == null ? rule : namesake);
    }
    return both.addAll(added);
  }

  static JsonNode overlaid(JsonNode lower, JsonNode upper) {
    if (!lower.isObject() || !upper.isObject()) {
      return upper;
    }
    ObjectNode both = Json.object().setAll((ObjectNode) lower);
    upper.forEachEntry((key, value) -> both.set(key, overlaid(lower.path(key), value)));
    return both;
  }

  /** Reads the word lists of a layer, and gives its settings the form in which they are shown. */
  private static void tidy(JsonNode layer, Options options) {
    PARTS.forEach(options::object);
    options.finish();
    WordLists.CONFIGURED.inline(layer);
    if (!layer.path("settings").isEmpty()) {
      ((ObjectNode) layer)
          .set(
              "settings",
              Json.object()
                  .set("index", IndexSettings.overlay(Json.object(), layer.get("settings"))));
    }
  }

  private static Options options(String name, ObjectNode body) {
    var options = new Options(body, "template " + name, "parse_exception");
    options.integer("version", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
    options.object("_meta");
    return options;
  }

  /** Makes a list of an option that may be one name. */
  private static void list(ObjectNode body, Options options, String key, int least) {
    List<String> names = options.texts(key);
    if (names.size() < least || names.size() > MOST_NAMES) {
      throw options.error("needs from %d to %d [%s]".formatted(least, MOST_NAMES, key));
    }
    if (options.has(key)) {
      names.forEach(body.putArray(key)::add);
    }
  }

  /** Throws a 400 unless an index could be made of the layers alone. */
  private static void checkWhole(List<JsonNode> layers) {
    var _ = Definition.of(merged("index", layers, true), false);
  }

  /**
   * The same for a layer that others may join. They may have the fields that it copies to, and the
   * analyzers of its dynamic templates.
   */
  private static void checkPart(JsonNode layer) {
    JsonNode alone = layer.deepCopy();
    dropNames(alone.path("mappings"), List.of("copy_to"));
    dropNames(
        alone.path("mappings").path(RULES), List.of("analyzer", "search_analyzer", "normalizer"));
    checkWhole(List.of(alone));
  }

  /** Removes those options at any depth. An object under such a key is a field of that name. */
  private static void dropNames(JsonNode mapping, List<String> options) {
    if (mapping instanceof ObjectNode object) {
      options.stream().filter(key -> !object.path(key).isObject()).forEach(object::remove);
    }
    mapping.forEach(part -> dropNames(part, options));
  }

  private static ObjectNode listed(String noun, Map<String, ObjectNode> found) {
    ObjectNode answer = Json.object();
    ArrayNode all = answer.putArray(noun + "s");
    found.forEach((name, body) -> all.addObject().put("name", name).set(noun, body));
    return answer;
  }

  private final class Composable implements TemplateKind {
    @Override
    public String path() {
      return "/_index_template";
    }

    @Override
    public ObjectNode checked(String name, ObjectNode body) {
      Options options = options(name, body);
      list(body, options, PATTERNS, 1);
      list(body, options, COMPONENTS, 0);
      int priority = options.integer("priority", 0, 0, Integer.MAX_VALUE);
      tidy(body.path("template"), options.object("template"));
      options.finish();
      composable
          .known()
          .forEach(
              (other, rival) -> {
                if (!other.equals(name)
                    && rival.path("priority").asLong() == priority
                    && patterns(rival).anyMatch(glob -> patterns(body).anyMatch(glob::overlaps))) {
                  throw options.error(
                      "fits some of the same names as ["
                          + other
                          + "], so it needs another [priority]");
                }
              });
      checkWhole(layersOf(body, components.known()));
      return body;
    }

    @Override
    public ObjectNode shown(Map<String, ObjectNode> found) {
      return listed("index_template", found);
    }
  }

  private final class Component implements TemplateKind {
    @Override
    public String path() {
      return "/_component_template";
    }

    @Override
    public ObjectNode checked(String name, ObjectNode body) {
      Options options = options(name, body);
      tidy(options.require("template"), options.object("template"));
      options.finish();
      checkPart(body.get("template"));
      return body;
    }

    @Override
    public void checkChange(String name, ObjectNode body) {
      var changed = new HashMap<>(components.known());
      changed.put(name, checked(name, body.deepCopy()));
      for (var user : usersOf(name)) {
        try {
          checkWhole(layersOf(user.getValue(), changed));
        } catch (ApiException e) {
          throw options(name, body)
              .error("would break the index template [" + user.getKey() + "]: " + e.getMessage());
        }
      }
    }

    @Override
    public ObjectNode shown(Map<String, ObjectNode> found) {
      return listed("component_template", found);
    }

    @Override
    public void checkUnused(String name) {
      var users = usersOf(name);
      if (!users.isEmpty()) {
        throw ApiException.badRequest(
            "["
                + name
                + "] is still in use by the index template ["
                + users.getFirst().getKey()
                + "]");
      }
    }

    private List<Map.Entry<String, ObjectNode>> usersOf(String name) {
      return composable.known().entrySet().stream()
          .filter(
              user ->
                  user.getValue()
                      .path(COMPONENTS)
                      .valueStream()
                      .anyMatch(each -> each.asText().equals(name)))
          .toList();
    }
  }

  private interface TemplateKind extends NamedBodies.Kind {
    @Override
    default ObjectNode withFlatSettings(ObjectNode body) {
      ObjectNode copy = body.deepCopy();
      ObjectNode layer = copy.get("template") instanceof ObjectNode inner ? inner : copy;
      if (layer.has("settings")) {
        layer.set("settings", Settings.flatten(layer.get("settings")));
      }
      return copy;
    }
  }

  private static final class Legacy implements TemplateKind {
    @Override
    public String path() {
      return "/_template";
    }

    @Override
    public ObjectNode checked(String name, ObjectNode body) {
      Options options = options(name, body);
      list(body, options, PATTERNS, 1);
      int order = options.integer("order", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
      tidy(body, options);
      checkPart(body);
      PARTS.forEach(body::withObjectProperty);
      return body.put("order", order);
    }
  }
}
