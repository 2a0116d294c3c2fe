package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides who sent a request, from its headers alone. One per connection, since a client repeats
 * the same headers and the last verdict can be reused.
 *
 * <p>A browser will send requests to loopback, and with remembered credentials, for any page. So a
 * request from another origin is always refused. Without credentials, so is one addressed to a name
 * that is not loopback's, which is how a page would arrive by rebinding its own DNS name.
 */
final class Gate {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1]|\\[(0:){7}1])(:\\d{1,5})?");

  private final @Nullable Supplier<Credentials> credentials;
  private final String client;
  private @Nullable Credentials admittedBy;
  private @Nullable String admittedHeader;
  private Caller admitted = Caller.STRANGER;
  private Key key = Key.NONE;

  Gate(@Nullable Supplier<Credentials> credentials, String client) {
    this.client = client;
    this.credentials = credentials;
  }

  /** The address that the connection comes from. */
  String client() {
    return client;
  }

  /** Returns the sender, or throws a 401 or 403. */
  @SuppressWarnings("ReferenceEquality") // Each reading of the file is a new object.
  Caller admit(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    refuseOtherOrigins(headers.get(HttpHeaderNames.ORIGIN), host);
    String proof = credentials == null ? host : headers.get(HttpHeaderNames.AUTHORIZATION, "");
    Credentials users = credentials == null ? null : credentials.get();
    if (!proof.equals(admittedHeader) || users != admittedBy) {
      admitted = users == null ? onLoopback(proof) : proven(users, proof);
      key = credentials == null ? Key.NONE : keyOf(admitted, proof, users, credentials);
      admittedBy = users;
      admittedHeader = proof;
    }
    return admitted;
  }

  /** That of the last request that was admitted. */
  Key key() {
    return key;
  }

  @SuppressWarnings("ReferenceEquality")
  private static Key keyOf(
      Caller caller, String proof, @Nullable Credentials provenBy, Supplier<Credentials> latest) {
    return () -> {
      Credentials users = latest.get();
      return users == provenBy
          || (caller.equals(users.callerOf(proof)) && !users.isShutOut(caller.user()));
    };
  }

  /** Whether any request so far came from someone who is let in. */
  boolean hasAdmitted() {
    return admittedHeader != null;
  }

  private void refuseOtherOrigins(@Nullable String origin, String host) {
    if (origin != null
        && !origin.equalsIgnoreCase((credentials == null ? "http://" : "https://") + host)) {
      throw forbidden("requests from web pages of another origin [" + origin + "] are refused");
    }
  }

  private static Caller onLoopback(String host) {
    if (!LOOPBACK_HOST.matcher(host).matches()) {
      throw forbidden(
          "a router without credentials answers only to localhost or a loopback address, not to host ["
              + host
              + "]");
    }
    return Caller.LOCAL;
  }

  private static Caller proven(Credentials credentials, String authorization) {
    Caller caller = credentials.callerOf(authorization);
    if (caller == null) {
      throw new ApiException(
          401,
          "security_exception",
          authorization.isEmpty() ? "missing credentials" : "wrong user name or password");
    } else if (credentials.isShutOut(caller.user())) {
      throw forbidden( // The reason may quote its filter.
          "the user [%s] is shut out until an admin mends its scope. The cluster's health says why"
              .formatted(caller.user()));
    }
    return caller;
  }

  /** Throws a 403 unless the role includes the one that is needed. */
  static void require(Role role, Role needed, String what) {
    if (!role.includes(needed)) {
      throw forbidden(
          "[%s] needs %s credentials, but these are for %s"
              .formatted(what, needed.label(), role.label()));
    }
  }

  private static ApiException forbidden(String reason) {
    return new ApiException(403, "security_exception", reason);
  }
}
