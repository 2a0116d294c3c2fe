package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.replication.Fields;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;

/** What a script has made of one listing. */
record ScriptedEdit(UpdateScript script, UpdateScript.Context context, UpdateScript.Edit edit) {
  static ScriptedEdit of(UpdateScript script, UpdateScript.Context context, ObjectNode listing) {
    return new ScriptedEdit(script, context, script.run(listing, context, UpdateScript.MOST_WORK));
  }

  /** An {@code _update} reports a script's errors under another type than a search does. */
  static ApiException inUpdate(ScriptException failure) {
    return ApiException.badRequest("failed to execute script: " + failure.reason());
  }

  boolean writes() {
    return edit.op().equals(context.isNew() ? "create" : "index");
  }

  boolean deletes() {
    return edit.op().equals("delete") && !context.isNew();
  }

  Bytes source() {
    return Bytes.of(StrictJson.bytes(edit.source()))
        .atMost(Limits.LISTING_BYTES, "the updated listing");
  }

  Fields fields() {
    return deletes() ? Fields.touched(null, 0) : Fields.touched(edit.touched(), script.family());
  }
}
