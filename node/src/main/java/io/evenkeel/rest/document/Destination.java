package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.Condition;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Invalid;
import io.evenkeel.store.Listing;
import java.util.Set;

/**
 * Where a reindex writes, and on what condition.
 *
 * @param index a name or an alias
 * @param createsOnly whether a listing that is there already is a conflict
 * @param versionType as in a write. Unless it is {@code internal}, each copy takes its original's
 *     version as an external one
 * @param filter the part of each source to copy
 */
public record Destination(
    String index, boolean createsOnly, String versionType, SourceFilter filter) {
  /** Reads a request's {@code dest}. */
  public static Destination parse(JsonNode dest, SourceFilter filter) {
    if (!dest.path("index").isTextual()) {
      throw Invalid.request("index must be specified");
    }
    if (!filter.enabled()) {
      throw Invalid.request("_source:false is not supported in this context");
    }
    Invalid.refuseUnknownFields("[dest]", dest, Set.of("index", "op_type", "version_type"));
    Params params = Json.scalars(dest);
    var destination =
        new Destination(
            params.require("index"),
            Action.Type.indexOrCreate(params) == Action.Type.CREATE,
            Action.versionType(params),
            filter);
    if (destination.createsOnly && !destination.versionType.equals("internal")) {
      throw Invalid.request(
          "create operations only support internal versioning. use index instead");
    }
    return destination;
  }

  Action copyOf(Listing original, byte[] source) {
    Condition condition =
        versionType.equals("internal")
            ? Condition.NONE
            : new Condition.External(original.version(), versionType.equals("external_gte"));
    return new Action(
        createsOnly ? Action.Type.CREATE : Action.Type.INDEX,
        index,
        original.id(),
        condition,
        Bytes.of(filter.apply(source)),
        0);
  }
}
