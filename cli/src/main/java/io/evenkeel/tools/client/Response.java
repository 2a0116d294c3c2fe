package io.evenkeel.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import java.io.UncheckedIOException;

/** A whole HTTP reply, whatever its status. */
public record Response(int status, byte[] body) {
  public boolean ok() {
    return status / 100 == 2;
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /** Parses the body anew on each call. */
  public JsonNode json() {
    return ClientJson.parse(body);
  }

  /** Returns this reply if it is a success, and otherwise throws the cluster's reason. */
  public Response orThrow() {
    if (ok()) {
      return this;
    }
    String hint = status == 401 ? " Pass --credentials FILE." : "";
    throw new CommandException(
        "The cluster answered " + status + ": " + reason().replaceFirst("\\.?$", ".") + hint);
  }

  /** The reason in an error reply. */
  public String reason() {
    try {
      JsonNode error = json().path("error");
      return error.isTextual() ? error.asText() : error.path("reason").asText("no reason given");
    } catch (UncheckedIOException notJson) {
      return "the reply is not JSON";
    }
  }

  @Override
  public String toString() {
    return status + " " + text();
  }
}
