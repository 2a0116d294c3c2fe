package io.evenkeel.index.base;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The compressed form of a {@link BaseFile}. Each <em>block</em> of the plain form is a length and
 * a zstd frame. A {@link Footer} follows, which has the plain length, and the checksum of the
 * compressed bytes.
 */
final class Packing {
  /** One huge page. Only the last block is shorter. */
  static final int BLOCK_BYTES = 2 << 20;

  /** It saves a quarter, at 3 ns a byte. Level 3 saves 3% more, and takes over twice as long. */
  static final int THOROUGH = 1;

  /** For a base that will soon be folded again. It is little more than a copy. */
  static final int QUICK = -100;

  /** Takes the blocks of a file in turn. */
  interface Sink {
    /** Returns false if it wants no more. */
    boolean take(ByteBuffer block) throws IOException;
  }

  private Packing() {}

  /** Compresses blocks into a file. Confined to one thread. */
  static final class Writer implements AutoCloseable {
    private final FileChannel channel;
    private final ZstdCompressCtx zstd;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer packed;
    private long plainBytes;

    Writer(FileChannel channel, int level, Arena arena) {
      zstd = new ZstdCompressCtx().setLevel(level);
      this.channel = channel;
      packed = frameBuffer(arena);
    }

    void add(ByteBuffer block) throws IOException {
      int room = packed.clear().capacity() - Integer.BYTES;
      int length =
          zstd.compressDirectByteBuffer(packed, Integer.BYTES, room, block, 0, block.limit());
      plainBytes += block.limit();
      checksum.update(packed.putInt(0, length).limit(Integer.BYTES + length));
      write(channel, packed);
    }

    void finish() throws IOException {
      write(channel, Footer.of(Footer.sealed(plainBytes), checksum));
    }

    @Override
    public void close() {
      zstd.close();
    }
  }

  private static ByteBuffer frameBuffer(Arena arena) {
    long bytes = 2L * Integer.BYTES + Zstd.compressBound(BLOCK_BYTES);
    return arena.allocate(bytes).asByteBuffer().order(ByteOrder.nativeOrder());
  }

  /** Writes a buffer from its start to its limit. */
  static void write(FileChannel channel, ByteBuffer bytes) throws IOException {
    for (bytes.rewind(); bytes.hasRemaining(); ) {
      channel.write(bytes);
    }
  }

  /**
   * Gives the plain form of a file of either form to a sink, and returns whether that took it all.
   * The plain form's own checksum is the caller's to verify.
   */
  static boolean read(Path path, Footer footer, Sink sink) throws IOException {
    try (var channel = FileChannel.open(path);
        var zstd = new ZstdDecompressCtx();
        Arena arena = Arena.ofConfined()) {
      ByteBuffer block = arena.allocate(BLOCK_BYTES).asByteBuffer();
      ByteBuffer packed = frameBuffer(arena);
      var checksum = new CRC32C();
      for (long left = footer.plainBytes(); left > 0; left -= BLOCK_BYTES) {
        int plain = (int) Math.min(left, BLOCK_BYTES);
        if (footer.isPacked()) {
          checksum.update(fill(channel, packed, Integer.BYTES, path));
          int length = packed.getInt(0);
          checksum.update(fill(channel, packed, length, path));
          if (zstd.decompressDirectByteBuffer(block.clear(), 0, plain, packed, 0, length)
              != plain) {
            throw Footer.unusable(path);
          }
        } else {
          fill(channel, block, plain, path);
        }
        if (!sink.take(block.limit(plain))) {
          return false;
        }
      }
      if (footer.isPacked()
          && !Footer.of(Footer.sealed(footer.plainBytes()), checksum)
              .equals(fill(channel, packed, Footer.BYTES, path))) {
        throw Footer.unusable(path);
      }
      return true;
    } catch (ZstdException _) {
      throw Footer.unusable(path);
    }
  }

  private static ByteBuffer fill(FileChannel channel, ByteBuffer buffer, int bytes, Path path)
      throws IOException {
    if (bytes < 0 || bytes > buffer.capacity()) {
      throw Footer.unusable(path);
    }
    for (buffer.clear().limit(bytes); buffer.hasRemaining(); ) {
      if (channel.read(buffer) < 0) {
        throw Footer.unusable(path);
      }
    }
    return buffer.rewind();
  }

  /** Replaces a compressed file with its plain form, which can be mapped. */
  static void unpack(Path path) throws IOException {
    Footer footer = Footer.read(path);
    if (!footer.isPacked()) {
      return;
    }
    Path plain = Path.of(path + ".plain");
    try (var channel = FileChannel.open(plain, CREATE, TRUNCATE_EXISTING, WRITE)) {
      read(
          path,
          footer,
          block -> {
            write(channel, block);
            return true;
          });
      Files.move(plain, path, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(plain);
    }
  }
}
