package io.evenkeel.runtime;

/** A failure that a person can act on. The command line prints its message and nothing else. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CommandException(String sentence) {
    super(sentence);
  }

  public CommandException(String sentence, Throwable cause) {
    super(sentence, cause);
  }
}
