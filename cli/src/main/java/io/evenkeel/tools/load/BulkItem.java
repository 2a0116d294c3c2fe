package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One write of a bulk request.
 *
 * @param version the number that an {@code EXTERNAL} or {@code EXPORTED} guard compares
 * @param source null for a delete
 */
record BulkItem(
    long line, String id, Guard guard, long version, byte @Nullable [] source, IdSource idSource) {
  BulkItem(long line, String id, Guard guard, long version, byte @Nullable [] source) {
    this(line, id, guard, version, source, new IdSource.Given());
  }

  /** What the write may replace. */
  enum Guard {
    /** Anything. */
    NONE,
    /** Only an equal listing. */
    EQUAL,
    /** A lower version. */
    EXTERNAL,
    /** Anything if it is a listing, and otherwise only an older delete. */
    EXPORTED
  }

  int bytes() {
    return source == null ? 0 : source.length;
  }

  BulkItem as(String newId, Guard newGuard) {
    return new BulkItem(line, newId, newGuard, version, source, idSource);
  }

  /** Whether its version keeps a second copy from undoing a later write. */
  boolean isSafeToRepeat() {
    return source == null || guard == Guard.EXTERNAL;
  }

  /** A write with a version can have no other condition, so it ignores what is expected. */
  void writeTo(ByteArrayOutputStream body, @Nullable Stored expected) {
    ObjectNode target = ClientJson.object().put("_id", id);
    String verb = source == null ? "delete" : "index";
    if (guard == Guard.EXTERNAL || guard == Guard.EXPORTED) {
      target.put("version", version);
      target.put("version_type", guard == Guard.EXTERNAL ? "external" : "exported");
    } else if (expected != null && expected.found()) {
      target.put("if_seq_no", expected.seqNo()).put("if_primary_term", expected.term());
    } else if (expected != null) {
      verb = "create";
    }
    body.writeBytes(ClientJson.bytes(ClientJson.object().set(verb, target)));
    body.write('\n');
    if (source != null) {
      body.writeBytes(source);
      body.write('\n');
    }
  }
}
