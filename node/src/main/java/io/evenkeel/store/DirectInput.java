package io.evenkeel.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * Reads a finished file from its device, past the page cache, which it also leaves as it was.
 * Confined to one thread.
 */
final class DirectInput extends InputStream {
  /** A multiple of any file system's block, as each direct read must be. */
  private static final int READ_BYTES = 1 << 20;

  private final FileChannel file;
  private final Arena arena = Arena.ofConfined();

  /**
   * Given one on the heap, Java 25.0.3 reads through a buffer of its own, and loses it each time.
   */
  private final ByteBuffer buffer;

  DirectInput(Path path) throws IOException {
    file = FileChannel.open(path, READ, direct());
    buffer = arena.allocate(READ_BYTES, READ_BYTES).asByteBuffer().flip();
  }

  /** The compiler warns of any mention of this option, and nothing can suppress that. */
  private static OpenOption direct() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException("this Java has no direct I/O", e);
    }
  }

  /** Some file systems refuse direct I/O when a file is opened, and others only when it is read. */
  static boolean canRead(Path path) {
    try (var in = new DirectInput(path)) {
      return in.read() >= 0;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !fill()) {
      return -1;
    }
    int taken = Math.min(length, buffer.remaining());
    buffer.get(into, offset, taken);
    return taken;
  }

  /** A read at the file's end would be refused, since that is not at the start of a block. */
  private boolean fill() throws IOException {
    if (!buffer.hasRemaining() && file.position() < file.size()) {
      file.read(buffer.clear());
      buffer.flip();
    }
    return buffer.hasRemaining();
  }

  @Override
  public void close() throws IOException {
    arena.close();
    file.close();
  }
}
