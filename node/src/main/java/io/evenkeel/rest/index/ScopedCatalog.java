package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Scope;
import io.evenkeel.query.ScopeFilter;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Glob;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the catalog that a scoped user sees, which has nothing that it may not. */
record ScopedCatalog(Catalog whole, Scope scope, InstantSource clock) {
  Catalog make() {
    Set<String> names =
        whole.names().stream()
            .filter(
                name ->
                    scope.allows(name)
                        && whole.searched(name).stream().allMatch(this::hasKnownFilter))
            .collect(Collectors.toSet());
    List<OpenIndex> seen =
        names.stream()
            .flatMap(name -> whole.resolve(name).stream())
            .distinct()
            .map(index -> seen(index, names))
            .toList();
    return new Catalog(
        whole.infos(),
        seen,
        name ->
            names.contains(name) || (scope.allows(name) && whole.resolve(name).isEmpty())
                ? null
                : scope.refusal("may not use [" + name + "]"));
  }

  private OpenIndex seen(OpenIndex index, Set<String> names) {
    JsonNode ofAliases =
        OpenIndex.throughAny(
                names.stream()
                    .sorted()
                    .flatMap(name -> whole.searched(name).stream())
                    .filter(way -> way.id() == index.id())
                    .toList())
            .filter();
    JsonNode filter = both(scope.filter(), ofAliases);
    return new OpenIndex(
        index.info(),
        index.schema().without(hidden(), names::contains),
        null,
        filter == null && hidden().isEmpty() ? null : new Fence(scope, index, filter, clock));
  }

  private static @Nullable JsonNode both(@Nullable JsonNode one, @Nullable JsonNode other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    ObjectNode both = Json.object();
    Stream.of(one, other).forEach(both.putObject("bool").putArray("filter")::add);
    return both;
  }

  private List<Glob> hidden() {
    return scope.hidden().stream().map(Glob::new).toList();
  }

  /** An alias whose filter reads a hidden field would mean something else to this user. */
  private boolean hasKnownFilter(OpenIndex way) {
    JsonNode filter = way.filter();
    try {
      return filter == null
          || scope.hidden().isEmpty()
          || Arrays.equals(
              meaning(way.name(), way.schema(), filter),
              meaning(way.name(), way.schema().without(hidden(), _ -> true), filter));
    } catch (ApiException _) {
      return false;
    }
  }

  private static byte[] meaning(String index, Schema schema, JsonNode filter) {
    return PlanCodec.encode(Plan.of(ScopeFilter.parse(index, schema, filter, 0).matches(), 0));
  }
}
