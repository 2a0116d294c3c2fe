package io.evenkeel.fanout;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.query.plan.Likeness;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.runtime.Platform;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A {@link Job} as it travels: its {@link Likeness}, how many hits a merge keeps, and then the
 * bytes of the plan that an owner runs. The router encodes it once, and a relay passes it on
 * unread. Equal by content.
 */
final class PackedJob {

  private final int likeness;
  private final int mostHits;
  private final byte[] bytes;
  private final int start;
  private final int end;
  private final int hash;

  private PackedJob(int likeness, int mostHits, byte[] bytes, int start, int end) {
    this.likeness = likeness;
    this.mostHits = mostHits;
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    hash = (int) Hashes.of(bytes, start, end - start);
  }

  static PackedJob of(Job job) {
    return of(job, _ -> {});
  }

  /** The meter hears of the buffers that packing takes. */
  static PackedJob of(Job job, LongConsumer meter) {
    return of(job, Likeness.of(job.plan()), meter);
  }

  /** One that equals no other, so that it keeps its {@linkplain Frame#jobIds id} all the way. */
  static PackedJob unshared(Job job, LongConsumer meter) {
    return of(job, Platform.random().nextInt(Integer.MAX_VALUE), meter);
  }

  private static PackedJob of(Job job, int likeness, LongConsumer meter) {
    ByteWriter out = PlanCodec.written(job.plan().withTopN(job.hitsPerOwner()), meter);
    return new PackedJob(likeness, job.plan().topN(), out.view().array(), 0, out.size());
  }

  /** The next job in a frame's bytes, which the reader is over. */
  static PackedJob read(byte[] frame, ByteReader in) {
    int likeness = (int) in.readUnsigned();
    int mostHits = in.readSignedInt();
    int start = in.skipBytes();
    return new PackedJob(likeness, mostHits, frame, start, in.position());
  }

  /** For each of a frame's jobs, its likeness above the 32 bits of its offset. */
  static long[] list(byte[] frame) {
    var jobs = new LongArrayList();
    for (var in = new ByteReader(frame); in.remaining() > 0; ) {
      jobs.add(in.position() | in.readUnsigned() << Integer.SIZE);
      in.readSignedInt();
      in.skipBytes();
    }
    return jobs.toArray();
  }

  /** Moves on to the plan that an owner runs for the next job, and returns its length. */
  static int openPlan(ByteReader in) {
    in.readUnsigned();
    in.readSignedInt();
    return in.readCount(1);
  }

  void writeTo(ByteWriter out) {
    out.writeUnsigned(likeness);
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
        && job.likeness == likeness
        && job.mostHits == mostHits
        && Arrays.equals(bytes, start, end, job.bytes, job.start, job.end);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
