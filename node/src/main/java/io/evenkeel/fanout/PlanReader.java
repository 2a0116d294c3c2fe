package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes some of a frame's plans, several at a time. A search pushes the decoder out of the
 * processor's caches, so decoding one plan between two searches is several times slower than in a
 * loop. Large plans take room of the heap until the next are decoded.
 */
final class PlanReader implements AutoCloseable {
  /** Few enough that what was fetched for the last is still in the cache when its turn comes. */
  static final int AT_A_TIME = 8;

  /** Plans that are longer than this together are decoded apart. */
  private static final int BYTES_AT_A_TIME = 32 << 10;

  /** So much of the heap is each reader's own, so that large plans get no usual one refused. */
  private static final long FREE_BYTES = 1 << 20;

  private static final AnswerRoom ROOM = AnswerRoom.of(HeapShare.LARGE_PLANS);

  private final byte[] frame;
  private final ByteReader in;

  /** As {@link PackedJob#list} gives them. */
  private final long[] jobs;

  private final ArrayDeque<Plan> decoded = new ArrayDeque<>(AT_A_TIME);
  private final Consumer<List<Plan>> coming;

  private int read;
  private long madeBytes;
  private long heldBytes;

  /**
   * Reads some jobs of a frame. {@code coming} hears of each few plans before the first of them is
   * given out.
   */
  PlanReader(byte[] frame, long[] jobs, Consumer<List<Plan>> coming) {
    this.frame = frame;
    this.jobs = jobs;
    this.coming = coming;
    in = new ByteReader(frame);
  }

  /** Throws a 400 or a 429 in the place of a plan that there is no room for. */
  Plan next() {
    if (decoded.isEmpty()) {
      decodeSome();
      coming.accept(List.copyOf(decoded));
    }
    return decoded.remove();
  }

  private void decodeSome() {
    close();
    int bytes = 0;
    while (read < jobs.length && decoded.size() < AT_A_TIME) {
      in.seek((int) jobs[read]);
      bytes += PackedJob.openPlan(in);
      boolean large = bytes > BYTES_AT_A_TIME;
      if (large && !decoded.isEmpty()) {
        return;
      }
      read++;
      in.meterWith(large ? this::hold : _ -> {});
      decoded.add(PlanCodec.read(frame, in));
    }
  }

  private void hold(long bytes) {
    madeBytes += bytes;
    if (madeBytes <= FREE_BYTES) {
      return;
    }
    long mebibytes = ROOM.mostBytes() >> 20;
    if (heldBytes + bytes > ROOM.mostBytes()) {
      throw new ApiException(
          400,
          "search_too_costly_exception",
          "a search is limited to %d MiB as a server holds it. That counts its query again for each [top_hits] or [inner_hits]"
              .formatted(mebibytes));
    } else if (!ROOM.tryTake(bytes)) {
      throw ApiException.overloaded(
          "the large searches that a server holds at once are limited to %d MiB; try again"
              .formatted(mebibytes));
    }
    heldBytes += bytes;
  }

  /** Gives back the room of the plans that were given out. */
  @Override
  public void close() {
    if (heldBytes > 0) {
      ROOM.giveBack(heldBytes);
    }
    heldBytes = 0;
    madeBytes = 0;
  }
}
