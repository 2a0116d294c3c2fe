package io.evenkeel.index;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.MadeUpPlans;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.runtime.WarmUps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs made-up searches once in a server's life, so that Java has compiled the kernel before real
 * ones come. Until then a search costs ten times as much, and a busy cluster would drown it.
 */
final class KernelWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(KernelWarmUp.class);

  /** Searches of a smaller index are quick enough as they are. */
  static final int LEAST_LISTINGS = 20_000;

  private static final int FRAMES = 500;
  private static final int PLANS_AT_A_TIME = 8;
  private static final int PLANS_IN_FRAME = 12 * PLANS_AT_A_TIME;

  /** After so many it asks the same again, or the code that makes them up would be compiled too. */
  private static final int MOST_PLANS = 1_500;

  /** A start takes about 4 s besides, and should be over in 10. See journal/restarting.md. */
  private static final Duration LONGEST = WarmUps.longest(Duration.ofSeconds(5));

  private final Supplier<Snapshot> snapshots;
  private final BooleanSupplier needless;
  private volatile boolean started;
  private volatile boolean ended;

  /**
   * Prepares one.
   *
   * @param snapshots gives the newest, acquired
   * @param needless says that real searches have begun, or that the server is stopping
   */
  KernelWarmUp(Supplier<Snapshot> snapshots, BooleanSupplier needless) {
    this.snapshots = snapshots;
    this.needless = needless;
  }

  /** Starts it, unless it has been started before. One thread calls this. */
  void start(Runnable whenEnded) {
    if (!started) {
      started = true;
      Thread.ofPlatform().name("rehearsal").daemon().start(() -> run(whenEnded));
    }
  }

  boolean hasStarted() {
    return started;
  }

  boolean isRunning() {
    return started && !ended;
  }

  private void run(Runnable whenEnded) {
    long deadline = System.nanoTime() + LONGEST.toNanos();
    var random = new SplittableRandom(1);
    var glossary = new Glossary();
    List<byte[]> plans = new ArrayList<>();
    try {
      for (int frame = 0;
          frame < FRAMES && System.nanoTime() - deadline < 0 && !needless.getAsBoolean();
          frame++) {
        Snapshot snapshot = snapshots.get();
        try {
          search(snapshot.served().segments(), plans, random, new AnswerWriter(glossary));
        } finally {
          snapshot.release();
        }
      }
    } catch (RuntimeException | InternalError e) {
      LOG.warn("the rehearsal of searches failed", e);
    } finally {
      ended = true;
      whenEnded.run();
    }
  }

  private static void search(
      List<LiveSegment> served, List<byte[]> plans, SplittableRandom random, AnswerWriter out) {
    List<ShownSegment> shown =
        served.stream()
            .filter(live -> live.liveCount() > 0)
            .map(live -> ShownSegment.searchable(live.segment(), live.slots(), _ -> 0))
            .toList();
    if (shown.isEmpty()) {
      return;
    }
    if (plans.size() < MOST_PLANS) {
      var madeUp = new MadeUpPlans(shown.getFirst().segment(), random);
      for (int i = 0; i < PLANS_IN_FRAME; i++) {
        plans.add(PlanCodec.encode(madeUp.next()));
      }
    }
    for (int first = 0; first < PLANS_IN_FRAME; first += PLANS_AT_A_TIME) {
      var few = new Plan[PLANS_AT_A_TIME];
      Arrays.setAll(few, _ -> PlanCodec.decode(plans.get(random.nextInt(plans.size()))));
      Kernel.expect(shown, Arrays.asList(few));
      for (Plan plan : few) {
        out.begin(plan);
        Kernel.search(shown, plan, out);
        out.end();
      }
    }
  }
}
