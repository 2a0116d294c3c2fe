package io.evenkeel.tools.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.wire.Codec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Puts an export's writes in a random order, through a scratch file. An export's own order follows
 * the hashes of its ids. Sent so, its listings would reach a few groups at a time, whose servers no
 * move could keep level with the others, and the writes would wait for ever.
 */
final class Mixer implements Closeable {
  /** It bounds the memory. In a larger file, neighbouring writes stay together in short runs. */
  private static final int MOST_RUNS = 2_000_000;

  record Run(List<BulkItem> items) {}

  private static final Codec<Run> RUN = Codec.of(Run.class);

  private final Path folder;
  private final FileChannel scratch;
  private final long runItems;
  private final List<BulkItem> run = new ArrayList<>();

  /** Where each run starts, and where the last one ends. */
  private final LongArrayList bounds = LongArrayList.from(0);

  /** Works beside the export, where there is likely to be room, unless it may not write there. */
  Mixer(Path export, long rows) throws IOException {
    Path beside = export.toAbsolutePath().getParent();
    folder =
        beside != null && Files.isWritable(beside)
            ? beside
            : Path.of(System.getProperty("java.io.tmpdir"));
    scratch =
        FileChannel.open(Files.createTempFile(folder, "load", null), READ, WRITE, DELETE_ON_CLOSE);
    runItems = 1 + rows / MOST_RUNS;
  }

  void add(BulkItem item) {
    run.add(item);
    if (run.size() == runItems) {
      endRun();
    }
  }

  /** Hands on every write that was added. */
  void drainTo(Consumer<BulkItem> sink) throws IOException {
    endRun();
    List<Integer> order =
        IntStream.range(0, bounds.size() - 1)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(order, new Random(0));
    try (var progress = Progress.bar("Loading ", order.size()).build()) {
      for (int at : order) {
        int length = Math.toIntExact(bounds.get(at + 1) - bounds.get(at));
        byte[] bytes = Channels.newInputStream(scratch.position(bounds.get(at))).readNBytes(length);
        RUN.decode(bytes).items().forEach(sink);
        progress.step();
      }
    }
  }

  @Override
  public void close() throws IOException {
    scratch.close();
  }

  private void endRun() {
    try {
      var bytes = ByteBuffer.wrap(RUN.encode(new Run(run)));
      while (bytes.hasRemaining()) {
        scratch.write(bytes);
      }
      bounds.add(scratch.position());
      run.clear();
    } catch (IOException e) {
      throw new CommandException(
          "A restore needs room for the unzipped export in %s: %s."
              .formatted(folder, e.getMessage()),
          e);
    }
  }
}
