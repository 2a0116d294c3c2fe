package io.evenkeel.statistics;

import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the counts that one server publishes for one edition. A cursor names its counts by that
 * number alone, so numbers rise until all have been used. The newest is noted in a file, with a
 * digest of its counts, so that they go on from there after all keepers have restarted. Confined to
 * a loop.
 */
final class VersionNumbers {
  private static final Codec<TermCounts> CODEC = Codec.of(TermCounts.class);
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

  /** Notes the newest version. It never syncs, since a lost note only ends some cursors. */
  void note(Published newest) {
    newestNoted = newest.version();
    try (var out = Files.newOutputStream(file, StandardOpenOption.CREATE)) {
      out.write(
          ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
              .putLong(digest(newest.counts(), newest.version()))
              .putInt(newest.version())
              .array());
    } catch (IOException _) {
      // The disk is full, or the index's folder is not there.
    }
  }

  private static long digest(TermCounts counts, int version) {
    byte[] bytes = CODEC.encode(counts);
    return Hashes.of(bytes, 0, bytes.length) + version;
  }

  private static int leap(RandomGenerator random) {
    return random.nextInt(LEAST_LEAP, 8 * LEAST_LEAP) & -Statistics.VERSION_STRIDE;
  }

  /** The number of the counts that follow those. It stays the same if they do. */
  int of(TermCounts counts, @Nullable Published newest, RandomGenerator random) {
    int last = newest == null ? noted : newest.version();
    if (last == 0) {
      int before = earlier == null ? 0 : earlier.newestNoted;
      lastGiven =
          1 + (before == 0 ? random.nextInt(ALL) : (before + EDITION_LEAP + leap(random)) % ALL);
    } else if (newest != null
        && Arrays.equals(CODEC.encode(counts), CODEC.encode(newest.counts()))) {
      return last;
    } else if (noted != 0 && digest(counts, noted) == notedDigest) {
      return noted;
    } else {
      // Two servers that both take themselves for the root leap differently.
      int skipped = last == lastGiven ? 0 : leap(random);
      lastGiven = 1 + (last + skipped) % ALL;
    }
    return lastGiven;
  }
}
