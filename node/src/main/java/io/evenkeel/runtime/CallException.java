package io.evenkeel.runtime;

/** A call that got no reply. The other node may or may not have acted on the request. */
public final class CallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why there is no reply. */
  public enum Kind {
    TIMED_OUT,
    UNREACHABLE,
    /** The other node's handler threw. */
    FAILED
  }

  private final Kind kind;

  CallException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
