package io.evenkeel.tools.load;

import io.evenkeel.wire.Hashes;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A few rows from all over a file. All samples prefer the same lines, so that they overlap. */
final class RowSample {
  static final int SIZE = 32;

  private final TreeMap<Long, FileRow.Listing> lowest = new TreeMap<>();
  private long line;
  private int onThatLine;

  void offer(FileRow.Listing row) {
    onThatLine = row.line() == line ? onThatLine + 1 : 0;
    line = row.line();
    long rank = Hashes.tieBreak(line << Integer.SIZE | onThatLine);
    if (lowest.size() < SIZE || rank < lowest.lastKey()) {
      lowest.put(rank, row);
      if (lowest.size() > SIZE) {
        lowest.pollLastEntry();
      }
    }
  }

  Stream<FileRow.Listing> rows() {
    return lowest.values().stream();
  }
}
