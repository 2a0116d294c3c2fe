package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a search is read with, beside its own text and its index's definition.
 *
 * @param filter the query that the aliases which it came through narrow the index to
 * @param pipelines gives the stored search pipeline of a name, or throws
 * @param findings those of the {@link Preliminaries} that have run so far
 * @param expansions those of its words that are known
 */
public record Circumstances(
    @Nullable JsonNode filter,
    Function<String, JsonNode> pipelines,
    List<Preliminaries.Finding> findings,
    List<Expansions.Known> expansions) {
  public static final Circumstances NONE =
      new Circumstances(null, _ -> StrictJson.newObject(), List.of(), List.of());

  public Circumstances withEarlier(Preliminaries.Finding finding) {
    return new Circumstances(
        filter,
        pipelines,
        Stream.concat(Stream.of(finding), findings.stream()).toList(),
        expansions);
  }

  public Circumstances withExpansions(List<Expansions.Known> more) {
    return new Circumstances(
        filter, pipelines, findings, Stream.concat(more.stream(), expansions.stream()).toList());
  }
}
