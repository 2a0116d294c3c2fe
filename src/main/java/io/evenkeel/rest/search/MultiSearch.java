package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Lines;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Splits an {@code _msearch} into its searches: a header line and a body line each. */
final class MultiSearch {
  /** The {@code params} are the URL's, overridden by the header line's. */
  record Item(Params params, Bytes body) {}

  private static final Set<String> HEADER_FIELDS =
      Stream.concat(Searcher.PARAMETERS.stream(), Stream.of("index")).collect(Collectors.toSet());

  private MultiSearch() {}

  static List<Item> parse(RestRequest request) {
    var lines = new Lines(request.requiredBody(), "msearch");
    var items = new ArrayList<Item>();
    while (lines.hasNext()) {
      Bytes header = lines.next();
      if (lines.hasNext()) {
        items.add(new Item(params(header.json(), request.params()), lines.next()));
      } else if (header.length() > 0) {
        throw ApiException.badRequest(
            "no search follows the header on line [" + lines.number() + "]");
      }
      if (items.size() > Limits.MULTI_SEARCH_ITEMS) {
        throw ApiException.badRequest(
            "an _msearch may have at most " + Limits.MULTI_SEARCH_ITEMS + " searches");
      }
    }
    if (items.isEmpty()) {
      throw Invalid.request("no requests added");
    }
    return items;
  }

  private static Params params(ObjectNode header, Params defaults) {
    Invalid.refuseUnknownFields("the msearch header", header, HEADER_FIELDS);
    var values = new HashMap<>(defaults.values());
    header.forEachEntry(
        (name, value) ->
            values.put(
                name,
                value.isArray()
                    ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                    : value.asText()));
    return new Params(values);
  }
}
