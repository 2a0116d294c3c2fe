package io.evenkeel.http;

import io.evenkeel.runtime.Permit;

/** The credentials that a request came with. Work that can outlast them asks again. */
@FunctionalInterface
public interface Key {
  /** For a request that needed none. */
  Key NONE = () -> true;

  /** Whether they still prove the same user, with the same role and scope. Any thread may ask. */
  boolean holds();

  /** Throws a 401 unless it {@link #holds}. */
  default void require() {
    if (!holds()) {
      throw new Audit.Refusal(
          401, "the password has been dropped, or its user changed, since the request came");
    }
  }

  /** Ends a pause. */
  default Permit permit() {
    return () -> holds() ? Permit.State.HOLDS : Permit.State.ENDED;
  }
}
