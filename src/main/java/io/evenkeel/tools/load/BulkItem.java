package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One write of a bulk request. It has an id, so sending it twice stores it once.
 *
 * @param version the number that an {@code EXTERNAL} or {@code EXPORTED} guard compares
 * @param source null for a delete
 */
record BulkItem(long line, String id, Guard guard, long version, byte @Nullable [] source) {
  /** What the write may replace. */
  enum Guard {
    /** Anything. */
    NONE,
    /** No listing. */
    ABSENT,
    /** A lower version. */
    EXTERNAL,
    /** Anything if it is a listing, and otherwise only an older delete. */
    EXPORTED
  }

  int bytes() {
    return source == null ? 0 : source.length;
  }

  BulkItem as(String newId, Guard newGuard) {
    return new BulkItem(line, newId, newGuard, version, source);
  }

  void writeTo(ByteArrayOutputStream body) {
    ObjectNode action = ClientJson.object();
    String verb = source == null ? "delete" : guard == Guard.ABSENT ? "create" : "index";
    ObjectNode target = action.putObject(verb).put("_id", id);
    if (guard == Guard.EXTERNAL || guard == Guard.EXPORTED) {
      target.put("version", version);
      target.put("version_type", guard == Guard.EXTERNAL ? "external" : "exported");
    }
    body.writeBytes(ClientJson.bytes(action));
    body.write('\n');
    if (source != null) {
      body.writeBytes(source);
      body.write('\n');
    }
  }
}
