package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one field's terms as of one edition, in the kernel's own form, in a file that has
 * no name. A term takes one read, where Lucene takes a search of each segment and a sort. It is
 * filled by one thread, and once finished any may read it.
 */
final class Lexicon implements Closeable {
  private record Entry(byte[] term, SparsePostings.Packed postings) {}

  private static final Codec<Entry> CODEC = Codec.of(Entry.class);
  private static final int OFFSET_BITS = 40;
  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  private final Extent extent;
  private final int words;
  private final FileChannel file;

  /** For each term some bits of its hash, and where its entry ends. */
  private final LongArrayList ends = new LongArrayList();

  private @Nullable OutputStream out;
  private SlotIndex byHash = new SlotIndex(1);
  private long size;

  Lexicon(Path folder, Edition edition) throws IOException {
    extent = edition.extent();
    words = edition.table().words();
    file =
        FileChannel.open(
            Files.createTempFile(folder, "lexicon", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16);
  }

  Extent extent() {
    return extent;
  }

  int terms() {
    return ends.size();
  }

  void add(BytesRef term, SparsePostings postings) throws IOException {
    byte[] text = BytesRef.deepCopyOf(term).bytes;
    byte[] entry = CODEC.encode(new Entry(text, postings.pack()));
    OutputStream open = Objects.requireNonNull(out);
    open.write(entry);
    open.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum(entry, entry.length)).array());
    size += entry.length + Integer.BYTES;
    ends.add(key(text) | size);
  }

  void finish() throws IOException {
    Objects.requireNonNull(out).flush();
    out = null;
    ends.trimToSize();
    byHash = new SlotIndex(ends.size() + 2);
    for (int number = 0; number < ends.size(); number++) {
      byHash.add(ends.get(number) & ~OFFSET_MASK, number);
    }
  }

  /** The term's postings, which are the caller's to extend. */
  SparsePostings find(byte[] term) throws IOException {
    long key = key(term);
    for (int cell = byHash.home(key); byHash.slot(cell) >= 0; cell = byHash.next(cell)) {
      int number = byHash.slot(cell);
      Entry entry = (ends.get(number) & ~OFFSET_MASK) == key ? read(number) : null;
      if (entry != null && Arrays.equals(entry.term(), term)) {
        return entry.postings().unpack();
      }
    }
    return SparsePostings.empty(words, Peaks.none(words, 1, 1));
  }

  private Entry read(int number) throws IOException {
    long start = number == 0 ? 0 : ends.get(number - 1) & OFFSET_MASK;
    var bytes = ByteBuffer.allocate((int) ((ends.get(number) & OFFSET_MASK) - start));
    while (bytes.hasRemaining()) {
      if (file.read(bytes, start + bytes.position()) < 0) {
        throw new EOFException();
      }
    }
    int length = bytes.capacity() - Integer.BYTES;
    if (bytes.getInt(length) != checksum(bytes.array(), length)) {
      throw new IOException("a checksum is wrong");
    }
    return CODEC.read(new ByteReader(bytes.array()));
  }

  private static long key(byte[] term) {
    return Hashes.of(term, 0, term.length) & ~OFFSET_MASK;
  }

  private static int checksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
