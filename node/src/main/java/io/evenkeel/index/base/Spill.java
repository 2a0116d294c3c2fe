package io.evenkeel.index.base;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.LongArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A temporary file for the parts of a fold's piles that do not fit in its memory. */
final class Spill implements AutoCloseable {
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();

  /** For each pile, three numbers for each part: where it starts, its length and its checksum. */
  private final LongArrayList[] parts;

  Spill(Path path, int piles) throws IOException {
    channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    parts = new LongArrayList[piles];
    Arrays.setAll(parts, _ -> new LongArrayList());
  }

  void add(int pile, MemorySegment part) throws IOException {
    parts[pile].add(channel.position(), part.byteSize());
    parts[pile].add(checksumOf(part));
    for (ByteBuffer bytes = part.asByteBuffer(); bytes.hasRemaining(); ) {
      channel.write(bytes);
    }
  }

  /** Reads a pile's parts end to end, and returns their length. */
  long read(int pile, MemorySegment into) throws IOException {
    long length = 0;
    for (int i = 0; i < parts[pile].size(); i += 3) {
      MemorySegment part = into.asSlice(length, parts[pile].get(i + 1));
      for (ByteBuffer bytes = part.asByteBuffer(); bytes.hasRemaining(); ) {
        if (channel.read(bytes, parts[pile].get(i) + bytes.position()) < 0) {
          throw new EOFException("a fold's temporary file is cut short");
        }
      }
      // Damage must not pass into the new base, whose checksum would then vouch for it.
      if (checksumOf(part) != parts[pile].get(i + 2)) {
        throw new IOException("a fold's temporary file is damaged");
      }
      length += part.byteSize();
    }
    return length;
  }

  private long checksumOf(MemorySegment part) {
    checksum.reset();
    checksum.update(part.asByteBuffer());
    return checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
