package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One requested aggregation. */
interface Aggregation {
  AggPlan plan();

  /** What {@code typed_keys} puts before its name. */
  String typeName();

  /** Writes the fields of its result. A null result means that no listing matched. */
  void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException;
}
