package io.evenkeel.http;

import io.evenkeel.wire.Hashes;
import java.util.regex.Pattern;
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

  private static final Pattern SCOPE_IN_MARK = Pattern.compile("^(\\[.*?)#\\p{XDigit}{16}] ");

  /**
   * How its tasks' descriptions begin. It sees only the tasks that begin so, and thus none that it
   * began under another scope.
   */
  public String taskMark() {
    return scope == null ? "" : "[%s#%016x] ".formatted(user, Hashes.of(scope.toString()));
  }

  /** A task's description without its scope's hash, by which a user could guess its filter. */
  public static String shown(String description) {
    return SCOPE_IN_MARK.matcher(description).replaceFirst("$1] ");
  }
}
