package io.evenkeel.http;

import org.jspecify.annotations.Nullable;

/**
 * Who sent a request.
 *
 * @param user {@link #NOBODY} if no credentials were needed, or none were proved
 * @param scope null if the role covers the whole cluster
 */
public record Caller(String user, Role role, @Nullable Scope scope) {
  static final String NOBODY = "-";

  /** The sender of a probe, or of a request that is not yet admitted. */
  static final Caller STRANGER = new Caller(NOBODY, Role.READ, null);

  /** Any client of a router that has no credentials. */
  public static final Caller LOCAL = new Caller(NOBODY, Role.ADMIN, null);

  /** How its tasks' descriptions begin. It sees only the tasks that begin so. */
  public String taskMark() {
    return scope == null ? "" : "[" + user + "] ";
  }
}
