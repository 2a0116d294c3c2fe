package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.util.stream.IntStream;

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

  /** Whether it has done nothing but add to numbers of that listing, and not to strings. */
  boolean addsTo(JsonNode before) {
    return script.onlyAdds() && differsInNumbers(before, edit.source());
  }

  private static boolean differsInNumbers(JsonNode before, JsonNode after) {
    if (before.isObject()) {
      return before.size() == after.size()
          && before
              .propertyStream()
              .allMatch(field -> differsInNumbers(field.getValue(), after.path(field.getKey())));
    } else if (before.isArray()) {
      return IntStream.range(0, before.size())
          .allMatch(at -> differsInNumbers(before.get(at), after.path(at)));
    }
    return before.equals(after) || (before.isNumber() && after.isNumber());
  }
}
