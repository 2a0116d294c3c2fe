package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/**
 * A nested object of a listing, as the index holds it and as the source gives it.
 *
 * @param children by path, the nested objects within it, in order
 */
public record NestedObject(
    JsonNode source, AnalysedListing values, Map<String, List<NestedObject>> children) {}
