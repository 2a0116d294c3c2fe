package io.evenkeel.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;

/**
 * One HTTP request. A body may be given as bytes, as a string of JSON, or as anything that Jackson
 * can write.
 *
 * @param path starts with a slash and is already escaped: see {@link #escape}
 */
public record Request(
    String method, String path, byte[] body, String contentType, Duration timeout) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  public static Request get(String path) {
    return of("GET", path, new byte[0]);
  }

  public static Request head(String path) {
    return of("HEAD", path, new byte[0]);
  }

  public static Request delete(String path) {
    return of("DELETE", path, new byte[0]);
  }

  public static Request post(String path) {
    return of("POST", path, new byte[0]);
  }

  public static Request post(String path, Object body) {
    return of("POST", path, body);
  }

  public static Request put(String path, Object body) {
    return of("PUT", path, body);
  }

  /** A POST of newline-delimited JSON, for {@code _bulk} and {@code _msearch}. */
  public static Request ndjson(String path, Object lines) {
    return new Request("POST", path, bytes(lines), "application/x-ndjson", DEFAULT_TIMEOUT);
  }

  public static Request of(String method, String path, Object body) {
    return new Request(method, path, bytes(body), "application/json", DEFAULT_TIMEOUT);
  }

  public Request withTimeout(Duration newTimeout) {
    return new Request(method, path, body, contentType, newTimeout);
  }

  /** Escapes an id, a name or a parameter's value for use in a path. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static byte[] bytes(Object body) {
    return switch (body) {
      case byte[] bytes -> bytes;
      case CharSequence json -> json.toString().getBytes(UTF_8);
      default -> ClientJson.bytes(body);
    };
  }
}
