package io.evenkeel.query.parse;

import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a parser stands among the nested objects, and the inner hits that it has met. */
public final class Nesting {
  /**
   * The {@code inner_hits} of a nested query, whose options are yet to be read.
   *
   * @param levels the nested objects on the way from the listing to those that it shows
   * @param named the queries within it that have a {@code _name}
   * @param within those that are to be shown inside each of its hits
   */
  public record InnerHits(
      List<String> levels,
      Options options,
      Node query,
      Map<String, Node> named,
      List<InnerHits> within) {}

  private final Schema schema;
  private List<String> levels = List.of();
  private List<InnerHits> innerHits = List.of();

  Nesting(Schema schema) {
    this.schema = schema;
  }

  /** The nested objects that the parser is in, outermost first. */
  public List<String> levels() {
    return levels;
  }

  /** Parses something as being about the objects at the end of those levels. */
  public <T> T at(List<String> others, Supplier<T> parsing) {
    List<String> outer = levels;
    levels = others;
    T parsed = parsing.get();
    levels = outer;
    return parsed;
  }

  /** The levels of a path, or null unless it names a nested object. */
  public @Nullable List<String> levelsOf(String path) {
    List<String> all = schema.nestedAbove(path);
    return !all.isEmpty() && all.getLast().equals(path) ? all : null;
  }

  /** The paths that lead from where the parser is down to those levels. */
  public List<String> pathsTo(List<String> deeper) {
    if (deeper.size() <= levels.size() || !deeper.containsAll(levels)) {
      throw ApiException.badRequest(
          "the nested path [%s] is not within [%s]".formatted(deeper.getLast(), levels.getLast()));
    }
    return deeper.subList(levels.size(), deeper.size());
  }

  /** Returns the inner hits met since the last call. */
  public List<InnerHits> takeInnerHits() {
    List<InnerHits> taken = innerHits;
    innerHits = List.of();
    return taken;
  }

  boolean hasInnerHits() {
    return !innerHits.isEmpty();
  }

  void setInnerHits(List<InnerHits> met) {
    innerHits = met;
  }
}
