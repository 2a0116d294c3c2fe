package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One requested aggregation. */
interface Aggregation {
  AggPlan plan();

  /** What {@code typed_keys} puts before its name. */
  String typeName();

  /** Writes the fields of its result. A null result means that no listing matched. */
  void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException;

  /**
   * What reads a number from its result for a {@code terms} aggregation to order by, or null if it
   * has none of that name. The name is empty for its only number.
   */
  default @Nullable ToDoubleFunction<@Nullable AggPartial> metric(String name) {
    return null;
  }
}
