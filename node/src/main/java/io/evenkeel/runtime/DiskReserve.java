package io.evenkeel.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that only holds disk space, for when something else has taken the rest. It is given back a
 * little at a time, just before each write, since whatever filled the disk would take the
 * remainder. It does its best and throws nothing. Thread-safe.
 */
public final class DiskReserve {
  public static final String NAME = "RESERVE";

  /** Left free beside each write, for the file system's own records and other writers' next. */
  private static final long MARGIN_BYTES = 128 << 10;

  private static final int MOST_OF_DISK_ONE_IN = 32;
  private static final int MOST_DRAWS = 8;
  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

  private final Path folder;
  private final Path file;
  private final long wantedBytes;

  public DiskReserve(Path folder, long wantedBytes) {
    this(folder, NAME, wantedBytes);
  }

  public DiskReserve(Path folder, String name, long wantedBytes) {
    this.folder = folder;
    this.wantedBytes = wantedBytes;
    file = folder.resolve(name);
  }

  /** Makes it whole, if that leaves as much again free. */
  public synchronized void fill() {
    DiskSpace space = DiskSpace.of(folder);
    long bytes = wholeBytes(space);
    if (space.has(2 * bytes - heldBytes())) {
      growTo(bytes);
    }
  }

  /** Its size on that disk when none has been given back. */
  public long wholeBytes(DiskSpace space) {
    return Math.min(wantedBytes, space.sizeBytes() / MOST_OF_DISK_ONE_IN);
  }

  /** Whether a {@link #draw} would leave that much free. */
  public boolean covers(long bytes) {
    return DiskSpace.of(folder).has(bytes + MARGIN_BYTES - heldBytes());
  }

  /** Gives back what the disk lacks for a write of that size. */
  public void draw(long bytes) {
    long lacking = bytes + MARGIN_BYTES - folder.toFile().getUsableSpace();
    if (lacking > 0 && heldBytes() > 0) {
      shrink(lacking);
    }
  }

  /**
   * The same for an append to that file. Most of the margin is then allocated to the file, where
   * nothing else can take it, so the next appends cost the reserve only their own size.
   */
  public synchronized void drawToAppend(Path log, long bytes) {
    long end = log.toFile().length();
    for (int i = 0; i < MOST_DRAWS && !hasRoomToAppend(log, end, bytes); i++) {
      draw(bytes);
      var _ = allocate(log, end, bytes + MARGIN_BYTES * 3 / 4, true);
    }
  }

  /** A little free room is not to be relied on: another program can take it before the write. */
  private boolean hasRoomToAppend(Path log, long end, long bytes) {
    DiskSpace space = DiskSpace.of(folder);
    return space.has(bytes + wantedBytes) || allocate(log, end, bytes, true);
  }

  /** Gives back up to that much whatever is free, and returns what takes it again. */
  public Runnable lend(long bytes) {
    long before = heldBytes();
    if (before > 0 && bytes > 0) {
      shrink(bytes);
    }
    return () -> growToward(before);
  }

  /** Takes back up to that much of a loan that was never repaid. */
  public void regain(long bytes) {
    growToward(Math.min(heldBytes() + bytes, wholeBytes(DiskSpace.of(folder))));
  }

  private void growToward(long bytes) {
    growTo(Math.min(bytes, heldBytes() + DiskSpace.of(folder).freeBytes() - MARGIN_BYTES));
  }

  /** Takes from another what it lacks to hold that much. */
  public void topUp(long bytes, DiskReserve from) {
    if (heldBytes() < bytes) {
      from.draw(bytes - heldBytes());
      growTo(bytes);
    }
  }

  private synchronized void growTo(long bytes) {
    if (heldBytes() < bytes && !allocate(file, 0, bytes, false)) {
      LOG.debug("{} could not be filled", file);
    }
  }

  private synchronized void shrink(long bytes) {
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(Math.max(0, channel.size() - bytes));
      channel.force(true); // A journalling file system reuses the blocks only after that.
    } catch (IOException e) {
      LOG.warn("{} cannot be given back: {}", file, e.toString());
    }
  }

  public long heldBytes() {
    return file.toFile().length();
  }

  /**
   * Java can take blocks only by writing to them all.
   *
   * @param keepSize whether to leave the file as it looks, or to create and lengthen it
   */
  private static boolean allocate(Path file, long from, long bytes, boolean keepSize) {
    try (Arena arena = Arena.ofConfined()) {
      var _ = keepSize || file.toFile().createNewFile();
      int fd =
          (int)
              libc("open", ADDRESS, JAVA_INT)
                  .invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
      if (fd < 0) {
        return false;
      }
      int error =
          keepSize
              ? (int)
                  libc("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG)
                      .invokeExact(fd, FALLOC_FL_KEEP_SIZE, from, bytes)
              : (int)
                  libc("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG)
                      .invokeExact(fd, from, bytes);
      return (int) libc("close", JAVA_INT).invokeExact(fd) == 0 && error == 0;
    } catch (IOException _) {
      return false;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
