package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.analysis.Budget;
import org.jspecify.annotations.Nullable;

/** A listing as read by an edition that is being built, which may yet have to map its fields. */
public final class TrialReading {
  private final ValueCollector values;
  private final @Nullable JsonNode unmapped;

  /**
   * Throws a 400 that names any value which does not fit. Only a write must obey {@code strict}.
   */
  public TrialReading(Schema edition, byte[] source, int mappingVersion, boolean isWrite) {
    var dynamic = new DynamicFields(edition);
    values =
        edition
            .sources()
            .read(
                source,
                mappingVersion,
                true,
                Budget.For.LISTING,
                ValueCollector::new,
                (parent, name, value) -> {
                  if (isWrite || parent.dynamic() == Mapped.Dynamic.TRUE) {
                    dynamic.found(parent, name, value);
                  }
                });
    unmapped = dynamic.inferred();
  }

  public AnalysedListing analysed() {
    return values.finish();
  }

  /** Mappings for the values that its dynamic objects passed over, or null if there are none. */
  public @Nullable JsonNode unmapped() {
    return unmapped;
  }
}
