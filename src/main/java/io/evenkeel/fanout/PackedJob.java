package io.evenkeel.fanout;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;

/**
 * A {@link Job} as it travels: how many hits a merge keeps, and then the bytes of the plan that an
 * owner runs. The router encodes it once, and a relay passes it on unread. Equal by content.
 */
final class PackedJob {

  private final int mostHits;
  private final byte[] bytes;
  private final int start;
  private final int end;
  private final int hash;

  private PackedJob(int mostHits, byte[] bytes, int start, int end) {
    this.mostHits = mostHits;
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    hash = (int) Hashes.of(bytes, start, end - start);
  }

  static PackedJob of(Job job) {
    ByteWriter out = PlanCodec.written(job.plan().withTopN(job.hitsPerOwner()));
    return new PackedJob(job.plan().topN(), out.view().array(), 0, out.size());
  }

  /** The next job in a frame's bytes, which the reader is over. */
  static PackedJob read(byte[] frame, ByteReader in) {
    int mostHits = in.readSignedInt();
    int start = in.skipBytes();
    return new PackedJob(mostHits, frame, start, in.position());
  }

  /**
   * Cuts a frame's jobs into even pieces, and returns where each starts and where the last ends.
   * There are as many as can have {@code leastJobs} each, from one up to {@code mostPieces}.
   */
  static int[] cut(byte[] frame, int mostPieces, int leastJobs) {
    var starts = new IntArrayList();
    for (var in = new ByteReader(frame); mostPieces > 1 && in.remaining() > 0; ) {
      starts.add(in.position());
      in.readSignedInt();
      in.skipBytes();
    }
    int pieces = Math.clamp(starts.size() / leastJobs, 1, mostPieces);
    int[] cuts = new int[pieces + 1];
    for (int i = 1; i < pieces; i++) {
      cuts[i] = starts.get(i * starts.size() / pieces);
    }
    cuts[pieces] = frame.length;
    return cuts;
  }

  /** What an owner runs for the next job. */
  static Plan readPlan(byte[] frame, ByteReader in) {
    in.readSignedInt();
    in.readCount(1);
    return PlanCodec.read(frame, in);
  }

  void writeTo(ByteWriter out) {
    out.writeSigned(mostHits);
    out.writeUnsigned(end - start);
    out.writeRaw(bytes, start, end - start);
  }

  int mostHits() {
    return mostHits;
  }

  /** About what it holds while it waits, its ticket included. */
  int heapBytes() {
    return end - start + 256;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedJob job
        && job.mostHits == mostHits
        && Arrays.equals(bytes, start, end, job.bytes, job.start, job.end);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
