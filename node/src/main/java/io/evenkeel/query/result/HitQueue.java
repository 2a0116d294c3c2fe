package io.evenkeel.query.result;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.Arrays;

/**
 * Merges runs of packed hits, each in order. Only the first hit of each run is looked at until it
 * wins, and most comparisons need only its key's first eight bytes.
 */
final class HitQueue {
  private static final class Run {
    final byte[] bytes;
    final ByteReader in;
    int end;
    boolean more;
    int hitStart;
    int keyStart;
    int keyEnd;

    /** Every key has a tie hash, and so at least eight bytes. */
    long prefix;

    Run(byte[] bytes) {
      this.bytes = bytes;
      in = new ByteReader(bytes);
    }

    void readHitAt(int start) {
      hitStart = start;
      in.seek(start);
      int keyLength = in.readCount(1);
      keyStart = in.position();
      keyEnd = keyStart + keyLength;
      prefix = in.readLong() ^ Long.MIN_VALUE;
    }

    int hitEnd() {
      in.seek(keyEnd);
      in.skipBytes();
      return in.position();
    }

    boolean isBefore(Run other) {
      return prefix != other.prefix
          ? prefix < other.prefix
          : Arrays.compareUnsigned(
                  bytes, keyStart, keyEnd, other.bytes, other.keyStart, other.keyEnd)
              < 0;
    }
  }

  private final Run[] runs;
  private final Run[] heap;
  private int size;

  HitQueue(Cursor[] inputs) {
    runs = new Run[inputs.length];
    for (int i = 0; i < runs.length; i++) {
      runs[i] = new Run(inputs[i].bytes);
    }
    heap = new Run[runs.length];
  }

  void clear() {
    size = 0;
  }

  /** {@code more} says whether unseen hits may follow the run's last. */
  void add(int input, int start, int end, boolean more) {
    Run run = runs[input];
    if (start < end) {
      run.end = end;
      run.more = more;
      run.readHitAt(start);
      heap[size++] = run;
    }
  }

  /**
   * Copies the best hits, and returns whether others may follow them. It stops where a run with
   * more to come ends, since one of its unseen hits could be next.
   */
  boolean takeBest(int most, ByteWriter out) {
    for (int place = size / 2 - 1; place >= 0; place--) {
      sink(place);
    }
    for (int taken = 0; taken < most && size > 0; taken++) {
      Run best = heap[0];
      int hitEnd = best.hitEnd();
      out.writeRaw(best.bytes, best.hitStart, hitEnd - best.hitStart);
      if (hitEnd < best.end) {
        best.readHitAt(hitEnd);
      } else if (best.more) {
        return true;
      } else {
        heap[0] = heap[--size];
      }
      sink(0);
    }
    return size > 0;
  }

  private void sink(int from) {
    Run sinking = heap[from];
    int place = from;
    for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
      if (child + 1 < size && heap[child + 1].isBefore(heap[child])) {
        child++;
      }
      if (!heap[child].isBefore(sinking)) {
        break;
      }
      heap[place] = heap[child];
      place = child;
    }
    heap[place] = sinking;
  }
}
