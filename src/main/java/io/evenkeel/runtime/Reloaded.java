package io.evenkeel.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  /** Reads the files, and throws if they are of no use. */
  @FunctionalInterface
  public interface Reader<T> {
    T read() throws IOException;
  }

  private final List<Path> files;
  private List<String> texts;
  private volatile T value;
  private volatile boolean closed;

  /** Reads them for the first time. */
  public Reloaded(List<Path> files, Reader<T> reader) throws IOException {
    this.files = files;
    texts = texts();
    value = reader.read();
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

  private void check(Reader<T> reader, Consumer<T> listener) {
    List<String> now = texts();
    if (!now.equals(texts)) {
      texts = now;
      try {
        value = reader.read();
        listener.accept(value);
        LOG.info("Reloaded {}", files);
      } catch (IOException | RuntimeException e) {
        LOG.warn("Going on with the earlier contents of {}: {}", files, e.toString());
      }
    }
  }

  private List<String> texts() {
    return Lists.map(
        files,
        file -> {
          try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
          } catch (IOException e) {
            return e.toString();
          }
        });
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
