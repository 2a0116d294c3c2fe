package io.evenkeel.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;

/**
 * A server's one budget for copies, moves and scrubs, as a part of one core. Thread-safe.
 *
 * <p>The part falls quickly while the machine is crowded, whichever process crowds it, and
 * otherwise creeps up. So the servers of one machine share what it has to spare. The machine's idle
 * time decides if there is little or much of it. In between, or if that is unknown, a timer that
 * fires late counts as crowding: it has waited for a core, as searches then do too.
 *
 * <p>The jobs that are under way divide the part equally, so more groups never take more, and what
 * one has no use for goes to the others. While any restores a lost copy, those that can wait nearly
 * stop.
 */
public final class Headroom {
  /** The part never falls below this, so all work ends. */
  public static final float LEAST = 1 / 16f;

  /**
   * An idle core starts a thread in a twentieth of this. A search waits for one about six times.
   */
  private static final long LATE_NANOS = Duration.ofMillis(2).toNanos();

  // The part's change in each step. One timer counts for the steps since the last, up to a few.
  private static final long STEP_NANOS = Duration.ofMillis(50).toNanos();
  private static final double MOST_STEPS = 2.5;
  private static final float FALL = 0.9f;
  private static final float RISE = 1.02f;

  /** With so much of the machine idle, a late timer met a burst, such as the compiler's. */
  private static final double AMPLY_IDLE = 0.35;

  /**
   * Beyond that, the part rises faster in proportion. Batches and folds come in bursts, and one
   * crowded reading would otherwise undo five from a machine that is half idle.
   */
  private static final double RISE_PER_IDLE = 0.3;

  /**
   * With less, searches queue. Timers may not show it, since a thread that has slept goes first.
   */
  private static final double BARELY_IDLE = 0.2;

  private static final long IDLE_READ_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  /** What is left of the share of a job that can wait, while any other is under way. */
  private static final float GIVING_WAY = 1 / 16f;

  /** A job is taken to want this many times what it has been using. */
  private static final float ROOM_TO_GROW = 2;

  /** Less than the second after which a piece of a copy is sent again. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(800).toNanos();

  /** A job that has not asked for its share in this time has ended. */
  private static final long JOB_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * However busy the machine, the part for lost copies rises to a whole core in this time. It goes
   * with the cube of the time, so only a repair that is about to be late takes much.
   */
  private static final long FULL_PACE_AFTER_NANOS = Duration.ofMinutes(3).toNanos();

  /** The next lost copy that comes within this time belongs to the same repair. */
  private static final long SAME_REPAIR_NANOS = Duration.ofSeconds(30).toNanos();

  /** How badly a job is needed. */
  public enum Need {
    /** Writes or searches wait for it, so it does not yield. */
    URGENT,
    /** It restores a lost copy. */
    REPAIR,
    /** It can wait. */
    ELECTIVE;

    /** That of a new copy of a group, which has so many and should have so many. */
    public static Need ofCopy(int copies, int wanted) {
      return copies < 2 ? URGENT : copies < wanted ? REPAIR : ELECTIVE;
    }
  }

  /** What a job does. */
  public enum Work {
    SENDING,
    RECEIVING,
    INDEXING,
    MOVING
  }

  private record Job(Work work, long subject) {}

  /** {@code wanted} is the most of a core that the job has use for. */
  private record Asked(Need need, float wanted, long atNanos) {}

  private final DoubleSupplier idlePart;
  private final Map<Job, Asked> jobs = new HashMap<>();
  private volatile float part = 1;
  private double idle = Double.NaN;
  private long timerRanNanos;
  private long idleReadNanos;
  private boolean repairing;
  private long repairBeganNanos;
  private long repairSeenNanos;

  /** For a machine whose idle time is unknown. */
  public Headroom() {
    this(() -> Double.NaN);
  }

  /**
   * {@code idlePart} tells how much of the machine has been idle since it was last asked, or NaN.
   */
  public Headroom(DoubleSupplier idlePart) {
    this.idlePart = idlePart;
  }

