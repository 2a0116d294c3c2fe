package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation whose buckets are known in advance: ranges or filters.
 *
 * @param labels one per bucket of the plan. Each is made when it is written, since it can take far
 *     more memory than the request did
 */
record FixedBuckets(
    String typeName, AggPlan plan, Layout layout, List<Supplier<Label>> labels, Aggregations subs)
    implements Aggregation {
  /** One bucket on its own, an object of buckets by key, or an array of them. */
  enum Layout {
    SINGLE,
    KEYED,
    ARRAY
  }

  /** A bucket's key, and the fields that describe it. */
  record Label(String key, ObjectNode fields) {}

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    var buckets =
        result == null
            ? new AggPartial.Buckets(new long[labels.size()], List.of())
            : (AggPartial.Buckets) result;
    switch (layout) {
      case SINGLE -> subs.writeBucket(buckets.counts()[0], buckets.subs(), 0, rendering, json);
      case KEYED -> {
        json.writeObjectFieldStart("buckets");
        writeEach(buckets, rendering, json);
        json.writeEndObject();
      }
      case ARRAY -> {
        json.writeArrayFieldStart("buckets");
        writeEach(buckets, rendering, json);
        json.writeEndArray();
      }
    }
  }

  private void writeEach(AggPartial.Buckets buckets, Rendering rendering, JsonGenerator json)
      throws IOException {
    for (int i = 0; i < labels.size(); i++) {
      Label label = labels.get(i).get();
      if (layout == Layout.KEYED) {
        json.writeFieldName(label.key());
      }
      json.writeStartObject();
      for (Map.Entry<String, JsonNode> field : label.fields().properties()) {
        if (field.getValue().isNumber()) {
          json.writeNumberField(field.getKey(), field.getValue().doubleValue());
        } else {
          json.writeStringField(field.getKey(), field.getValue().textValue());
        }
      }
      subs.writeBucket(buckets.counts()[i], buckets.subs(), i, rendering, json);
      json.writeEndObject();
    }
  }
}
