package io.evenkeel.index.base;

import io.evenkeel.runtime.SpareMemory;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which {@link MappedFile}s are copies. Linux cannot evict those, so they give way to their
 * files while memory is short, and come back when it is not. Thread-safe.
 */
final class CopyRoom {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRoom.class);

  /** A new copy must leave this much, so that it need not give way at once. */
  private static final long MARGIN_BYTES = 128 << 20;

  static final CopyRoom OF_PROCESS = new CopyRoom(SpareMemory.OF_PROCESS::bytes, 32 << 20);

  static {
    var _ =
        MappedFile.CLOSER.scheduleWithFixedDelay(
            OF_PROCESS::shrink, 200, 200, TimeUnit.MILLISECONDS);
    var _ = MappedFile.CLOSER.scheduleWithFixedDelay(OF_PROCESS::grow, 1, 1, TimeUnit.SECONDS);
  }

  private final LongSupplier spareBytes;
  private final long assuredBytes;
  private final Set<MappedFile> files = ConcurrentHashMap.newKeySet();
  private boolean warned;

  /** Copies may take {@code assuredBytes} in all, however little is spare. */
  CopyRoom(LongSupplier spareBytes, long assuredBytes) {
    this.spareBytes = spareBytes;
    this.assuredBytes = assuredBytes;
  }

  /** Whether a copy fits, of which a part is already made. */
  boolean has(long bytes, long madeBytes) {
    return copiedBytes() + bytes <= assuredBytes
        || spareBytes.getAsLong() >= bytes - madeBytes + MARGIN_BYTES;
  }

  void add(MappedFile file) {
    files.add(file);
  }

  void remove(MappedFile file) {
    files.remove(file);
  }

  /** The largest go last, since those have the served listings. */
  void shrink() {
    for (MappedFile file : smallestFirst(true)) {
      if (copiedBytes() <= assuredBytes || spareBytes.getAsLong() >= 0) {
        return;
      }
      exchange(file);
    }
  }

  /** Copies one file at most, so that others are closed in between. */
  void grow() {
    smallestFirst(false).reversed().stream()
        .filter(file -> has(file.bytes(), 0))
        .findFirst()
        .ifPresent(this::exchange);
    long lacking = smallestFirst(false).stream().mapToLong(MappedFile::bytes).sum();
    if (lacking > 0 && !warned) {
      LOG.warn(
          "memory is short, so {} MiB of the search index are read from the disk, and checked only every five minutes",
          Math.ceilDiv(lacking, 1 << 20));
    }
    warned = lacking > 0;
  }

  private void exchange(MappedFile file) {
    try {
      file.exchange();
    } catch (IOException | InternalError e) {
      // A copy goes on without its file, and the patrol finds a mapped one that is damaged.
      LOG.debug("{} stays as it is", file.path(), e);
      files.remove(file);
    }
  }

  private long copiedBytes() {
    return files.stream().filter(MappedFile::isCopied).mapToLong(MappedFile::bytes).sum();
  }

  private List<MappedFile> smallestFirst(boolean copied) {
    return files.stream()
        .filter(file -> file.isCopied() == copied)
        .sorted(Comparator.comparingLong(MappedFile::bytes))
        .toList();
  }
}
