package io.evenkeel.index;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.index.base.Base;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The file of an index's last {@link Checkpoint}: a checksum, a length and the contents. It is
 * overwritten in place and never synced, because a torn or old one costs only a scan.
 */
final class CheckpointFile {
  private static final Codec<Contents> CODEC = Codec.of(Contents.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Points in a log mean nothing in another cluster, and shelves nothing on another server. */
  record Author(int format, String clusterId, int server) {}

  record Contents(Author author, Checkpoint checkpoint) {}

  private final Path path;
  private final Author author;

  CheckpointFile(Path indexFolder, String clusterId, int server) {
    path = indexFolder.resolve("checkpoint");
    author = new Author(Base.FORMAT, clusterId, server);
  }

  /** Returns null if there is none that is whole and this server's. */
  @Nullable Checkpoint read() {
    try {
      var file = ByteBuffer.wrap(Files.readAllBytes(path));
      int length = file.limit() < HEADER_BYTES ? -1 : file.getInt(Integer.BYTES);
      if (length < 0 || length > file.limit() - HEADER_BYTES) {
        return null;
      }
      byte[] bytes = Arrays.copyOfRange(file.array(), HEADER_BYTES, HEADER_BYTES + length);
      Contents contents = checksum(bytes) == file.getInt(0) ? CODEC.decode(bytes) : null;
      return contents != null && contents.author.equals(author) ? contents.checkpoint : null;
    } catch (IOException | MalformedException unreadable) {
      return null;
    }
  }

  void write(Checkpoint checkpoint) throws IOException {
    byte[] bytes = CODEC.encode(new Contents(author, checkpoint));
    var file = ByteBuffer.allocate(HEADER_BYTES + bytes.length);
    file.putInt(checksum(bytes)).putInt(bytes.length).put(bytes).flip();
    try (var channel = FileChannel.open(path, CREATE, WRITE)) {
      while (file.hasRemaining()) {
        channel.write(file);
      }
    }
  }

  void delete() {
    IOUtils.deleteFilesIgnoringExceptions(path);
  }

  private static int checksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
