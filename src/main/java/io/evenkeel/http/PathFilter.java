package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import io.evenkeel.schema.json.Glob;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code filter_path} parameter: dotted paths to keep, or with a leading minus to drop. A
 * {@code *} matches within a name, and a {@code **} matches any number of levels.
 */
final class PathFilter extends TokenFilter {
  /** What is left of each path at this depth. */
  private final Set<List<String>> paths;

  private final boolean keeps;

  private PathFilter(Set<List<String>> paths, boolean keeps) {
    this.paths = paths;
    this.keeps = keeps;
  }

  /** Wraps a generator so that only what the expressions select reaches it. */
  static JsonGenerator wrap(JsonGenerator target, List<String> expressions) {
    var kept = new LinkedHashSet<List<String>>();
    var dropped = new LinkedHashSet<List<String>>();
    for (String expression : expressions) {
      boolean drops = expression.startsWith("-");
      (drops ? dropped : kept).add(List.of(expression.substring(drops ? 1 : 0).split("\\.", -1)));
    }
    return wrap(wrap(target, kept, true), dropped, false);
  }

  private static JsonGenerator wrap(JsonGenerator target, Set<List<String>> paths, boolean keeps) {
    return paths.isEmpty()
        ? target
        : new FilteringGeneratorDelegate(
            target, new PathFilter(paths, keeps), Inclusion.INCLUDE_ALL_AND_PATH, true);
  }

  @Override
  public @Nullable TokenFilter includeProperty(String name) {
    var rest = new LinkedHashSet<List<String>>();
    for (List<String> path : paths) {
      advance(path, name, rest);
    }
    if (rest.contains(List.<String>of())) {
      return keeps ? INCLUDE_ALL : null;
    }
    if (rest.isEmpty()) {
      return keeps ? null : INCLUDE_ALL;
    }
    return new PathFilter(rest, keeps);
  }

  private static void advance(List<String> path, String name, Set<List<String>> rest) {
    for (int i = 0; i < path.size(); i++) {
      if (new Glob(path.get(i)).matches(name)) {
        rest.add(path.subList(i + 1, path.size()));
      }
      if (!path.get(i).equals("**")) {
        return;
      }
      rest.add(path.subList(i, path.size()));
    }
  }

  @Override
  protected boolean _includeScalar() {
    return !keeps;
  }
}
