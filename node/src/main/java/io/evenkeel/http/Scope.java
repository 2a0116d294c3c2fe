package io.evenkeel.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.ScopeFilter;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cluster that one user may see and change.
 *
 * @param indexes patterns for the names and aliases that it may use
 * @param filter the query that its listings match. It must not be changed
 * @param hidden patterns for the fields that it may neither read nor write
 * @param sharedScores whether its searches weigh words by the whole index in spite of a filter.
 *     That ranks better, but a score then tells how common a word is in others' listings. Turn it
 *     on where those counts are no secret. See journal/scoped-users.md
 */
public record Scope(
    String user,
    List<String> indexes,
    @Nullable JsonNode filter,
    List<String> hidden,
    boolean sharedScores) {
  private static final int MOST_PATTERNS = 256;

  public Scope {
    indexes = checked(indexes, "indexes");
    hidden = checked(Objects.requireNonNullElse(hidden, List.of()), "hidden fields");
    filter = filter == null || filter.isNull() ? null : filter;
    if (indexes.isEmpty() || indexes.contains("_all")) {
      throw new IllegalArgumentException("a scope needs names or patterns of indexes, such as *");
    } else if (filter != null && !(filter.isObject() && filter.size() == 1)) {
      throw new IllegalArgumentException("a filter must be one query, such as {\"term\": ...}");
    } else if (hidden.stream().anyMatch(field -> field.startsWith("_") || field.endsWith("."))) {
      throw new IllegalArgumentException("a hidden field cannot start with _ or end with a dot");
    }
  }

  private static List<String> checked(@Nullable List<String> patterns, String what) {
    if (patterns == null
        || patterns.size() > MOST_PATTERNS
        || patterns.stream()
            .anyMatch(
                each -> each.isEmpty() || !each.equals(each.strip()) || each.startsWith("-"))) {
      throw new IllegalArgumentException(
          "a scope takes up to %d %s, with no exclusion and no spaces around them"
              .formatted(MOST_PATTERNS, what));
    }
    return List.copyOf(patterns);
  }

  /** Why no index could keep its user to it, or null. */
  public @Nullable String problem() {
    String problem = filter == null ? null : ScopeFilter.problem(filter);
    return problem == null ? null : "its filter is refused: " + problem;
  }

  /** Whether it may use the name of an index or an alias. */
  public boolean allows(String name) {
    return indexes.stream().anyMatch(pattern -> new Glob(pattern).matches(name));
  }

  /**
   * Whether a write may make an index of that name. A name that is spelled out may be that of an
   * alias which is gone for now, and whose filter an index would not have.
   */
  public boolean allowsNew(String name) {
    return indexes.stream()
        .map(Glob::new)
        .anyMatch(glob -> !glob.isLiteral() && glob.matches(name));
  }

  /** A 403, whose reason follows the user's name. It is audited if it reaches the client. */
  public ApiException refusal(String reason) {
    return new Audit.Refusal(403, "the user [" + user + "] " + reason);
  }
}
