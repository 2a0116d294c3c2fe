package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * @param onSomeServers whether it searches the listings of only some servers
 * @param shownKeys null unless an earlier try made too many buckets on a server, so that this one
 *     makes fewer. Then the keys that each facet in order of a metric is known to show
 * @param lookedUp the values of those of its lookups that have been read
 */
public record Circumstances(
    @Nullable JsonNode filter,
    Function<String, JsonNode> pipelines,
    List<Preliminaries.Finding> findings,
    List<Expansions.Known> expansions,
    Purpose purpose,
    boolean onSomeServers,
    @Nullable Map<Integer, Set<String>> shownKeys,
    Map<TermsLookup, List<String>> lookedUp) {

  /** What the matches are for. */
  public enum Purpose {
    SEARCH,
    /** A scroll or a point in time, whose later pages have only what its id holds. */
    SCROLL,
    /** A write by query, whose matches must rest on no estimate. */
    WRITE
  }

  public static final Circumstances NONE =
      new Circumstances(
          null,
          _ -> StrictJson.newObject(),
          List.of(),
          List.of(),
          Purpose.SEARCH,
          false,
          null,
          Map.of());

  /** Whether they are those of a first try at a search of a whole index. */
  public boolean arePlain() {
    return filter == null
        && findings.isEmpty()
        && expansions.isEmpty()
        && purpose == Purpose.SEARCH
        && !onSomeServers
        && shownKeys == null
        && lookedUp.isEmpty();
  }

  public Circumstances withPurpose(Purpose other) {
    return new Circumstances(
        filter, pipelines, findings, expansions, other, onSomeServers, shownKeys, lookedUp);
  }

  public Circumstances withEarlier(Preliminaries.Finding finding) {
    return new Circumstances(
        filter,
        pipelines,
        Stream.concat(Stream.of(finding), findings.stream()).toList(),
        expansions,
        purpose,
        onSomeServers,
        shownKeys,
        lookedUp);
  }

  public Circumstances withExpansions(List<Expansions.Known> more) {
    return new Circumstances(
        filter,
        pipelines,
        findings,
        Stream.concat(more.stream(), expansions.stream()).toList(),
        purpose,
        onSomeServers,
        shownKeys,
        lookedUp);
  }

  public Circumstances withSomeServers() {
    return new Circumstances(
        filter, pipelines, findings, expansions, purpose, true, shownKeys, lookedUp);
  }

  public Circumstances withFewerBuckets(Map<Integer, Set<String>> keys) {
    return new Circumstances(
        filter, pipelines, findings, expansions, purpose, onSomeServers, keys, lookedUp);
  }

  public Circumstances withLookedUp(Map<TermsLookup, List<String>> values) {
    return new Circumstances(
        filter, pipelines, findings, expansions, purpose, onSomeServers, shownKeys, values);
  }
}
