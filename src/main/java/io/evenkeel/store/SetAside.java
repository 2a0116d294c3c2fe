package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** Files of listings that may have been deleted, for an operator to read and perhaps to load. */
public final class SetAside {
  /** Their folder, which is beside the record store's. */
  static final String FOLDER = "unconfirmed";

  private SetAside() {}

  /** Whether there is such a file beside that record store's folder. */
  public static boolean anyBeside(Path records) {
    String[] names =
        records.resolveSibling(FOLDER).toFile().list((_, name) -> name.endsWith(".jsonl"));
    return names != null && names.length > 0;
  }

  /** Returns the file's name once it is durable. A second try for the same copy replaces it. */
  public static Path write(
      RecordStore store, long indexId, int group, LogPoint at, Iterable<Listing> listings) {
    String name =
        "index-" + indexId + "-group-" + group + "-" + at.epoch() + "-" + at.position() + ".jsonl";
    Path file = Path.of(FOLDER, name);
    store
        .disk()
        .writeBeside(
            file,
            raw -> {
              try (var out = new BufferedOutputStream(raw)) {
                for (Listing listing : listings) {
                  writeLine(listing, out);
                }
              }
            });
    return file;
  }

  /** Writes it as an export does. */
  private static void writeLine(Listing listing, OutputStream out) throws IOException {
    String id = new String(JsonStringEncoder.getInstance().quoteAsString(listing.id()));
    String version =
        listing.version() + (listing.external() ? ",\"version_type\":\"external\"" : "");
    out.write(
        ("{\"_id\":\"" + id + "\",\"_version\":" + version + ",\"_source\":").getBytes(UTF_8));
    for (byte each : requireNonNull(listing.source())) {
      out.write(each == '\n' || each == '\r' ? ' ' : each);
    }
    out.write("}\n".getBytes(UTF_8));
  }
}
