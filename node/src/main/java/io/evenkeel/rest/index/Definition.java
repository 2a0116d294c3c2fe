package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.Definitions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Surrogates;

/** What a new index is made of. */
record Definition(Schema schema, ObjectNode aliases) {
  /** Checks the body of a request to create one. An export's may be past today's limits. */
  static Definition of(ObjectNode request, boolean restored) {
    byte[] rest =
        Surrogates.escaped(request.deepCopy().without("aliases").toString()).getBytes(UTF_8);
    ObjectNode aliases = AliasChange.ofNewIndex(request.get("aliases"));
    return new Definition(
        Schema.parse(restored ? Definitions.defineRestored(rest) : Schema.define(rest)), aliases);
  }
}
