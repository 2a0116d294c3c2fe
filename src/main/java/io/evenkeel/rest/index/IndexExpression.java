package io.evenkeel.rest.index;

import io.evenkeel.http.Params;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that a request names: names, wildcards and exclusions.
 *
 * @param ignoreUnavailable a name that is not the index's is no error
 * @param allowNone selecting nothing is no error
 * @param expands wildcards match open indexes, and the index is always open
 * @param throughAliases an alias stands for its index, as it does except in changes to its names
 */
public record IndexExpression(
    List<String> parts,
    boolean ignoreUnavailable,
    boolean allowNone,
    boolean expands,
    boolean throughAliases) {
  /** The URL parameters that {@link #of} reads. */
  public static final List<String> PARAMETERS =
      List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards");

  private static final Set<String> STATES = Set.of("all", "open", "closed", "hidden", "none");
  private static final List<String> ALL = List.of("*");

  /** From the {@code index} placeholder, if there is one, and {@link #PARAMETERS}. */
  public static IndexExpression of(Params params) {
    List<String> parts = params.list("index");
    return new IndexExpression(
        parts.isEmpty() || parts.equals(List.of("_all")) ? ALL : parts,
        params.flag("ignore_unavailable", false),
        params.flag("allow_no_indices", true),
        !params.has("expand_wildcards") || expandsOpen(params.list("expand_wildcards")),
        true);
  }

  /** The indexes of an action on aliases. */
  static IndexExpression concrete(List<String> parts) {
    return new IndexExpression(
        parts.equals(List.of("_all")) ? ALL : parts, false, false, true, false);
  }

  IndexExpression withoutAliases() {
    return new IndexExpression(parts, ignoreUnavailable, allowNone, expands, false);
  }

  private static boolean expandsOpen(List<String> states) {
    if (!STATES.containsAll(states)) {
      throw ApiException.badRequest("No valid expand wildcard value " + states);
    }
    return states.contains("open") || states.contains("all");
  }

  /** Whether it selects the cluster's index. Throws a 404 if it names one that is not there. */
  boolean selects(@Nullable IndexInfo index) {
    boolean selected = false;
    for (String part : parts) {
      boolean excludes = part.startsWith("-");
      boolean wildcard = part.indexOf('*') >= 0;
      if (index != null
          && (expands || !wildcard)
          && matches(new Glob(excludes ? part.substring(1) : part), index)) {
        selected = !excludes;
      } else if (!wildcard && !excludes && !ignoreUnavailable) {
        throw index != null && OpenIndex.answersTo(index, part)
            ? ApiException.badRequest(
                "The provided expression ["
                    + part
                    + "] matches an alias, specify the corresponding concrete indices instead.")
            : ApiException.noSuchIndex(part);
      }
    }
    if (!selected && !allowNone) {
      throw ApiException.noSuchIndex(String.join(",", parts));
    }
    return selected;
  }

  private boolean matches(Glob pattern, IndexInfo index) {
    return pattern.matches(index.name())
        || (throughAliases
            && OpenIndex.of(index)
                .schema()
                .aliases()
                .propertyStream()
                .anyMatch(alias -> pattern.matches(alias.getKey())));
  }

  /** As {@link #selects}, but false in place of a 404. */
  boolean selectsQuietly(@Nullable IndexInfo index) {
    try {
      return selects(index);
    } catch (ApiException notFound) {
      return false;
    }
  }
}
