package io.evenkeel.rest.spec;

/** How one of OpenSearch's tests ended. */
record Verdict(Kind kind, String detail) {
  enum Kind {
    PASSED,
    /** A step got a 400 that names something as unsupported. */
    REFUSED,
    /** A step got another answer than OpenSearch gives. */
    DIFFERS,
    /** The test is for other versions, or needs more of a test runner than this one has. */
    SKIPPED
  }

  /** Ends a test early. */
  static final class Stop extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Kind kind;

    Stop(Kind kind, String detail) {
      super(detail.replaceAll("\\s+", " "), null, false, false);
      this.kind = kind;
    }

    Verdict verdict() {
      return new Verdict(kind, getMessage());
    }
  }
}
