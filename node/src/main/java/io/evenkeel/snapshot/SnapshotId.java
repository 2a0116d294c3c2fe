package io.evenkeel.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.ApiException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A snapshot's name, and what tells it from others that have had that name. */
public record SnapshotId(String name, String uuid) {
  /** Of the name as it is spelled in a file's, which may have 255 bytes in all. */
  private static final int MOST_CHARS = 180;

  /** The name under which a restore to a moment keeps its layers. No user can give it. */
  public static final String SCRATCH = "_restore";

  static final String RECORDS = "snapshots/";
  static final String DATA = "layers/";

  private static final Pattern START =
      Pattern.compile(RECORDS + "((?:[\\w.*+-]|%[0-9A-F]{2})+)\\.([0-9a-f]{24})\\.start");

  /** Random digits that no node will draw again. */
  public static String unique() {
    return UUID.randomUUID().toString().replace("-", "").substring(8);
  }

  /** A new snapshot's. Throws a 400 if the name is too long. */
  public static SnapshotId create(String name) {
    if (URLEncoder.encode(name, UTF_8).length() > MOST_CHARS) {
      throw new ApiException(
          400,
          "invalid_snapshot_name_exception",
          "Invalid snapshot name [%s], must not be longer than %d characters in a URL"
              .formatted(name, MOST_CHARS));
    }
    return new SnapshotId(name, unique());
  }

  static Optional<SnapshotId> startedBy(String file) {
    Matcher parts = START.matcher(file);
    return parts.matches()
        ? Optional.of(new SnapshotId(URLDecoder.decode(parts.group(1), UTF_8), parts.group(2)))
        : Optional.empty();
  }

  /** The same name, with a new uuid on that branch. */
  public SnapshotId on(Branch branch) {
    return new SnapshotId(name, branch.unique());
  }

  public String startFile() {
    return records() + ".start";
  }

  String endFile() {
    return records() + ".end";
  }

  /** What the names of its start and end files begin with. */
  String records() {
    return RECORDS + URLEncoder.encode(name, UTF_8) + "." + uuid;
  }

  /** Where its own layers and its manifest go. */
  public String folder() {
    return DATA + uuid + "/";
  }
}
