package io.evenkeel.runtime;

/** A failure to report to the client: an HTTP status, OpenSearch's error type, and the cause. */
public class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public static final String NO_SUCH_INDEX = "index_not_found_exception";

  private final int status;
  private final String type;
  private final String reason;

  public ApiException(int status, String type, String reason) {
    super(reason, null, false, false);
    this.status = status;
    this.type = type;
    this.reason = reason;
  }

  /** A 400 of type {@code illegal_argument_exception}. */
  public static ApiException badRequest(String reason) {
    return new ApiException(400, "illegal_argument_exception", reason);
  }

  /** A 429: the work was refused because too much is waiting, and may be sent again. */
  public static ApiException overloaded(String reason) {
    return new ApiException(429, "rejected_execution_exception", reason);
  }

  /** A 404 for anything but an index. */
  public static ApiException notFound(String reason) {
    return new ApiException(404, "resource_not_found_exception", reason);
  }

  /** The 404 for an index. */
  public static ApiException noSuchIndex(String name) {
    return new ApiException(404, NO_SUCH_INDEX, "no such index [" + name + "]");
  }

  /** A 409: the listing is not at the version that the request named. */
  public static ApiException conflict(String reason) {
    return new ApiException(409, "version_conflict_engine_exception", reason);
  }

  /** A 413: the request, or a part of it, is past a limit. */
  public static ApiException tooLarge(String reason) {
    return new ApiException(413, "content_too_long_exception", reason);
  }

  /** A 503: no server that holds the data answered in time. */
  public static ApiException unanswered(String reason) {
    return new ApiException(503, "no_shard_available_action_exception", reason);
  }

  /** A 503: this router's map is not far enough on to serve the request. */
  public static ApiException blocked(String reason) {
    return new ApiException(503, "cluster_block_exception", reason);
  }

  public int status() {
    return status;
  }

  public String type() {
    return type;
  }

  public String reason() {
    return reason;
  }
}
