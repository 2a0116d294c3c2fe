package io.evenkeel.fanout;

import static java.util.Objects.requireNonNull;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.wire.ByteWriter;
import java.util.List;

/** Frames as a server's search thread runs them, with no network, map or leases. */
public final class BareFrames {
  private final Glossary glossary = new Glossary();
  private final AnswerRoom room = AnswerRoom.ofHeap();
  private final FrameQueue queue =
      new FrameQueue(Runnable::run, new CapacityMeter(() -> 0, Lane.CHEAP, 0), () -> Double.NaN);

  public static byte[] pack(List<Plan> plans) {
    var jobs = new ByteWriter();
    plans.forEach(plan -> PackedJob.of(new Job(plan, plan.topN())).writeTo(jobs));
    return jobs.toByteArray();
  }

  /** Answers on the caller's thread. */
  public PackedAnswers answer(byte[] packed, ShareIndex.Snapshot snapshot) {
    var task = new FrameRun.Task(snapshot, packed, 1, () -> true, false);
    return requireNonNull(queue.onThread(() -> FrameRun.begin(task, glossary, room, queue)).join())
        .answers();
  }
}
