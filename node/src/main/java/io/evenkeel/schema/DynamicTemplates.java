package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A mapping's rules for new fields. The first that matches a field gives it its mapping. */
record DynamicTemplates(List<Template> all) {
  static final String KEY = "dynamic_templates";
  static final DynamicTemplates NONE = new DynamicTemplates(List.of());

  private static final int MOST = 500;
  private static final Set<String> KINDS =
      Set.of("*", "object", "string", "long", "double", "boolean", "date", "binary");

  /** Names that fit one pattern and not another. */
  record Names(Glob wanted, @Nullable Glob unwanted) {
    static Names of(Options options, String prefix) {
      String unwanted = options.optionalText(prefix + "unmatch");
      return new Names(
          new Glob(options.text(prefix + "match", "*")),
          unwanted == null ? null : new Glob(unwanted));
    }

    boolean include(String name) {
      return wanted.matches(name) && (unwanted == null || !unwanted.matches(name));
    }
  }

  record Template(Names names, Names paths, String kind, ObjectNode mapping) {}

  /** Without analyzers, the mappings that they give are not checked. */
  static DynamicTemplates parse(List<JsonNode> entries, @Nullable Analyzers analyzers) {
    if (entries.size() > MOST) {
      throw ApiException.badRequest("[" + KEY + "] is limited to " + MOST + " templates");
    }
    return new DynamicTemplates(entries.stream().map(entry -> template(entry, analyzers)).toList());
  }

  private static Template template(JsonNode entry, @Nullable Analyzers analyzers) {
    var named = new Options(entry, KEY, MappingParser.ERROR);
    String name = named.soleRemaining("template");
    Options options = named.object(name);
    options.allowOnly("match_pattern", "simple");
    String kind = options.text("match_mapping_type", "*");
    if (!KINDS.contains(kind)) {
      throw options.unsupported("match_mapping_type", kind);
    }
    if (!(options.require("mapping") instanceof ObjectNode mapping)) {
      throw options.error("needs an object for its [mapping]");
    }
    var template = new Template(Names.of(options, ""), Names.of(options, "path_"), kind, mapping);
    options.finish();
    if (analyzers != null
        && mapping.has("type")
        && !mapping.toString().matches(".*\\{(name|dynamic_?[tT]ype)}.*")) {
      // Otherwise its mistakes show only at the first listing that it maps.
      var _ =
          new MappingParser(analyzers, StrictJson.newObject())
              .entry(name, mapping, Mapped.Dynamic.TRUE);
    }
    return template;
  }

  /** The mapping for a new field that would otherwise be of that type, or null if none matches. */
  @Nullable ObjectNode mappingOf(String path, String type) {
    String name = path.substring(path.lastIndexOf('.') + 1);
    String kind = type.equals("text") ? "string" : type.equals("float") ? "double" : type;
    for (Template each : all) {
      if ((each.kind.equals("*") || each.kind.equals(kind))
          && each.names.include(name)
          && each.paths.include(path)) {
        var mapping =
            (ObjectNode)
                filled(
                    each.mapping,
                    text ->
                        text.replace("{dynamic_type}", type)
                            .replace("{dynamicType}", type)
                            .replace("{name}", name));
        return mapping.has("type") ? mapping : mapping.put("type", type);
      }
    }
    return null;
  }

  private static JsonNode filled(JsonNode template, UnaryOperator<String> fill) {
    if (template instanceof ArrayNode list) {
      return list.arrayNode().addAll(list.valueStream().map(each -> filled(each, fill)).toList());
    } else if (template instanceof ObjectNode object) {
      ObjectNode copy = object.objectNode();
      object.forEachEntry((key, value) -> copy.set(fill.apply(key), filled(value, fill)));
      return copy;
    }
    return template.isTextual() ? TextNode.valueOf(fill.apply(template.asText())) : template;
  }
}
