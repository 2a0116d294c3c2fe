package io.evenkeel.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Errors;
import io.evenkeel.http.RestResponse;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.Shards;
import java.io.IOException;
import java.util.List;

/**
 * The outcomes of one request's actions, as a response.
 *
 * @param forcedRefresh the client asked for {@code refresh=true}
 * @param unrefreshed the servers that did not confirm the refresh that the client asked for
 */
record WriteResponse(
    List<Action> actions,
    List<ActionResult> outcomes,
    boolean forcedRefresh,
    List<Shards.Failure> unrefreshed) {
  /** The response to a request for one action. A failure is thrown, so that no filter hides it. */
  RestResponse single() {
    return switch (outcomes.getFirst()) {
      case ActionResult.Failed failed -> throw failed.error();
      case ActionResult.Done done ->
          RestResponse.object(done.status(), json -> writeFields(json, actions.getFirst(), done));
    };
  }

  RestResponse bulk(long tookMillis) {
    return RestResponse.object(
        200,
        json -> {
          json.writeNumberField("took", tookMillis);
          json.writeBooleanField(
              "errors", outcomes.stream().anyMatch(ActionResult.Failed.class::isInstance));
          json.writeArrayFieldStart("items");
          for (int i = 0; i < actions.size(); i++) {
            writeItem(json, actions.get(i), outcomes.get(i));
          }
          json.writeEndArray();
        });
  }

  private void writeItem(JsonGenerator json, Action action, ActionResult outcome)
      throws IOException {
    json.writeStartObject();
    json.writeObjectFieldStart(action.type().label());
    writeFields(json, action, outcome);
    json.writeNumberField("status", outcome.status());
    json.writeEndObject();
    json.writeEndObject();
  }

  private void writeFields(JsonGenerator json, Action action, ActionResult outcome)
      throws IOException {
    json.writeStringField(
        "_index", outcome instanceof ActionResult.Done done ? done.index() : action.index());
    json.writeStringField("_id", action.id());
    switch (outcome) {
      case ActionResult.Done done -> writeDone(json, done);
      case ActionResult.Failed failed -> {
        json.writeFieldName("error");
        Errors.writeCause(json, failed.error());
      }
    }
  }

  private void writeDone(JsonGenerator json, ActionResult.Done done) throws IOException {
    boolean wrote = done.copies() > 0;
    json.writeNumberField("_version", done.version());
    json.writeStringField("result", done.result());
    if (forcedRefresh && wrote && unrefreshed.isEmpty()) {
      json.writeBooleanField("forced_refresh", true);
    }
    // Every copy has the write, whatever became of the refresh.
    new Shards(done.copies(), done.copies(), wrote ? unrefreshed : List.of())
        .write(json, done.index(), false);
    ReadEndpoints.writePosition(json, done.seqNo(), done.term());
    byte[] source = done.source();
    if (source != null) {
      json.writeObjectFieldStart("get");
      ReadEndpoints.writePosition(json, done.seqNo(), done.term());
      json.writeBooleanField("found", true);
      RawJson.writeField(json, "_source", source);
      json.writeEndObject();
    }
  }
}
