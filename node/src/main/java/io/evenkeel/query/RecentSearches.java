package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives what {@link SearchParser#search} does, with less work for what has come before: none for a
 * whole body, and only that of the query for a {@link Template}. Thread-safe.
 */
public final class RecentSearches {
  private static final int LONGEST_BYTES = 4096;

  /** What a plain parser reads a body with. All but the name go by their identity. */
  private record Reading(
      Map<String, String> registry,
      String index,
      Schema schema,
      @Nullable TermStatistics statistics) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Reading that
          && registry == that.registry
          && schema == that.schema
          && statistics == that.statistics
          && index.equals(that.index);
    }

    @Override
    public int hashCode() {
      return index.hashCode();
    }
  }

  /** It has no template if the text can be none. */
  private record Tried(@Nullable Template template) {}

  private final Recent<SearchRequest> wholes = new Recent<>(1 << 12);
  private final Recent<Tried> templates = new Recent<>(1 << 11);

  /**
   * Reads a search.
   *
   * @param registry that of the cluster's map, which holds whatever else a search can name, and is
   *     another object after any change. It is read before this call
   */
  public SearchRequest read(
      SearchParser parser,
      Map<String, String> registry,
      byte[] body,
      Map<String, String> parameters) {
    if (body.length > LONGEST_BYTES || !parser.isPlain(parameters)) {
      return parser.search(body, parameters);
    }
    var reading = new Reading(registry, parser.index(), parser.schema(), parser.statistics());
    Recent<SearchRequest>.Place place = wholes.meet(body);
    SearchRequest known = place == null ? null : place.get(reading);
    if (known != null) {
      return known;
    }
    SearchParser.Read read = read(parser, registry, body);
    if (place != null && read.isShareable()) {
      place.put(reading, read.request());
    }
    return read.request();
  }

  private SearchParser.Read read(SearchParser parser, Map<String, String> registry, byte[] body) {
    QuerySpan span = QuerySpan.in(body);
    Template template = span == null ? null : template(parser, registry, span.rest(body));
    if (span != null && template != null) {
      SearchParser.Read common = parser.readCommon(body, span, template);
      if (common != null) {
        return common;
      }
      try {
        JsonNode query = StrictJson.object(body, span.from(), span.to(), "parsing_exception");
        return parser.read(template.with(query), template);
      } catch (ApiException _) {
        // Only the whole body says which of its errors comes first.
      }
    }
    return parser.read(SearchBody.ofSearch(body, Map.of()), null);
  }

  private @Nullable Template template(
      SearchParser parser, Map<String, String> registry, byte[] rest) {
    Recent<Tried>.Place place = templates.meet(rest);
    if (place == null) {
      return null;
    }
    var reading = new Reading(registry, parser.index(), parser.schema(), null);
    Tried tried = place.get(reading);
    if (tried == null) {
      tried = new Tried(parser.template(rest));
      place.put(reading, tried);
    }
    return tried.template;
  }
}
