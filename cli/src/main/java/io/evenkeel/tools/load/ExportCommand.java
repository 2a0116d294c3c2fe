package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes an index to a file. */
@Command(
    name = "export",
    description = "Write the index's definition and every listing to a file that 'load' restores.")
public final class ExportCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 1 << 16;

  @Parameters(paramLabel = "FILE", description = "Gzipped if it ends in .gz.")
  private Path path = Path.of("");

  @Option(names = "--index", required = true, description = "The index to export.")
  private String index = "";

  @Option(names = "--overwrite", description = "Replace the file, once the export is complete.")
  private boolean overwrite;

  @Mixin private ClientOptions cluster = new ClientOptions();

  private long listings;
  private long deleted;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(path) && !(overwrite && Files.isRegularFile(path))) {
      throw new CommandException(path + " exists; --overwrite replaces a plain file.");
    }
    try (ClusterClient client = cluster.connect()) {
      DurableFiles.Content content = file -> export(client, file);
      if (overwrite && Files.exists(path)) {
        replace(path.toRealPath(), content);
      } else {
        DurableFiles.write(path, content, overwrite);
      }
    } catch (FileAlreadyExistsException e) {
      throw new CommandException(path + " was made meanwhile; --overwrite replaces it.", e);
    }
    System.out.printf("Exported %,d listings to %s.%n", listings, path);
    return 0;
  }

  /** The draft is never open to more users than the file, which keeps its mode. */
  private static void replace(Path file, DurableFiles.Content content) throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
    var draft = EnumSet.of(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE);
    draft.addAll(mode);
    DurableFiles.write(file, content, true, PosixFilePermissions.asFileAttribute(draft));
    if (!Files.getPosixFilePermissions(file).equals(mode)) {
      Files.setPosixFilePermissions(file, mode);
    }
  }

  /** An alias may be switched meanwhile, so the index is asked for by its own name. */
  private void export(ClusterClient client, OutputStream file) throws IOException {
    Definitions.Found first = find(client, index);
    if (mayBeFiltered(first)) {
      throw new CommandException(
          "An export has every listing of the index '%s', but '%s' may stand for a filtered alias of it. Name the index."
              .formatted(first.name(), index));
    }
    String base = "/" + Request.escape(first.name());
    ExportFormat.Index before = describe(client, first);
    long expected = client.send(Request.get(base + "/_count")).json().path("count").asLong();
    try (var out =
            new BufferedOutputStream(
                path.toString().endsWith(".gz") ? new FastGzip(file) : file, BUFFER_BYTES);
        ProgressBar progress = Progress.bar("Exporting", expected).build()) {
      writeLine(out, ExportFormat.start(before));
      String cursor = "";
      do {
        var request = Request.get(base + "/_export?deleted=true" + cursor);
        String next = copyPage(new Retry().send(client, request).orThrow().text(), out);
        cursor = next == null ? "" : "&cursor=" + Request.escape(next);
        progress.stepTo(listings);
      } while (!cursor.isEmpty());
      Definitions.Found last = find(client, first.name());
      if (!last.uuid().equals(first.uuid())) {
        throw new CommandException("The index was replaced during the export; run it again.");
      }
      ExportFormat.Index after = describe(client, last);
      writeLine(out, ExportFormat.end(listings, deleted, after.equals(before) ? null : after));
    }
  }

  /** A pattern or a list can have reached the index through any of its aliases. */
  private boolean mayBeFiltered(Definitions.Found found) {
    JsonNode aliases = found.definition().path("aliases");
    Stream<JsonNode> meant =
        aliases.has(index) ? Stream.of(aliases.get(index)) : aliases.valueStream();
    return !index.equals(found.name()) && meant.anyMatch(alias -> alias.has("filter"));
  }

  private static Definitions.Found find(ClusterClient client, String name) {
    return Definitions.of(new Retry().send(client, Request.get("/" + Request.escape(name))));
  }

  private static ExportFormat.Index describe(ClusterClient client, Definitions.Found found) {
    JsonNode sharers =
        ExportedAliases.sharers(client, found.name(), found.definition().path("aliases"));
    return new ExportFormat.Index(found.name(), found.definition(), sharers);
  }

  /** Writes each row as the cluster spelled it, and returns the next page's cursor, if any. */
  private @Nullable String copyPage(String page, OutputStream out) throws IOException {
    var text = new Verbatim(new StringReader(page));
    try (JsonParser parser = JsonRows.EXACT.createParser(text)) {
      parser.nextToken();
      expect(parser, "listings");
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        text.begin(parser);
        if (JsonRows.EXACT.<JsonNode>readTree(parser).has(ExportFormat.DELETED)) {
          deleted++;
        } else {
          listings++;
        }
        out.write((text.upTo(parser) + "\n").getBytes(UTF_8));
      }
      expect(parser, "next");
      return parser.getValueAsString();
    }
  }

  /** Moves to the value of the next member, which must have that name. */
  private static void expect(JsonParser parser, String name) throws IOException {
    if (!name.equals(parser.nextFieldName())) {
      throw new CommandException("A page of the export has no '" + name + "'.");
    }
    parser.nextToken();
  }

  private static void writeLine(OutputStream out, JsonNode json) throws IOException {
    out.write(ClientJson.bytes(json));
    out.write('\n');
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
