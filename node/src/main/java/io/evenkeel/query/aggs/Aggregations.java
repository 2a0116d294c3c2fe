package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.runtime.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The named aggregations of a search, or of each bucket of another aggregation. */
public final class Aggregations {
  /** {@code meta} is echoed in the result. */
  record Named(String name, Aggregation aggregation, @Nullable JsonNode meta) {}

  public static final Aggregations NONE = new Aggregations(List.of(), null);

  private static final SerializedString DOC_COUNT = new SerializedString("doc_count");

  private final List<Named> all;
  private final @Nullable ShownKeys shownKeys;

  Aggregations(List<Named> all, @Nullable ShownKeys shownKeys) {
    this.all = all;
    this.shownKeys = shownKeys;
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** The place of the one with that name, or -1. */
  int placeOf(String name) {
    return Lists.map(all, Named::name).indexOf(name);
  }

  Aggregation get(int place) {
    return all.get(place).aggregation();
  }

  public List<AggPlan> plans() {
    return Lists.map(all, named -> named.aggregation().plan());
  }

  /** The {@link ShownKeys} to search again with, if the results lack some that they would show. */
  public Optional<Map<Integer, Set<String>>> keysWanted(List<AggPartial> results) {
    return shownKeys == null ? Optional.empty() : shownKeys.wanted(plans(), results);
  }

  /** Writes a field per aggregation. {@code results} is empty if no listing matched. */
  public void write(List<AggPartial> results, Rendering rendering, JsonGenerator json)
      throws IOException {
    for (int i = 0; i < all.size(); i++) {
      Named named = all.get(i);
      json.writeObjectFieldStart(
          rendering.typedKeys()
              ? named.aggregation().typeName() + "#" + named.name()
              : named.name());
      if (named.meta() != null) {
        json.writeFieldName("meta");
        json.writeRawValue(named.meta().toString());
      }
      named.aggregation().write(results.isEmpty() ? null : results.get(i), rendering, json);
      json.writeEndObject();
    }
  }

  /** Writes a bucket's count and the results of these aggregations within it. */
  void writeBucket(
      long count, List<List<AggPartial>> subs, int bucket, Rendering rendering, JsonGenerator json)
      throws IOException {
    writeBucket(count, subs.isEmpty() ? List.of() : subs.get(bucket), rendering, json);
  }

  void writeBucket(long count, List<AggPartial> within, Rendering rendering, JsonGenerator json)
      throws IOException {
    rendering.countBucket();
    json.writeFieldName(DOC_COUNT);
    json.writeNumber(count);
    write(within, rendering, json);
  }
}
