package io.evenkeel.runtime;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What some files say, read again within a second of a change. Files are copied one at a time, so
 * if they make no sense together, the last good reading stays. Thread-safe.
 */
public final class Reloaded<T> implements Supplier<T>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** The files' bytes at one look. A reader gets these, since the files may have changed again. */
  public record Contents(Map<Path, ByteBuffer> bytes) {
    public static Contents of(List<Path> files, List<Path> optional) throws IOException {
      var bytes = new HashMap<Path, ByteBuffer>();
      for (Path file : files) {
        bytes.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
      for (Path file : optional) {
        try {
          bytes.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
        } catch (NoSuchFileException _) {
          // Its reader asks whether it is there.
        }
      }
      return new Contents(bytes);
    }

    public boolean has(Path file) {
      return bytes.containsKey(file);
    }

    public InputStream open(Path file) {
      return new ByteArrayInputStream(requireNonNull(bytes.get(file)).array());
    }
  }

  /** Parses the files, and throws if they are of no use. */
  @FunctionalInterface
  public interface Reader<T> {
    T read(Contents contents) throws IOException;
  }

  private final List<Path> files;
  private final List<Path> optional;
  private Contents inUse;
  private String loggedProblem = "";
  private volatile T value;
  private volatile boolean closed;

  /** Reads them for the first time. */
  public Reloaded(List<Path> files, Reader<T> reader) throws IOException {
    this(files, List.of(), reader);
  }

  /** The same with more files, which may be missing. */
  public Reloaded(List<Path> files, List<Path> optional, Reader<T> reader) throws IOException {
    this.files = files;
    this.optional = optional;
    inUse = Contents.of(files, optional);
    value = reader.read(inUse);
  }

  /** From now on reads them at each change, and then tells the listener. */
  public void watch(Reader<T> reader, Consumer<T> listener) {
    Thread.ofVirtual()
        .name("reload")
        .start(
            () -> {
              while (!closed) {
                check(reader, listener);
                LockSupport.parkNanos(PERIOD.toNanos());
              }
            });
  }

  /** A failure is tried again, since it can pass, as for a certificate that is not valid yet. */
  private void check(Reader<T> reader, Consumer<T> listener) {
    try {
      Contents now = Contents.of(files, optional);
      if (!now.equals(inUse)) {
        value = reader.read(now);
        inUse = now;
        listener.accept(value);
        LOG.info("Reloaded {}", files);
      }
      loggedProblem = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(loggedProblem)) {
        loggedProblem = e.toString();
        LOG.warn("Going on with the earlier contents of {}: {}", files, loggedProblem);
      }
    }
  }

  @Override
  public T get() {
    return value;
  }

  @Override
  public void close() {
    closed = true;
  }
}
