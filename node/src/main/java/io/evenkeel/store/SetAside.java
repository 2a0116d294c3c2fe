package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.evenkeel.map.Catalog;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** Files of writes that the cluster lacks, for an operator to read and perhaps to apply. */
public final class SetAside {
  /** Their folder, which is beside the record store's. */
  static final String FOLDER = "unconfirmed";

  /**
   * Makes a file durable at a path in a server's data folder, or throws a {@link StoreException}.
   */
  public interface DataFolder {
    void write(Path file, DurableFiles.Content content);
  }

  private SetAside() {}

  /** A write that fails there fails no store. */
  public static DataFolder in(Path data) {
    return (file, content) -> {
      try {
        DurableFiles.createFolder(data.resolve(FOLDER));
        DurableFiles.write(data.resolve(file), content, true);
      } catch (IOException e) {
        throw new StoreException("cannot write " + data.resolve(file) + ": " + e, e);
      }
    };
  }

  /** Whether there is such a file beside that record store's folder. */
  public static boolean anyBeside(Path records) {
    String[] names =
        records
            .resolveSibling(FOLDER)
            .toFile()
            .list((_, name) -> name.matches(".*\\.(json|jsonl|ndjson)"));
    return names != null && names.length > 0;
  }

  /** What the files from one copy are called. */
  public static String name(long indexId, int group, LogPoint at) {
    return "index-" + indexId + "-group-" + group + "-" + at.epoch() + "-" + at.position();
  }

  /**
   * Writes an export's lines, and returns the file once it is durable. A second try replaces it.
   */
  public static Path write(DataFolder data, String name, Iterable<Listing> listings) {
    return writeFile(
        data,
        name + ".jsonl",
        out -> {
          for (Listing listing : listings) {
            writeLine(listing, out);
          }
        });
  }

  /** A delete of a listing, which the cluster still has in that version. */
  public record Delete(Listing tombstone, long term, long seqNo) {
    private String bulkLine() {
      String condition =
          tombstone.external()
              ? unlessNewer(tombstone)
              : "\"if_primary_term\":" + term + ",\"if_seq_no\":" + seqNo;
      return "{\"delete\":{" + idOf(tombstone) + "," + condition + "}}\n";
    }
  }

  /** The same for the body of a bulk, since loading an export deletes nothing. */
  public static Path writeDeletes(DataFolder data, String name, Iterable<Delete> deletes) {
    return writeFile(
        data,
        name + "-deletes.ndjson",
        out -> {
          for (Delete delete : deletes) {
            out.write(delete.bulkLine().getBytes(UTF_8));
          }
        });
  }

  /** And for listings at the cluster's own external version, which a load would pass over. */
  public static Path writeEdits(DataFolder data, String name, Iterable<Listing> listings) {
    return writeFile(
        data,
        name + "-edits.ndjson",
        out -> {
          for (Listing listing : listings) {
            String action = "{\"index\":{" + idOf(listing) + "," + unlessNewer(listing) + "}}\n";
            out.write(action.getBytes(UTF_8));
            writeSource(listing, out);
            out.write('\n');
          }
        });
  }

  /** And for the catalog of a fork that the cluster went on without. */
  public static Path writeCatalog(DataFolder data, ClusterMap fork) {
    return writeFile(data, Catalog.fileName(fork), out -> out.write(Catalog.fileContents(fork)));
  }

  private static String unlessNewer(Listing listing) {
    return "\"version_type\":\"external_gte\",\"version\":" + listing.version();
  }

  private static Path writeFile(DataFolder data, String name, DurableFiles.Content content) {
    Path file = Path.of(FOLDER, name);
    data.write(
        file,
        raw -> {
          try (var out = new BufferedOutputStream(raw)) {
            content.writeTo(out);
          }
        });
    return file;
  }

  private static String idOf(Listing listing) {
    return "\"_id\":\""
        + new String(JsonStringEncoder.getInstance().quoteAsString(listing.id()))
        + "\"";
  }

  private static void writeLine(Listing listing, OutputStream out) throws IOException {
    String version =
        listing.version() + (listing.external() ? ",\"version_type\":\"external\"" : "");
    out.write(("{" + idOf(listing) + ",\"_version\":" + version).getBytes(UTF_8));
    if (listing.deleted()) {
      out.write(",\"_deleted\":true}\n".getBytes(UTF_8));
      return;
    }
    out.write(",\"_source\":".getBytes(UTF_8));
    writeSource(listing, out);
    out.write("}\n".getBytes(UTF_8));
  }

  private static void writeSource(Listing listing, OutputStream out) throws IOException {
    for (byte each : requireNonNull(listing.source())) {
      out.write(each == '\n' || each == '\r' ? ' ' : each);
    }
  }
}
