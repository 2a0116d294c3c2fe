package io.evenkeel.placement.counts;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.index.base.HugePages;
import io.evenkeel.index.segment.Extents;
import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Room outside the heap, for what grows with the number of distinct words. Some of it is plain
 * memory. The rest is mapped from files that have no name, and so end with the process. One thread
 * at a time may use it.
 */
public final class OffHeap implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OffHeap.class);

  /** Enough for a million words, whose counts then cause no writes to the disk. */
  private static final long MEMORY_BYTES = 96 << 20;

  private static final int LEAST_BYTES = 4 << 10;
  private static final int ZEROED_AT_ONCE = 256 << 10;

  private final Path folder;
  private final Set<Region> regions = new HashSet<>();
  private long freeMemoryBytes;

  public OffHeap(Path folder) {
    this(folder, MEMORY_BYTES);
  }

  OffHeap(Path folder, long memoryBytes) {
    this.folder = folder;
    freeMemoryBytes = memoryBytes;
  }

  /** An empty region. */
  Region region() {
    var region = new Region();
    regions.add(region);
    return region;
  }

  @Override
  public void close() {
    List.copyOf(regions).forEach(Region::close);
  }

  /** Bytes that are zero until they are set. Places are in bytes. */
  final class Region implements AutoCloseable {
    private MemorySegment bytes = MemorySegment.NULL;
    private @Nullable Arena arena;
    private @Nullable FileChannel file;

    // Those of the bytes. Reading through the segment itself costs more than the counting does.
    private long address;
    private long size;

    private Region() {}

    private long addressOf(long at, int length) {
      return address + Objects.checkIndex(at, size - length + 1);
    }

    long size() {
      return size;
    }

    byte getByte(long at) {
      return (byte) Memory.u8(addressOf(at, Byte.BYTES));
    }

    void setByte(long at, byte value) {
      Memory.put8(addressOf(at, Byte.BYTES), value);
    }

    int getInt(long at) {
      return Memory.i32(addressOf(at, Integer.BYTES));
    }

    void setInt(long at, int value) {
      Memory.put32(addressOf(at, Integer.BYTES), value);
    }

    long getLong(long at) {
      return Memory.i64(addressOf(at, Long.BYTES));
    }

    void setLong(long at, long value) {
      Memory.put64(addressOf(at, Long.BYTES), value);
    }

    byte[] getBytes(long at, int length) {
      return bytes.asSlice(at, length).toArray(JAVA_BYTE);
    }

    void setBytes(long at, byte[] values) {
      MemorySegment.copy(values, 0, bytes, JAVA_BYTE, at, values.length);
    }

    /** Makes it at least that large. */
    void reserve(long size) {
      if (size > size()) {
        grow(Math.max(Math.max(size, LEAST_BYTES), size() + size() / 2));
      }
    }

    @SuppressWarnings({"MustBeClosedChecker", "restricted"}) // The region closes its arena.
    private void grow(long size) {
      if (file != null || size - size() > freeMemoryBytes) {
        try {
          growInFile(size);
          return;
        } catch (IOException e) {
          LOG.warn("Keeping word counts in memory, as {} has no room: {}", folder, e.toString());
        }
      }
      Arena next = Arena.ofShared();
      // Rare words are read at random, in tens of megabytes.
      var larger = MemorySegment.ofAddress(HugePages.allocate(next, size));
      become(next, larger.reinterpret(size, next, null).copyFrom(bytes), null);
    }

    @SuppressWarnings("MustBeClosedChecker") // The region closes its arena.
    private void growInFile(long size) throws IOException {
      FileChannel channel = file != null ? file : newFile();
      Arena next = Arena.ofShared();
      try {
        // A full disk fails these writes cleanly. It would end the process at a mapped hole.
        var zeros = ByteBuffer.allocate(ZEROED_AT_ONCE);
        for (long end = channel.size(); end < size; ) {
          end += channel.write(zeros.clear(), end);
        }
        MemorySegment mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, size, next);
        Extents.add(mapped, next);
        become(next, file != null ? mapped : mapped.copyFrom(bytes), channel);
      } catch (IOException e) {
        next.close();
        IOUtils.closeWhileHandlingException(channel); // What is mapped from it stays valid.
        throw e;
      }
    }

    private FileChannel newFile() throws IOException {
      Path path = folder.resolve(UUID.randomUUID() + ".scratch");
      return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    private void become(@Nullable Arena owner, MemorySegment next, @Nullable FileChannel channel) {
      freeMemoryBytes += (file == null ? size() : 0) - (channel == null ? next.byteSize() : 0);
      if (arena != null) {
        arena.close();
      }
      if (channel == null) {
        IOUtils.closeWhileHandlingException(file);
      }
      arena = owner;
      bytes = next;
      address = next.address();
      size = next.byteSize();
      file = channel;
    }

    @Override
    public void close() {
      become(null, MemorySegment.NULL, null);
      regions.remove(this);
    }
  }
}
