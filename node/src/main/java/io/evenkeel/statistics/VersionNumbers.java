package io.evenkeel.statistics;

import static io.evenkeel.statistics.Statistics.VERSION_STRIDE;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.schema.Schema;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Numbers the versions of all editions, so that a cursor's mark stands for one of them alone.
 *
 * <p>Numbers form a table that is a {@linkplain Statistics#VERSION_STRIDE stride} wide. A mark lies
 * in its version's column, one row further for each change of mapping that its search has seen. So
 * versions in a column are put further apart than any index has such changes. An edition goes
 * through the columns in turn, and never keeps two versions in one.
 *
 * <p>Rows are counted without end, and wrap only in a number. Every server notes the highest that a
 * root has used, which travels with the {@link Sizes} polls, and a new root goes on past that.
 * Confined to a loop.
 */
final class VersionNumbers {
  /** The last rows stay free for the marks of those before them. */
  private static final int ROWS = (1 << Statistics.VERSION_BITS) / VERSION_STRIDE - 1024;

  /** For the changes of mapping that come while a version is kept. */
  private static final int SPARE_ROWS = 64;

  private static final int LEAPS = 256;

  private final Path file;

  /** The last row that this server has used in each column, or a higher one that it has heard. */
  private final long[] lastRows = new long[VERSION_STRIDE];

  private long highestRow;
  private long notedRow;
  private boolean highestIsOwn;

  VersionNumbers(Path file) {
    this.file = file;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      highestRow = in.readLong();
      notedRow = highestRow;
    } catch (IOException _) {
      // The other servers have it too.
    }
  }

  /** The highest row that is known to have been used, or 0. */
  long highestRow() {
    return highestRow;
  }

  /** Takes another server's {@link #highestRow}. */
  void heard(long row) {
    if (row > highestRow) {
      highestRow = row;
      highestIsOwn = false;
      note();
    }
  }

  /** A new number for an edition whose newest version is that one, or 0 if it has none. */
  int after(int version, ClusterMap map, RandomGenerator random) {
    int apart = SPARE_ROWS + mostChanges(map);
    if (!highestIsOwn) {
      // The last root may have used a row more than it has told. Two servers that both take
      // themselves for the root leap differently.
      highestRow += apart + random.nextInt(highestRow == 0 ? ROWS : LEAPS);
      highestIsOwn = true;
      Arrays.fill(lastRows, highestRow);
    }
    int column = version == 0 ? random.nextInt(VERSION_STRIDE) : version % VERSION_STRIDE;
    lastRows[column] += apart;
    highestRow = Math.max(highestRow, lastRows[column]);
    note();
    return 1 + Math.floorMod(lastRows[column], ROWS) * VERSION_STRIDE + column;
  }

  private static int mostChanges(ClusterMap map) {
    return map.indexes().stream()
        .map(index -> Schema.parse(index.definition()))
        .mapToInt(schema -> schema.newestField() + schema.searchAnalyzerChanges())
        .max()
        .orElse(0);
  }

  private void note() {
    if (notedRow != highestRow) {
      try {
        DurableFiles.replace(file, out -> new DataOutputStream(out).writeLong(highestRow));
        notedRow = highestRow;
      } catch (IOException _) {
        // The disk is full. The other servers note it too.
      }
    }
  }
}
