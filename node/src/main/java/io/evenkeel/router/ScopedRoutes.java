package io.evenkeel.router;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.http.Route;
import io.evenkeel.http.Scope;
import io.evenkeel.rest.index.Indexes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Opens some endpoints to scoped users. Each user gets endpoints of its own, made from the indexes
 * that it sees, so none can forget a scope.
 */
final class ScopedRoutes {
  /**
   * Every other route refuses a scoped user. Add one only if all that it shows or changes comes
   * through its {@link Indexes} and their fences, and give it cases in {@code ScopedReadsTest}.
   */
  private static final Set<String> OPEN =
      Set.of(
          "info",
          "search",
          "count",
          "msearch",
          "scroll",
          "clear_scroll",
          "create_pit",
          "delete_pit",
          "delete_all_pits",
          "explain",
          "get",
          "exists",
          "get_source",
          "mget",
          "export",
          "index",
          "create",
          "update",
          "delete",
          "bulk",
          "refresh",
          "delete_by_query",
          "update_by_query",
          "reindex",
          "list_tasks",
          "get_task",
          "cancel_task",
          "get_index",
          "index_exists",
          "get_mapping",
          "get_settings",
          "get_alias",
          "alias_exists",
          "analyze",
          "field_caps",
          "resolve_index");

  private static final int MOST_KEPT = 4_096;

  private ScopedRoutes() {}

  /** The routes that are made from all the indexes, of which the open ones also take scopes. */
  static List<Route> of(Indexes indexes, Function<Indexes, List<Route>> routes) {
    LoadingCache<Scope, Map<String, Route.Handler>> handlers =
        Caffeine.newBuilder()
            .maximumSize(MOST_KEPT)
            .executor(Runnable::run)
            .build(
                scope ->
                    routes.apply(indexes.within(scope)).stream()
                        .filter(route -> OPEN.contains(route.name()))
                        .collect(Collectors.toMap(Route::name, Route::handler)));
    return routes.apply(indexes).stream()
        .map(
            route ->
                OPEN.contains(route.name())
                    ? route.scoped(
                        request ->
                            requireNonNull(
                                    handlers
                                        .get(requireNonNull(request.caller().scope()))
                                        .get(route.name()))
                                .handle(request))
                    : route)
        .toList();
  }
}
