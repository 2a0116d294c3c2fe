package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * The run of mapping versions under which a write may have been checked. A change that cannot
 * matter to such a write extends the run, by a note in the definition. Dynamic fields are among
 * those, since the write would have had to add them itself, unless a null means something to them.
 * Any other change ends the run, by leaving the note as it is.
 */
public final class WritableVersions {
  private static final String NOTE = "writable_versions";
  private static final String NULL_VALUE = "null_value";

  private WritableVersions() {}

  /**
   * The changed definition, with the run extended if it reads listings as the earlier one did.
   * Every name that led writes to the index must still do so.
   *
   * @param mappingVersion the version that the changed definition will have
   */
  public static String extendedIfHarmless(Schema earlier, String changed, int mappingVersion) {
    Schema later = Schema.parse(changed);
    return earlier.problem() == null
            && later.problem() == null
            && reading(earlier).equals(reading(later))
        ? extended(earlier, later.definition(), mappingVersion)
        : changed;
  }

  /** The definition with its new dynamic fields. A null adds none, but one may be read by them. */
  static String withDynamicFields(Schema earlier, ObjectNode changed, int mappingVersion) {
    return changed.findValues(NULL_VALUE).size() > earlier.tree().findValues(NULL_VALUE).size()
        ? changed.toString()
        : extended(earlier, changed, mappingVersion);
  }

  static String extended(Schema earlier, ObjectNode changed, int mappingVersion) {
    changed
        .putObject(NOTE)
        .put("from", earlier.oldestWritable(mappingVersion - 1))
        .put("to", mappingVersion);
    return changed.toString();
  }

  static int oldest(JsonNode definition, int mappingVersion) {
    JsonNode run = definition.path(NOTE);
    return run.path("to").asInt() == mappingVersion ? run.path("from").asInt() : mappingVersion;
  }

  /** The definition without what no write reads. */
  private static JsonNode reading(Schema schema) {
    ObjectNode definition = schema.definition().remove(List.of("aliases", NOTE));
    definition.withObjectProperty("mappings").remove("_meta");
    definition.withObjectProperty("settings").retain("analysis", "mapping");
    Schema next = schema.next();
    return next == null ? definition : definition.set("next", reading(next));
  }
}
