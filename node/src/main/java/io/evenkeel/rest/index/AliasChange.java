package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.parse.NullOptions;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.result.Partial;
import io.evenkeel.rest.Invalid;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Surrogates;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One action of {@code POST _aliases}. Aliases are part of an index's definition, so a router that
 * is behind is caught up as for a mapping.
 *
 * @param removesIndexes whether it deletes the indexes themselves, and so has no aliases
 * @param aliases names to add, or patterns to remove
 * @param options what an added alias is shown with; null to remove
 * @param mustExist whether removing what is not there fails; if null, only when nothing else is
 *     done
 */
record AliasChange(
    boolean removesIndexes,
    List<String> indexes,
    List<String> aliases,
    @Nullable ObjectNode options,
    @Nullable Boolean mustExist) {
  private static final int MOST_ALIASES = 1_000;
  private static final int LONGEST_FILTER = 16_384;

  /** Reads the object inside {@code add}, {@code remove} or {@code remove_index}. */
  static AliasChange parse(String verb, JsonNode action) {
    if (verb.equals("remove_index")) {
      Invalid.refuseUnknownFields("[remove_index]", action, Set.of("index", "indices"));
      return new AliasChange(true, names(action, "index", "indices"), List.of(), null, null);
    } else if (!verb.equals("add") && !verb.equals("remove")) {
      throw ApiException.badRequest("the alias action [" + verb + "] is not supported");
    }
    boolean adds = verb.equals("add");
    Invalid.refuseUnknownFields(
        "[" + verb + "]",
        action,
        adds
            ? Set.of("index", "indices", "alias", "aliases", "is_write_index", "filter")
            : Set.of("index", "indices", "alias", "aliases", "must_exist"));
    return new AliasChange(
        false,
        names(action, "index", "indices"),
        names(action, "alias", "aliases"),
        adds ? options(action) : null,
        action.hasNonNull("must_exist") ? Json.scalars(action).flag("must_exist", false) : null);
  }

  /** Checks the {@code aliases} of a request to create an index. */
  static ObjectNode ofNewIndex(@Nullable JsonNode given) {
    if (given != null && !given.isObject()) {
      throw ApiException.badRequest("[aliases] must be an object");
    }
    ObjectNode aliases = Json.object();
    if (given != null) {
      given.forEachEntry(
          (name, body) -> {
            Invalid.refuseUnknownFields(
                "alias [" + name + "]", body, Set.of("is_write_index", "filter"));
            new AliasChange(false, List.of(), List.of(name), options(body), null)
                .applyTo(aliases, _ -> false);
          });
    }
    return aliases;
  }

  /**
   * Makes the change to an index's aliases. It removes only those that the index {@code had} before
   * the request, and returns false if there are none.
   */
  boolean applyTo(ObjectNode all, Predicate<String> had) {
    if (options == null) {
      return all.properties()
          .removeIf(alias -> had.test(alias.getKey()) && Aliases.isWanted(alias.getKey(), aliases));
    }
    for (String alias : aliases) {
      IndexNames.checkAlias(alias);
      if (all.<ObjectNode>set(alias, options).size() > MOST_ALIASES) {
        throw ApiException.badRequest("an index may have at most " + MOST_ALIASES + " aliases");
      }
    }
    return true;
  }

  ApiException notFound() {
    return new ApiException(404, "aliases_not_found_exception", "aliases " + aliases + " missing");
  }

  private static ObjectNode options(JsonNode action) {
    ObjectNode options = Json.object();
    if (action.path("filter").isNull()) {
      throw ApiException.badRequest("[filter] is null. Leave it out for an alias of every listing");
    } else if (action.has("filter")) {
      options.set("filter", action.get("filter"));
    }
    if (action.hasNonNull("is_write_index")) {
      options.put("is_write_index", Json.scalars(action).flag("is_write_index", false));
    }
    return options;
  }

  /**
   * Throws a 400 unless a query can be the filter of an alias of that index. It is not parsed
   * without a schema.
   */
  static void checkFilter(String alias, JsonNode filter, String index, @Nullable Schema schema) {
    String text = Json.object().set("query", filter).toString();
    try {
      if (text.length() > LONGEST_FILTER || Surrogates.hasHalf(text)) {
        throw ApiException.badRequest("it is limited to " + LONGEST_FILTER + " whole characters");
      } else if (NullOptions.first(filter) != null) {
        throw ApiException.badRequest("[" + NullOptions.first(filter) + "] is null or empty");
      } else if (schema != null
          && readsOtherListings(
              new SearchParser(index, schema, new NoStatistics(), 0), text.getBytes(UTF_8))) {
        throw ApiException.badRequest("its matches cannot depend on other listings");
      }
    } catch (ApiException e) {
      throw ApiException.badRequest(
          "failed to parse filter for alias [" + alias + "]: " + e.reason());
    }
  }

  /** Counting words, as a {@code more_like_this} of a text does, reads none. */
  private static boolean readsOtherListings(SearchParser parser, byte[] body) {
    Extras extras = parser.count(body, Map.of()).extras();
    Preliminaries.Wanted wanted = extras == null ? null : extras.preliminary();
    return wanted != null
        && (wanted.expands()
            || wanted.plan().topN() > 0
            || readsOtherListings(
                parser.under(
                    parser
                        .circumstances()
                        .withEarlier(new Preliminaries.Finding(Partial.EMPTY, List.of()))),
                body));
  }

  private static List<String> names(JsonNode action, String one, String many) {
    List<JsonNode> names =
        Stream.of(action.path(one), action.path(many))
            .filter(value -> !value.isMissingNode())
            .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
            .toList();
    if (names.isEmpty()
        || names.stream().anyMatch(name -> !name.isTextual() || name.asText().isBlank())) {
      throw ApiException.badRequest("[%s] or [%s] can't be empty".formatted(one, many));
    }
    return names.stream().map(JsonNode::asText).toList();
  }
}
