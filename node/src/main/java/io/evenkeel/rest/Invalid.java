package io.evenkeel.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import java.util.Set;

/** The 400s that several endpoints give, in OpenSearch's words. */
public final class Invalid {
  private Invalid() {}

  /** The request is well-formed but makes no sense. */
  public static ApiException request(String problem) {
    return new ApiException(
        400, "action_request_validation_exception", "Validation Failed: 1: " + problem + ";");
  }

  /** Refuses anything but an object whose fields are all known. */
  public static void refuseUnknownFields(String where, JsonNode object, Set<String> known) {
    if (!object.isObject()) {
      throw ApiException.badRequest(where + " must be an object");
    }
    object
        .fieldNames()
        .forEachRemaining(
            name -> {
              if (!known.contains(name)) {
                throw ApiException.badRequest(
                    where + " contains an unknown or unsupported parameter [" + name + "]");
              }
            });
  }
}
