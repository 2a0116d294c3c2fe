package io.evenkeel.index.base;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tables of the highest {@linkplain KeyEntry peak} that each {@link Detail} can stand for. */
final class DetailPeaks {
  private static final int MOST_KEPT = 256;
  private static final Map<Float, byte[]> BY_AVERAGE_LENGTH = new ConcurrentHashMap<>();

  private DetailPeaks() {}

  static byte[] of(float averageLength) {
    if (BY_AVERAGE_LENGTH.size() >= MOST_KEPT) {
      BY_AVERAGE_LENGTH.clear();
    }
    return BY_AVERAGE_LENGTH.computeIfAbsent(averageLength, DetailPeaks::table);
  }

  private static byte[] table(float averageLength) {
    int floor = Detail.normFloor(averageLength);
    byte[] peaks = new byte[1 << Detail.BITS];
    for (int detail = 0; detail < peaks.length; detail++) {
      int norm = Detail.hasNorm(detail) ? Detail.norm(detail, floor) : 0;
      peaks[detail] = (byte) KeyEntry.peak(Detail.mostTimes(detail), (byte) norm, averageLength);
    }
    return peaks;
  }
}
