package io.evenkeel.query.script;

import io.evenkeel.runtime.ApiException;
import java.util.function.Supplier;

/** A script that is refused, or that fails for some listing. */
public final class ScriptException extends ApiException {
  private static final long serialVersionUID = 1;

  public ScriptException(String reason) {
    super(400, "script_exception", reason);
  }

  /**
   * Gives what some work on a script gives. Whatever it throws is the request's error, since a user
   * has chosen what runs. Only the failure's type is told, as its message could show a value.
   */
  static <T> T guarding(Supplier<T> work) {
    try {
      return work.get();
    } catch (ApiException failure) {
      throw failure;
    } catch (RuntimeException | StackOverflowError failure) {
      throw new ScriptException(
          "the script has failed with a [" + failure.getClass().getSimpleName() + "]");
    }
  }

  static ScriptException unsupported(String what) {
    return new ScriptException("scripts do not support [%.100s]".formatted(what));
  }
}
