package io.evenkeel.rest.index;

import io.evenkeel.http.Params;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that a request names: names, wildcards and exclusions.
 *
 * @param ignoreUnavailable a name that no index has is no error
 * @param allowNone selecting nothing is no error
 * @param expands wildcards match open indexes, and every index is open
 * @param throughAliases an alias stands for its indexes, as it does except in changes to their
 *     names
 * @param unrestored it selects indexes that are still being restored too
 * @param unreadable it is no error to select an index whose definition cannot be read
 */
public record IndexExpression(
    List<String> parts,
    boolean ignoreUnavailable,
    boolean allowNone,
    boolean expands,
    boolean throughAliases,
    boolean unrestored,
    boolean unreadable) {
  /** The URL parameters that {@link #of} reads, and one for frozen indexes, which do not exist. */
  public static final List<String> PARAMETERS =
      List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

  private static final Set<String> STATES = Set.of("all", "open", "closed", "hidden", "none");
  private static final List<String> ALL = List.of("*");

  /** From the {@code index} placeholder, if there is one, and {@link #PARAMETERS}. */
  public static IndexExpression of(Params params) {
    return of(params, false);
  }

  static IndexExpression of(Params params, boolean ignoresByDefault) {
    List<String> parts = params.names("index");
    return new IndexExpression(
        parts.isEmpty() || parts.equals(List.of("_all")) ? ALL : parts,
        params.flag("ignore_unavailable", ignoresByDefault),
        params.flag("allow_no_indices", true),
        !params.has("expand_wildcards") || expandsOpen(params.list("expand_wildcards")),
        true,
        false,
        false);
  }

  /** These names, aliases and wildcards, with the usual options. */
  public static IndexExpression of(List<String> parts) {
    return of(parts, false);
  }

  public static IndexExpression of(List<String> parts, boolean ignoreUnavailable) {
    return new IndexExpression(
        parts.equals(List.of("_all")) ? ALL : parts,
        ignoreUnavailable,
        true,
        true,
        true,
        false,
        false);
  }

  /** The indexes of an action on aliases. */
  static IndexExpression concrete(List<String> parts) {
    return new IndexExpression(
        parts.equals(List.of("_all")) ? ALL : parts, false, false, true, false, false, true);
  }

  IndexExpression withoutAliases() {
    return new IndexExpression(
        parts, ignoreUnavailable, allowNone, expands, false, unrestored, unreadable);
  }

  /** For requests that read no listing. */
  public IndexExpression withUnrestored() {
    return new IndexExpression(
        parts, ignoreUnavailable, allowNone, expands, throughAliases, true, true);
  }

  /** For requests that need no index's settings or mappings. */
  public IndexExpression withUnreadable() {
    return new IndexExpression(
        parts, ignoreUnavailable, allowNone, expands, throughAliases, unrestored, true);
  }

  private static boolean expandsOpen(List<String> states) {
    if (!STATES.containsAll(states)) {
      throw ApiException.badRequest("No valid expand wildcard value " + states);
    }
    return states.contains("open") || states.contains("all");
  }

  /**
   * The indexes that it selects, in order of name. Throws a 404 if it names one that is not there,
   * and a 503 for one that cannot be read.
   */
  public List<OpenIndex> select(Catalog catalog) {
    List<OpenIndex> named = named(catalog);
    for (OpenIndex index : named) {
      if (!unreadable && UnreadableIndexes.includes(index)) {
        return named.stream()
            .filter(each -> !(ignoreUnavailable && UnreadableIndexes.includes(each)))
            .map(UnreadableIndexes::refuse)
            .toList();
      }
    }
    return named;
  }

  private List<OpenIndex> named(Catalog catalog) {
    List<OpenIndex> plain =
        parts.size() == 1 && throughAliases ? catalog.searched(parts.getFirst()) : List.of();
    if (!plain.isEmpty() && plain.getFirst().isWhole()) {
      return plain;
    }
    catalog.requireAllowed(parts);
    var selected = new TreeMap<String, List<Way>>();
    for (String part : parts) {
      boolean excludes = part.startsWith("-");
      boolean wildcard = part.indexOf('*') >= 0;
      String name = excludes ? part.substring(1) : part;
      if (name.isBlank()) {
        throw ApiException.badRequest("[index] has a blank name: " + parts);
      }
      List<Way> matched = expands || !wildcard ? matching(new Glob(name), catalog) : List.of();
      boolean barredAlias =
          matched.isEmpty() && catalog.resolve(name).stream().anyMatch(OpenIndex::isWhole);
      if (excludes && !barredAlias) {
        matched.forEach(
            way -> selected.computeIfPresent(way.index.name(), (_, ways) -> without(way, ways)));
      } else if (!excludes && ((wildcard ? allowNone : ignoreUnavailable) || !matched.isEmpty())) {
        matched.forEach(
            way -> selected.computeIfAbsent(way.index.name(), _ -> new ArrayList<>()).add(way));
      } else {
        throw barredAlias
            ? ApiException.badRequest(
                "The provided expression ["
                    + name
                    + "] matches an alias, specify the corresponding concrete indices instead.")
            : catalog.absent(part);
      }
    }
    if (selected.isEmpty() && !allowNone) {
      throw ApiException.noSuchIndex(String.join(",", parts));
    }
    return selected.values().stream()
        .map(ways -> OpenIndex.throughAny(ways.stream().map(Way::index).toList()))
        .toList();
  }

  /** An index as one of its names shows it. */
  private record Way(String name, OpenIndex index) {}

  /** Excluding a filtered alias leaves its index's other filters. Null stands for none. */
  private static @Nullable List<Way> without(Way excluded, List<Way> ways) {
    ways.removeIf(
        way ->
            excluded.index.filter() == null
                || way.index.filter() == null
                || way.name.equals(excluded.name));
    return ways.isEmpty() ? null : ways;
  }

  private List<Way> matching(Glob pattern, Catalog catalog) {
    return catalog.names().stream()
        .filter(name -> pattern.matches(name) && (throughAliases || catalog.index(name) != null))
        .flatMap(name -> catalog.searched(name).stream().map(index -> new Way(name, index)))
        .filter(way -> unrestored || way.index.isWhole())
        .toList();
  }

  /** As {@link #select}, but none in place of an error. */
  List<OpenIndex> selectQuietly(Catalog catalog) {
    try {
      return select(catalog);
    } catch (ApiException notFound) {
      return List.of();
    }
  }
}
