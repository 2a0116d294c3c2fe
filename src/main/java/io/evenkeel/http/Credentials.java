package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The users that a router accepts through HTTP Basic authentication. Immutable.
 *
 * <p>The file keeps the SHA-256 of {@code user:password}. A fast hash is enough because passwords
 * are 192 random bits, never chosen by people.
 */
public final class Credentials {
  private static final int FORMAT = 1;
  private static final int PASSWORD_BYTES = 24;
  private static final String SCHEME = "Basic ";

  /** A user name and its password in the clear, which exists only when the file is created. */
  public record Login(String user, String password, Role role) {}

  private record User(String name, Role role, String sha256) {}

  private record UserFile(int format, List<User> users) {}

  private final List<User> users;

  private Credentials(List<User> users) {
    this.users = users;
  }

  /**
   * Writes a new file, readable by its owner alone, with one user for each role, named after it.
   */
  public static List<Login> create(Path file) throws IOException {
    var random = new SecureRandom();
    var logins = new ArrayList<Login>();
    var users = new ArrayList<User>();
    for (Role role : Role.values()) {
      byte[] secret = new byte[PASSWORD_BYTES];
      random.nextBytes(secret);
      String password = HexFormat.of().formatHex(secret);
      logins.add(new Login(role.label(), password, role));
      users.add(
          new User(role.label(), role, sha256((role.label() + ":" + password).getBytes(UTF_8))));
    }
    byte[] json =
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(new UserFile(FORMAT, users));
    DurableFiles.write(
        file,
        out -> out.write(json),
        /* replace= */ false,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    return logins;
  }

  static Credentials read(Path file) throws IOException {
    JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
    if (json.path("format").asInt() != FORMAT) {
      throw new IOException(file + " is not a credentials file of format " + FORMAT);
    }
    return new Credentials(Json.MAPPER.treeToValue(json, UserFile.class).users());
  }

  /** The role that an {@code Authorization} header proves, or null if it proves none. */
  @Nullable Role roleOf(String authorization) {
    if (!authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    byte[] offered;
    try {
      offered =
          sha256(Base64.getDecoder().decode(authorization.substring(SCHEME.length()).strip()))
              .getBytes(UTF_8);
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
    for (User user : users) {
      if (MessageDigest.isEqual(offered, user.sha256().getBytes(UTF_8))) {
        return user.role();
      }
    }
    return null;
  }

  private static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
