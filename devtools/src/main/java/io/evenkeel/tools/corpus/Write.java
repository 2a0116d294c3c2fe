package io.evenkeel.tools.corpus;

/** One write to listing {@code number}. Its place in the stream is the listing's new revision. */
public record Write(Kind kind, long number, long revision) {
  public enum Kind {
    ADD,
    EDIT,
    DELETE
  }
}
