package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import me.tongfei.progressbar.ProgressBar;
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

  @Override
  public Integer call() throws IOException {
    if (Files.exists(path) && !(overwrite && Files.isRegularFile(path))) {
      throw new CommandException(path + " exists; --overwrite replaces a plain file.");
    }
    Path draft = path.resolveSibling(path.getFileName() + ".partial");
    try (ClusterClient client = cluster.connect()) {
      long listings = export(client, draft);
      try (var written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        written.force(true);
      }
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      System.out.printf("Exported %,d listings to %s.%n", listings, path);
    } finally {
      Files.deleteIfExists(draft);
    }
    return 0;
  }

  private long export(ClusterClient client, Path draft) throws IOException {
    String base = "/" + Request.escape(index);
    JsonNode definition = Definitions.fetch(client, base);
    long expected = client.send(Request.get(base + "/_count")).json().path("count").asLong();
    long listings = 0;
    try (OutputStream out = open(draft);
        ProgressBar progress = Progress.bar("Exporting", expected).build()) {
      writeLine(out, ExportFormat.start(definition));
      String cursor = "";
      do {
        var request = Request.get(base + "/_export" + cursor);
        JsonNode page = JsonRows.EXACT.readTree(new Retry().send(client, request).orThrow().body());
        for (JsonNode listing : page.required("listings")) {
          writeLine(out, listing);
          progress.stepTo(++listings);
        }
        cursor =
            page.hasNonNull("next") ? "?cursor=" + Request.escape(page.get("next").asText()) : "";
      } while (!cursor.isEmpty());
      JsonNode last = Definitions.fetch(client, base);
      writeLine(out, ExportFormat.end(listings, last.equals(definition) ? null : last));
    }
    return listings;
  }

  private OutputStream open(Path draft) throws IOException {
    OutputStream file = Files.newOutputStream(draft);
    return new BufferedOutputStream(
        path.toString().endsWith(".gz") ? new FastGzip(file) : file, BUFFER_BYTES);
  }

  private static void writeLine(OutputStream out, JsonNode json) throws IOException {
    out.write(Json.bytes(json));
    out.write('\n');
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
