package io.evenkeel.statistics;

import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.MalformedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A keeper's newest version of one edition, noted in a file so that cursors and scores go on from
 * there after all keepers have restarted. Confined to a loop.
 */
final class VersionFile {
  private static final Codec<TermCounts> CODEC = Codec.of(TermCounts.class);
  private static final int HEAD_BYTES = 2 * (Long.BYTES + Integer.BYTES);
  private static final int ALL = (1 << Statistics.VERSION_BITS) - 1;

  private final Path file;

  /** The newest version of the server's last run, or 0. */
  private int noted;

  private long notedDigest;

  VersionFile(Path file) {
    this.file = file;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      notedDigest = in.readLong();
      noted = in.readInt() & ALL;
    } catch (IOException _) {
      // The server has kept no version.
    }
  }

  /** Notes the newest version. A power cut leaves this one or the one before. */
  void note(Published newest) {
    try {
      DurableFiles.replace(file, out -> write(newest, new DataOutputStream(out)));
    } catch (IOException _) {
      // The disk is full, or the index's folder is not there.
    }
  }

  private static void write(Published newest, DataOutputStream out) throws IOException {
    byte[] counts = CODEC.encode(newest.counts());
    out.write(
        ByteBuffer.allocate(HEAD_BYTES)
            .putLong(digest(counts, newest.rare(), newest.version()))
            .putInt(newest.version())
            .putLong(newest.listings())
            .putInt(counts.length)
            .array());
    out.write(counts);
    RareCounts rare = newest.rare();
    if (rare != null) {
      write(rare, out);
    }
  }

  /** The version in the file, if that is whole. An earlier release noted no counts. */
  @Nullable Published readNoted() {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      long digest = in.readLong();
      int version = in.readInt();
      long listings = in.readLong();
      byte[] counts = in.readNBytes(Math.max(0, in.readInt()));
      RareCounts rare = digest == digest(counts, null, version) ? null : readRare(in);
      return digest == digest(counts, rare, version)
          ? new Published(version, CODEC.decode(counts), listings, rare)
          : null;
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  private static void write(RareCounts rare, DataOutputStream out) throws IOException {
    out.writeLong(rare.floor());
    out.writeInt(rare.partCount());
    for (byte[] part : rare.parts()) {
      out.writeInt(part.length);
      out.write(part);
    }
  }

  private static RareCounts readRare(DataInputStream in) throws IOException {
    long floor = in.readLong();
    List<byte[]> parts = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      parts.add(in.readNBytes(Math.max(0, in.readInt())));
    }
    return RareCounts.of(floor, parts);
  }

  private static long digest(TermCounts counts, @Nullable RareCounts rare, int version) {
    return digest(CODEC.encode(counts), rare, version);
  }

  private static long digest(byte[] counts, @Nullable RareCounts rare, int version) {
    return Hashes.of(counts, 0, counts.length) + (rare == null ? 0 : rare.digest()) + version;
  }

  /** The number of those counts: one that they already have, or else the next after the last. */
  int numberOf(
      TermCounts counts,
      @Nullable RareCounts rare,
      @Nullable Published newest,
      IntUnaryOperator next) {
    int last = newest == null ? noted : newest.version();
    if (newest != null
        && digest(counts, rare, last) == digest(newest.counts(), newest.rare(), last)) {
      return last;
    }
    return noted != 0 && digest(counts, rare, noted) == notedDigest ? noted : next.applyAsInt(last);
  }
}
