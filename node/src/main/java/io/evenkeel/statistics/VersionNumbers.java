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
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the counts that one server publishes for one edition. A cursor names its counts by that
 * number alone, so numbers rise until all have been used. The newest is noted in a file, with its
 * counts, so that numbers and scores go on from there after all keepers have restarted. Confined to
 * a loop.
 */
final class VersionNumbers {
  private static final Codec<TermCounts> CODEC = Codec.of(TermCounts.class);
  private static final int HEAD_BYTES = 2 * (Long.BYTES + Integer.BYTES);
  private static final int ALL = (1 << Statistics.VERSION_BITS) - 1;

  /** A new root passes over the numbers that the last one may have given to routers alone. */
  private static final int LEAST_LEAP = 1 << 16;

  /** A redefinition passes over all that the edition before may give until it ends. */
  private static final int EDITION_LEAP = 1 << 21;

  private final Path file;
  private final @Nullable VersionNumbers earlier;
  private int lastGiven;

  /** The newest version of the server's last run, or 0. */
  private int noted;

  private long notedDigest;

  /** The newest version that has been noted, in this run or the last, or 0. */
  private int newestNoted;

  /** {@code earlier} are those of the edition that this one is to replace. */
  VersionNumbers(Path file, @Nullable VersionNumbers earlier) {
    this.earlier = earlier;
    this.file = file;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      notedDigest = in.readLong();
      noted = in.readInt() & ALL;
      newestNoted = noted;
    } catch (IOException _) {
      // The server has kept no version, so numbering starts at random.
    }
  }

  /** Notes the newest version. A power cut leaves this one or the one before. */
  void note(Published newest) {
    newestNoted = newest.version();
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

  private static int leap(RandomGenerator random) {
    return random.nextInt(LEAST_LEAP, 8 * LEAST_LEAP) & -Statistics.VERSION_STRIDE;
  }

  /** The number of the counts that follow those. It stays the same if they do. */
  int of(
      TermCounts counts,
      @Nullable RareCounts rare,
      @Nullable Published newest,
      RandomGenerator random) {
    int last = newest == null ? noted : newest.version();
    if (last == 0) {
      int before = earlier == null ? 0 : earlier.newestNoted;
      lastGiven =
          1 + (before == 0 ? random.nextInt(ALL) : (before + EDITION_LEAP + leap(random)) % ALL);
    } else if (newest != null
        && digest(counts, rare, last) == digest(newest.counts(), newest.rare(), last)) {
      return last;
    } else if (noted != 0 && digest(counts, rare, noted) == notedDigest) {
      return noted;
    } else {
      // Two servers that both take themselves for the root leap differently.
      int skipped = last == lastGiven ? 0 : leap(random);
      lastGiven = 1 + (last + skipped) % ALL;
    }
    return lastGiven;
  }
}
