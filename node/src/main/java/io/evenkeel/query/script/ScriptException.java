package io.evenkeel.query.script;

import io.evenkeel.runtime.ApiException;

/** A script that is refused, or that fails for some listing. */
public final class ScriptException extends ApiException {
  private static final long serialVersionUID = 1;

  public ScriptException(String reason) {
    super(400, "script_exception", reason);
  }

  static ScriptException unsupported(String what) {
    return new ScriptException("scripts do not support [%.100s]".formatted(what));
  }
}
