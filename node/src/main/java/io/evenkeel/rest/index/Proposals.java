package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.Command;
import io.evenkeel.map.DefinitionLimits;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last check of each definition that a router proposes. The coordinators commit any text, so it
 * is read here as every node will read it. Each method throws a 400.
 *
 * @param featureLevel the cluster's
 */
record Proposals(int featureLevel) {
  /** A node of an earlier level cannot read {@code doc_values} in {@code search_as_you_type}. */
  private static final int TYPED_DOC_VALUES_LEVEL = 18;

  void check(Command.ChangeIndexes change, List<IndexInfo> before) {
    List<String> created =
        change.created() == null ? List.of() : List.of(change.created().definition());
    checkLengths(Stream.concat(created.stream(), change.redefined().values().stream()));
    created.forEach(definition -> checkText(definition, null));
    for (IndexInfo index : before) {
      String definition = change.redefined().get(index.id());
      if (definition != null && !definition.equals(index.definition())) {
        checkText(definition, index.definition());
      }
    }
  }

  void check(Command.UpdateIndex update, IndexInfo before) {
    checkLengths(Stream.of(update.definition()));
    checkText(update.definition(), before.definition());
  }

  /** The coordinators check this too, but a command may be too large to reach them. */
  static void checkLengths(Stream<String> definitions) {
    refuse(DefinitionLimits.problem(definitions, FeatureLevel.NEWEST));
  }

  private void checkText(String definition, @Nullable String replaced) {
    if (Surrogates.hasHalf(definition)) {
      refuse("the index's definition would have half of a surrogate pair");
    }
    Schema schema = Schema.parse(definition);
    refuse(schema.problem());
    if (featureLevel < TYPED_DOC_VALUES_LEVEL
        && StrictJson.stored(definition).findParents("doc_values").stream()
            .anyMatch(field -> field.path("type").asText().equals("search_as_you_type"))) {
      refuse("[search_as_you_type] can have [doc_values] only once every node is upgraded");
    }
    // What some cluster has held must come back, though its aliases may have longer names now.
    if (schema.restore() == null
        && (replaced == null || Schema.parse(replaced).restore() == null)) {
      checkStated(stated(definition), replaced == null ? List.of() : stated(replaced));
    }
  }

  /** One that is past a limit already can still be changed. */
  private static void checkStated(List<String> editions, List<String> replaced) {
    if (longest(editions) > Math.max(DefinitionLimits.MOST_STATED_CHARS, longest(replaced))) {
      refuse(DefinitionLimits.TOO_MUCH_STATED);
    }
    String excess = excess(editions);
    if (excess != null && excess(replaced) == null) {
      refuse("the index's settings, mappings and aliases must fit in one request: " + excess);
    }
  }

  private static List<String> stated(String definition) {
    return Editions.stated(Schema.parse(definition));
  }

  private static int longest(List<String> texts) {
    return texts.stream().mapToInt(String::length).max().orElse(0);
  }

  /** Why one could not be a request, as it is when an export is loaded, or null if each could. */
  private static @Nullable String excess(List<String> editions) {
    try {
      for (String edition : editions) {
        var _ = StrictJson.object(edition.getBytes(UTF_8), "parse_exception");
      }
      return null;
    } catch (ApiException e) {
      return e.reason();
    }
  }

  private static void refuse(@Nullable String problem) {
    if (problem != null) {
      throw ApiException.badRequest(problem);
    }
  }
}
