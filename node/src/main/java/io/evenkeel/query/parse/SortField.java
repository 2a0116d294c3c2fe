package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.util.function.Function;

/** A sort key, and how its values are written in a response and read from {@code search_after}. */
public record SortField(
    SortKey key, Function<SortValue, JsonNode> writer, Function<JsonNode, SortValue> reader) {}
