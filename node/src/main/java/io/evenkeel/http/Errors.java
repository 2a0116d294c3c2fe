package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns failures into OpenSearch's error JSON. */
public final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  /** Reasons quote the client's input, which can be as large as a body. */
  private static final int MAX_REASON_CHARS = 2000;

  private Errors() {}

  /** What to tell the client about a failure. An unexpected one is logged and becomes a 500. */
  public static ApiException explain(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof ApiException api) {
      return api;
    }
    if (cause instanceof TimeoutException) {
      return new ApiException(504, "timeout_exception", "the cluster did not answer in time");
    }
    LOG.error("A request failed unexpectedly", cause);
    return new ApiException(
        500, "exception", "internal error, see the router's log: " + cause.getClass().getName());
  }

  /** Writes {@code {"error": {...}, "status": N}}. */
  public static void write(JsonGenerator json, ApiException error) throws IOException {
    json.writeStartObject();
    writeErrorField(json, error);
    json.writeNumberField("status", error.status());
    json.writeEndObject();
  }

  /** Writes {@code "error": {"root_cause": [...], "type", "reason"}}. */
  public static void writeErrorField(JsonGenerator json, ApiException error) throws IOException {
    json.writeObjectFieldStart("error");
    json.writeArrayFieldStart("root_cause");
    writeCause(json, error);
    json.writeEndArray();
    writeTypeAndReason(json, error);
    json.writeEndObject();
  }

  /** Writes {@code {"type", "reason"}}. */
  public static void writeCause(JsonGenerator json, ApiException error) throws IOException {
    json.writeStartObject();
    writeTypeAndReason(json, error);
    json.writeEndObject();
  }

  /** The same as a tree. */
  public static ObjectNode cause(ApiException error) {
    return Json.object().put("type", error.type()).put("reason", shortReason(error));
  }

  private static void writeTypeAndReason(JsonGenerator json, ApiException error)
      throws IOException {
    json.writeStringField("type", error.type());
    json.writeStringField("reason", shortReason(error));
  }

  private static String shortReason(ApiException error) {
    String reason = error.reason();
    return reason.length() <= MAX_REASON_CHARS
        ? reason
        : reason.substring(0, MAX_REASON_CHARS) + "...";
  }
}
