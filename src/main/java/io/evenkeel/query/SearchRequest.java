package io.evenkeel.query;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.aggs.Aggregations;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.render.Highlighter;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed search. Each {@code write} method writes one field with its name, or nothing if the
 * search did not ask for it.
 *
 * @param plan its {@code topN} is {@code from + size}
 * @param timeout how long the client wants to wait for servers, if it said
 */
public record SearchRequest(
    Plan plan,
    int from,
    int size,
    SourceFilter source,
    Shown shown,
    List<SortField> sortFields,
    @Nullable Highlighter highlighter,
    Aggregations aggregations,
    @Nullable Duration timeout) {
  /** Optional parts of a response: {@code hits.total}, and each hit's version and sequence. */
  public record Shown(boolean total, boolean version, boolean seqNoAndTerm) {}

  /** Writes the hit's values for the first {@code count} sort fields. */
  public void writeSort(Hit hit, int count, JsonGenerator json) throws IOException {
    if (count <= 0) {
      return;
    }
    json.writeArrayFieldStart("sort");
    for (int i = 0; i < Math.min(count, sortFields.size()); i++) {
      JsonNode value = sortFields.get(i).writer().apply(hit.sort().get(i));
      if (value.isTextual() || value.isNull()) {
        json.writeString(value.textValue());
      } else if (value.isIntegralNumber()) {
        json.writeNumber(value.longValue());
      } else if (value.isFloat()) {
        json.writeNumber(value.floatValue());
      } else {
        json.writeNumber(value.doubleValue());
      }
    }
    json.writeEndArray();
  }

  /** {@code source} is the listing's whole source. */
  public void writeHighlight(byte[] source, JsonGenerator json) throws IOException {
    Map<String, List<String>> fields =
        highlighter == null ? Map.of() : highlighter.highlight(source);
    if (fields.isEmpty()) {
      return;
    }
    json.writeObjectFieldStart("highlight");
    for (Map.Entry<String, List<String>> field : fields.entrySet()) {
      json.writeFieldName(field.getKey());
      json.writeArray(field.getValue().toArray(String[]::new), 0, field.getValue().size());
    }
    json.writeEndObject();
  }

  public void writeAggregations(Partial merged, boolean typedKeys, JsonGenerator json)
      throws IOException {
    if (!aggregations.isEmpty()) {
      json.writeObjectFieldStart("aggregations");
      aggregations.write(merged.aggs(), typedKeys, json);
      json.writeEndObject();
    }
  }
}
