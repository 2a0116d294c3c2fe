package io.evenkeel.index.base;

import io.evenkeel.runtime.SpareMemory;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory for the copies of {@link BaseFile}s, which Linux cannot evict. A base that does not
 * fit is not opened. Only if the room {@link #maps} do copies give way to their files while memory
 * is short, and come back when it is not. Thread-safe.
 */
final class CopyRoom {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRoom.class);

  /**
   * Lets a server search an index that is larger than its memory. It is off because Linux reads a
   * mapped page again unchecked, so a faulty disk can then give wrong hits or end the process. Turn
   * it on if servers cannot be given the memory. See journal/bugs/damaged-mapped-page.md.
   */
  private static final boolean MAP_INDEX = Boolean.getBoolean("evenkeel.mapIndex");

  /** A copy that can give way must leave this much, so that it need not do so at once. */
  private static final long MARGIN_BYTES = 128 << 20;

  /** Only tests replace it. */
  static volatile CopyRoom ofProcess =
      new CopyRoom(
          MAP_INDEX ? SpareMemory.OF_PROCESS::bytes : SpareMemory.OF_PROCESS::lastBytes,
          32 << 20,
          MAP_INDEX);

  static {
    if (MAP_INDEX) {
      var _ =
          BaseFile.CLOSER.scheduleWithFixedDelay(
              ofProcess::shrink, 200, 200, TimeUnit.MILLISECONDS);
      var _ = BaseFile.CLOSER.scheduleWithFixedDelay(ofProcess::grow, 1, 1, TimeUnit.SECONDS);
    }
  }

  private final LongSupplier spareBytes;
  private final LongSupplier deltaBytes;
  private final long assuredBytes;
  private final boolean maps;
  private final Set<BaseFile> files = ConcurrentHashMap.newKeySet();
  private final AtomicLong fillingBytes = new AtomicLong();
  private boolean warned;

  /** Copies may take {@code assuredBytes} in all, however little is spare. */
  CopyRoom(LongSupplier spareBytes, long assuredBytes, boolean maps) {
    this(spareBytes, Region::allUsedBytes, assuredBytes, maps);
  }

  CopyRoom(LongSupplier spareBytes, LongSupplier deltaBytes, long assuredBytes, boolean maps) {
    this.deltaBytes = deltaBytes;
    this.spareBytes = spareBytes;
    this.assuredBytes = assuredBytes;
    this.maps = maps;
  }

  /** Whether a file is mapped when its copy does not fit. */
  boolean maps() {
    return maps;
  }

  /** Whether a copy fits, of which a part is already made. */
  boolean has(long bytes, long madeBytes) {
    return copiedBytes() + bytes <= assuredBytes
        || spareBytes.getAsLong() >= bytes - madeBytes + (maps ? MARGIN_BYTES : 0);
  }

  /** Notes that copies which are yet to be {@linkplain #add added} hold that much more. */
  void filling(long bytes) {
    fillingBytes.addAndGet(bytes);
  }

  /** The memory that bases and deltas hold now, with those that are being made or let go. */
  long heldBytes() {
    return copiedBytes() + fillingBytes.get() + deltaBytes.getAsLong();
  }

  /** Memory that is freed between the two readings must not count as gone. */
  IndexRoom read() {
    long held = heldBytes();
    long spare = spareBytes.getAsLong();
    return new IndexRoom(spare + Math.max(held, heldBytes()), spare);
  }

  boolean assures(long bytes) {
    return maps || bytes <= assuredBytes;
  }

  void add(BaseFile file) {
    files.add(file);
  }

  void remove(BaseFile file) {
    files.remove(file);
  }

  /** The largest go last, since those have the served listings. */
  void shrink() {
    for (BaseFile file : smallestFirst(true)) {
      if (!maps || copiedBytes() <= assuredBytes || spareBytes.getAsLong() >= 0) {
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
    long lacking = smallestFirst(false).stream().mapToLong(BaseFile::bytes).sum();
    if (lacking > 0 && !warned) {
      LOG.warn(
          "memory is short, so {} MiB of the search index are read from the disk, and checked only every five minutes",
          Math.ceilDiv(lacking, 1 << 20));
    }
    warned = lacking > 0;
  }

  private void exchange(BaseFile file) {
    try {
      file.exchange();
    } catch (IOException | InternalError e) {
      // A copy goes on without its file, and the patrol finds a mapped one that is damaged.
      LOG.debug("{} stays as it is", file.path(), e);
      files.remove(file);
    }
  }

  long copiedBytes() {
    return files.stream().filter(BaseFile::isCopied).mapToLong(BaseFile::bytesInMemory).sum();
  }

  private List<BaseFile> smallestFirst(boolean copied) {
    return files.stream()
        .filter(file -> file.isCopied() == copied)
        .sorted(Comparator.comparingLong(BaseFile::bytes))
        .toList();
  }
}
