package io.evenkeel.store;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Compresses and decompresses with one dictionary of a store, or with none. Thread-safe. */
final class ZstdDictionary {
  /** Stands for the index of a dictionary that 0.3.0 trained, which any index may use. */
  static final long NO_INDEX = -1;

  static final ZstdDictionary NONE = new ZstdDictionary(0, NO_INDEX, new byte[0]);

  /** The figures behind these three are in journal/source-compression.md. */
  private static final int MOST_BYTES = 110 << 10;

  private static final int LEVEL = 3;
  private static final int LEVEL_WITHOUT_DICTIONARY = 1;

  // Each has native memory, so threads, which come and go, only borrow them.
  private static final Deque<ZstdCompressCtx> WRITERS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> READERS = new ConcurrentLinkedDeque<>();

  private final int number;
  private final long indexId;
  private final byte[] content;
  private volatile boolean retired;
  private volatile boolean deleted;

  // Made on first use, since most of a store's dictionaries are only read, or not even that.
  private @Nullable ZstdDictCompress forWriting;
  private @Nullable ZstdDictDecompress forReading;

  ZstdDictionary(int number, long indexId, byte[] content) {
    this.number = number;
    this.indexId = indexId;
    this.content = content;
  }

  /** It gives {@link #NONE} if the samples are too few or too short to learn from. */
  static ZstdDictionary trained(int number, long indexId, List<byte[]> samples) {
    byte[] content = new byte[MOST_BYTES];
    try {
      long length = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), content);
      return Zstd.isError(length)
          ? NONE
          : new ZstdDictionary(number, indexId, Arrays.copyOf(content, (int) length));
    } catch (ZstdException _) {
      return NONE;
    }
  }

  int number() {
    return number;
  }

  long indexId() {
    return indexId;
  }

  /** See {@link DictionaryShedder}. */
  void retire() {
    retired = true;
  }

  boolean isRetired() {
    return retired;
  }

  /** Notes that the store has it no more, and lets go of its native memory. */
  synchronized void deleted() {
    deleted = true;
    forWriting = null;
    forReading = null;
  }

  boolean isStored() {
    return number != NONE.number && !deleted;
  }

  /** Whether a new row of that index may need it. */
  boolean serves(long index) {
    return !retired && (indexId == NO_INDEX || indexId == index);
  }

  byte[] content() {
    return content;
  }

  /** The head, and then a frame with neither a magic number nor a length. */
  byte[] compressAfter(byte[] head, byte[] json) {
    byte[] out = Arrays.copyOf(head, head.length + (int) Zstd.compressBound(json.length));
    ZstdCompressCtx writer = requireNonNullElseGet(WRITERS.poll(), ZstdDictionary::newWriter);
    int length =
        writer
            .loadDict(forWriting())
            .compressByteArray(out, head.length, out.length - head.length, json, 0, json.length);
    WRITERS.push(writer);
    return Arrays.copyOf(out, head.length + length);
  }

  private static ZstdCompressCtx newWriter() {
    return new ZstdCompressCtx()
        .setLevel(LEVEL_WITHOUT_DICTIONARY)
        .setMagicless(true)
        .setDictID(false)
        .setContentSize(false);
  }

  /** Null unless the bytes from that offset on are a frame of at most that length. */
  byte @Nullable [] decompress(byte[] bytes, int frameAt, int length) {
    ZstdDecompressCtx reader =
        requireNonNullElseGet(READERS.poll(), () -> new ZstdDecompressCtx().setMagicless(true));
    try {
      byte[] json = new byte[length];
      reader
          .loadDict(forReading())
          .decompressByteArray(json, 0, length, bytes, frameAt, bytes.length - frameAt);
      READERS.push(reader);
      return json;
    } catch (ZstdException _) {
      reader.close();
      return null;
    }
  }

  private synchronized @Nullable ZstdDictCompress forWriting() {
    if (forWriting == null && content.length > 0) {
      forWriting = new ZstdDictCompress(content, LEVEL);
    }
    return forWriting;
  }

  private synchronized @Nullable ZstdDictDecompress forReading() {
    if (forReading == null && content.length > 0) {
      forReading = new ZstdDictDecompress(content);
    }
    return forReading;
  }
}