  /** Notes how long after its time a timer ran. */
  public synchronized void timerRan(long lateNanos, long nowNanos) {
    jobs.values().removeIf(asked -> nowNanos - asked.atNanos >= JOB_NANOS);
    readIdle(nowNanos);
    boolean amplyIdle = idle >= AMPLY_IDLE;
    boolean crowded = idle < BARELY_IDLE || (lateNanos > LATE_NANOS && !amplyIdle);
    double steps = Math.clamp((double) (nowNanos - timerRanNanos) / STEP_NANOS, 1, MOST_STEPS);
    timerRanNanos = nowNanos;
    double rise = RISE + (amplyIdle ? RISE_PER_IDLE * (idle - AMPLY_IDLE) : 0);
    part = Math.clamp(part * (float) Math.pow(crowded ? FALL : rise, steps), LEAST, 1);
  }

  private void readIdle(long nowNanos) {
    if (jobs.isEmpty()) {
      idle = Double.NaN;
    } else if (nowNanos - idleReadNanos >= IDLE_READ_EVERY_NANOS) {
      idleReadNanos = nowNanos;
      idle = idlePart.getAsDouble();
    }
  }

  /** Idle time is read only while there are jobs, so the first starts slowly until it is known. */
  private void beginReading(long nowNanos) {
    idleReadNanos = nowNanos;
    if (!Double.isNaN(idlePart.getAsDouble())) {
      part = Math.min(part, 2 * LEAST);
    }
  }

  /** The whole budget, from {@link #LEAST} to 1. */
  public float part() {
    return part;
  }

  /**
   * Notes that a job is under way, and returns the part of a core that it may use now.
   *
   * @param subject tells jobs of one kind apart, as a group's number does
   */
  public synchronized float share(Work work, long subject, Need need, long nowNanos) {
    note(new Job(work, subject), new Asked(need, 1, nowNanos));
    return switch (need) {
      case URGENT -> 1;
      case REPAIR -> Math.max(part, repairFloor(nowNanos)) / count(Need.REPAIR);
      case ELECTIVE -> offer();
    };
  }

  /** Notes a job that can wait, and that has lately used only that part of a core. */
  public synchronized void uses(Work work, long subject, float used, long nowNanos) {
    note(new Job(work, subject), new Asked(Need.ELECTIVE, ROOM_TO_GROW * used, nowNanos));
  }

  private void note(Job job, Asked asked) {
    if (jobs.isEmpty()) {
      beginReading(asked.atNanos);
    }
    jobs.put(job, asked);
  }

  /** The share of a job that can wait. */
  public synchronized float offer() {
    return (count(Need.ELECTIVE) < jobs.size() ? GIVING_WAY : 1) * fairShare();
  }

  /** The max-min fair share: jobs that want less have what they want, and the rest get this. */
  private float fairShare() {
    float left = part;
    int sharing = Math.max(1, jobs.size());
    for (double wanted : jobs.values().stream().mapToDouble(Asked::wanted).sorted().toArray()) {
      if (sharing > 1 && wanted < left / sharing) {
        left -= (float) wanted;
        sharing--;
      }
    }
    return left / sharing;
  }

  /** How long a job with that share must rest after so much work. */
  public static long restNanos(long workedNanos, float share) {
    return Math.min(LONGEST_REST_NANOS, (long) (workedNanos * (1.0 / share - 1)));
  }

  private int count(Need need) {
    return (int) jobs.values().stream().filter(asked -> asked.need == need).count();
  }

  private float repairFloor(long nowNanos) {
    if (!repairing || nowNanos - repairSeenNanos >= SAME_REPAIR_NANOS) {
      repairing = true;
      repairBeganNanos = nowNanos;
    }
    repairSeenNanos = nowNanos;
    double age = (double) (nowNanos - repairBeganNanos) / FULL_PACE_AFTER_NANOS;
    return (float) Math.min(1, age * age * age);
  }
}
