package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Reloaded;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users that a router accepts through HTTP Basic authentication. Immutable.
 *
 * <p>The file keeps the SHA-256 of {@code user:password}. A fast hash is enough because passwords
 * are 192 random bits, never chosen by people.
 *
 * <p>Users with a {@link Scope} have a file of their own beside it. A release that knows no scopes
 * never reads that, so it can neither admit them nor drop their scopes.
 */
public final class Credentials {
  private static final int FORMAT = 1;
  private static final int PASSWORD_BYTES = 24;
  private static final String SCHEME = "Basic ";

  /** A user name and its password in the clear, which no node has. */
  public record Login(String user, String password, Role role, @Nullable Scope scope) {
    public static Login random(String user, Role role, @Nullable Scope scope) {
      byte[] secret = new byte[PASSWORD_BYTES];
      new SecureRandom().nextBytes(secret);
      return new Login(user, HexFormat.of().formatHex(secret), role, scope);
    }
  }

  /** A user with two passwords is listed twice, the newer last. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record User(String name, Role role, String sha256, @Nullable Scope scope) {
    User {
      Stream.of(name, role, sha256).forEach(Objects::requireNonNull);
      if (scope != null && (role == Role.ADMIN || !name.equals(scope.user()))) {
        throw new IllegalArgumentException(name + " is an admin, or has another user's scope");
      }
    }
  }

  private record UserFile(int format, List<User> users) {}

  private final List<User> users;
  private final SortedMap<String, String> shutOut = new TreeMap<>();

  private Credentials(List<User> users) {
    this.users = users;
    Map<String, User> firsts = new HashMap<>();
    for (User user : users) {
      User first = firsts.putIfAbsent(user.name, user);
      String problem = first == null ? problemOf(user.scope) : conflict(first, user);
      if (problem != null) {
        shutOut.put(user.name, problem);
      }
    }
  }

  private static @Nullable String problemOf(@Nullable Scope scope) {
    return scope == null ? null : scope.problem();
  }

  private static @Nullable String conflict(User one, User other) {
    return one.role == other.role && Objects.equals(one.scope, other.scope)
        ? null
        : "its passwords have different roles or scopes";
  }

  /** Whether a user's rights are in doubt, so that it has none. The other users keep theirs. */
  public boolean isShutOut(String name) {
    return shutOut.containsKey(name);
  }

  /** A sentence for each user that is shut out. */
  public List<String> problems() {
    return shutOut.entrySet().stream()
        .map(
            each ->
                "The user %s is shut out, since %s. Edit its entries in the files of users, or remove it and add it again."
                    .formatted(each.getKey(), each.getValue()))
        .toList();
  }

  /**
   * Writes a new file, readable by its owner alone, with one user for each role, named after it.
   */
  public static List<Login> create(Path file) throws IOException {
    var users = new Credentials(List.of());
    List<Login> logins =
        Stream.of(Role.values()).map(role -> Login.random(role.label(), role, null)).toList();
    for (Login login : logins) {
      users = users.with(login);
    }
    users.write(file, /* replace= */ false);
    return logins;
  }

  /** Each user's role, in order of name. */
  public SortedMap<String, Role> roles() {
    var roles = new TreeMap<String, Role>();
    users.forEach(user -> roles.put(user.name, user.role));
    return roles;
  }

  public @Nullable Scope scopeOf(String name) {
    return users.stream()
        .filter(user -> user.name.equals(name))
        .flatMap(user -> Stream.ofNullable(user.scope))
        .findFirst()
        .orElse(null);
  }

  public long passwords(String name) {
    return users.stream().filter(user -> user.name.equals(name)).count();
  }

  /** These, and a new user or one more password for a user. */
  public Credentials with(Login login) {
    var added =
        new User(
            login.user,
            login.role,
            sha256((login.user + ":" + login.password).getBytes(UTF_8)),
            login.scope);
    return new Credentials(Stream.concat(users.stream(), Stream.of(added)).toList());
  }

  public Credentials without(String name) {
    return new Credentials(users.stream().filter(user -> !user.name.equals(name)).toList());
  }

  public Credentials withNewestPasswordOf(String name) {
    Stream<User> newest = users.reversed().stream().filter(user -> user.name.equals(name)).limit(1);
    return new Credentials(Stream.concat(without(name).users.stream(), newest).toList());
  }

  /** Replaces the file, and that of the scoped users, each in one step. */
  public void write(Path file) throws IOException {
    write(file, /* replace= */ true);
  }

  private void write(Path file, boolean replace) throws IOException {
    write(file, users.stream().filter(user -> user.scope == null).toList(), replace);
    List<User> scoped = users.stream().filter(user -> user.scope != null).toList();
    if (!scoped.isEmpty() || Files.exists(scopedBeside(file))) {
      write(scopedBeside(file), scoped, /* replace= */ true);
    }
  }

  /** The file of the users who have a scope, which need not exist. */
  public static Path scopedBeside(Path file) {
    return file.resolveSibling("scoped-" + file.getFileName());
  }

  private static void write(Path file, List<User> users, boolean replace) throws IOException {
    byte[] json =
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(new UserFile(FORMAT, users));
    DurableFiles.write(
        file,
        out -> out.write(json),
        replace,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  public static Credentials read(Path file) throws IOException {
    return parse(file, Reloaded.Contents.of(List.of(file), List.of(scopedBeside(file))));
  }

  static Credentials parse(Path file, Reloaded.Contents contents) throws IOException {
    var users = new ArrayList<>(parse(file, contents.open(file)));
    Path beside = scopedBeside(file);
    for (User user :
        contents.has(beside) ? parse(beside, contents.open(beside)) : List.<User>of()) {
      if (user.scope == null) {
        throw new IOException(beside + " gives no scope to " + user.name);
      }
      users.add(user);
    }
    return new Credentials(List.copyOf(users));
  }

  private static List<User> parse(Path file, InputStream content) throws IOException {
    JsonNode json = Json.MAPPER.readTree(content);
    if (json.path("format").asInt() != FORMAT) {
      throw new IOException(file + " is not a credentials file of format " + FORMAT);
    }
    return Json.MAPPER.treeToValue(json, UserFile.class).users();
  }

  /** Whom an {@code Authorization} header proves, or null if it proves none. */
  @Nullable Caller callerOf(String authorization) {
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
        return new Caller(user.name, user.role, user.scope);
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
