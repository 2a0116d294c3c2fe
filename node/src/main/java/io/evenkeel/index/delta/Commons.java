package io.evenkeel.index.delta;

import io.evenkeel.index.base.GrowingTerms;
import io.evenkeel.index.base.Region;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.schema.FieldTokens;
import java.util.HashMap;
import java.util.Map;

/** What a delta shares with the deltas of its nested objects: their memory, and their models. */
final class Commons {
  final Region region = new Region();
  private final GrowingTerms.Buffer buffer = new GrowingTerms.Buffer();
  private final Map<String, GrowingTerms.Model> models = new HashMap<>();
  private long heapBytes;

  /** How many terms all the fields have. */
  int terms;

  /** Has text fields follow those of a segment and of its nested objects. */
  void modelOn(Segment segment) {
    segment
        .termFields()
        .forEach((name, field) -> models.computeIfAbsent(name, _ -> GrowingTerms.Model.of(field)));
    segment.children().values().forEach(parts -> modelOn(parts.getFirst().segment()));
  }

  GrowingTerms newField(FieldTokens first) {
    return new GrowingTerms(region, buffer, first, models.get(first.field()));
  }

  void takeHeap(long bytes) {
    heapBytes += bytes;
  }

  long heapBytes() {
    return heapBytes + buffer.heapBytes() + 4L * terms; // Their order, once it is asked for.
  }
}
