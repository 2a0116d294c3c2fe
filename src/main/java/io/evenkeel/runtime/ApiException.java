package io.evenkeel.runtime;

/** A failure to report to the client: an HTTP status, OpenSearch's error type, and the cause. */
public class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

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
