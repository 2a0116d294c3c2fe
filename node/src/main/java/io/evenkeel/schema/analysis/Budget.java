package io.evenkeel.schema.analysis;

import io.evenkeel.runtime.ApiException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What analysis may take for one listing, query or definition: <em>steps</em> of work, bytes of
 * what it makes, and stack. Steps and bytes are counted, never timed, so every node stops at the
 * same point. Confined to the thread that does the work.
 *
 * <p>How much a stack holds depends on what has been compiled. So work that overflows its own
 * thread's is done again on a deeper one, and what is stored gets far more than was allowed when it
 * was checked. A {@link MeteredPattern} stops itself, by count, before it has filled that. Work
 * that makes several MiB is begun again too, so that few threads hold so much at once.
 */
public final class Budget {
  /** What is analysed. */
  public enum For {
    LISTING("listing", 100_000_000, 32, 16),
    /** An earlier release, which had no limits, may have stored it. */
    STORED_LISTING("listing", 1_000_000_000, 32, 512),
    /** It is read as a stored one, but must leave stack to spare on a server that counts none. */
    RESTORED_IN_AN_UPGRADE("listing", 1_000_000_000, 32, 16),
    QUERY("query", 20_000_000, 1, 16),
    DEFINITION("definition", 100_000_000, 32, 16),
    /** An earlier release may have stored it, so only what would end this process is refused. */
    RESTORED_DEFINITION(
        "restored definition", 100_000_000_000L, Runtime.getRuntime().maxMemory() >> 22, 16),
    /** A stored one that any thread may build, since that takes some tens of milliseconds. */
    LIGHT_DEFINITION("definition", 500_000, 1, 512),
    /** It has been built before, and its index cannot be opened without it. */
    STORED_DEFINITION("definition", Long.MAX_VALUE, Integer.MAX_VALUE, 512);

    private final long steps;
    private final long bytes;
    private final long stackBytes;
    private final String pastSteps;
    private final String pastBytes;
    private final String pastStack;

    For(String what, long steps, long mebibytes, long stackMebibytes) {
      this.steps = steps;
      bytes = mebibytes << 20;
      stackBytes = stackMebibytes << 20;
      String limited = "the analysis of a " + what + " is limited to ";
      pastSteps = limited + String.format(Locale.ROOT, "%,d steps", steps);
      pastBytes = limited + mebibytes + " MiB of terms and added text";
      pastStack =
          limited + stackMebibytes + " MiB of stack; let a pattern repeat a [class], not a (group)";
    }

    /** Other work may need it built, and must not fail or wait for that. */
    private boolean isNeeded() {
      return this == LIGHT_DEFINITION || this == STORED_DEFINITION;
    }

    private boolean isStored() {
      return this != LISTING && this != QUERY && this != DEFINITION;
    }
  }

  /** A 400 that names the limit which analysis has reached. */
  public static final class Exceeded extends ApiException {
    private static final long serialVersionUID = 1;

    Exceeded(String reason) {
      super(400, "illegal_argument_exception", reason);
    }
  }

  /** From this feature level on, every server counts how deep a pattern goes. */
  public static final int COUNTED_DEPTH_LEVEL = 18;

  /** A few milliseconds of work. */
  private static final long SLOW_STEPS = 1_000_000;

  private static final int RENEWALS = 8;
  private static final ScopedValue<Budget> CURRENT = ScopedValue.newInstance();

  private static final long SMALL_BYTES = 4 << 20;

  /** Any number of threads may analyse at once, but only a few something large. */
  private static final Semaphore LARGE_TURNS =
      new Semaphore((int) Math.max(2, Runtime.getRuntime().maxMemory() >> 29), true);

  /** Ends a first try that has made too much to go on without a turn. */
  private static final class Outgrown extends RuntimeException {
    private static final long serialVersionUID = 1;

    Outgrown() {
      super(null, null, false, false);
    }
  }

  /** Ends work that has made more than {@link #ifWithin} allows. */
  private static final class Disallowed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Disallowed() {
      super(null, null, false, false);
    }
  }

  private static final ScopedValue<Long> ALLOWED_BYTES = ScopedValue.newInstance();

  private final For purpose;
  private final Runnable whenSlow;
  private long bytesWithoutTurn = Long.MAX_VALUE;
  private long heldBytes;
  private long bytesAllowed;
  private long stepsLeft;
  private long bytesLeft;
  private long heededBelowSteps;
  private int renewals;
  private boolean hasTurn;

  private Budget(For purpose, Runnable whenSlow) {
    this.purpose = purpose;
    this.whenSlow = whenSlow;
    stepsLeft = purpose.steps;
    bytesLeft = purpose.bytes;
    bytesAllowed = purpose.isNeeded() ? Long.MAX_VALUE : ALLOWED_BYTES.orElse(Long.MAX_VALUE);
    heededBelowSteps = purpose.steps - SLOW_STEPS;
  }

  /** Does the work within a budget of its own. It may be begun twice, so it must change nothing. */
  public static <T> T run(For purpose, Supplier<T> work) {
    return run(purpose, Budget::giveWay, work);
  }

  /**
   * The same. {@code whenSlow} runs once the work has taken a while, and may end it by throwing.
   */
  public static <T> T run(For purpose, Runnable whenSlow, Supplier<T> work) {
    // Work that has a turn may need a stored definition or a listing, and must not wait for
    // another.
    boolean takesTurns = !purpose.isNeeded() && !(CURRENT.isBound() && CURRENT.get().hasTurn);
    var first = new Budget(purpose, whenSlow);
    first.bytesWithoutTurn = takesTurns ? SMALL_BYTES : Long.MAX_VALUE;
    try {
      return ScopedValue.where(CURRENT, first).call(work::get);
    } catch (StackOverflowError | Outgrown _) {
      whenSlow.run();
    }
    if (!takesTurns) {
      return runDeep(new Budget(purpose, whenSlow), work);
    }
    LARGE_TURNS.acquireUninterruptibly();
    try {
      var second = new Budget(purpose, whenSlow);
      second.hasTurn = true;
      return runDeep(second, work);
    } finally {
      LARGE_TURNS.release();
    }
  }

  /**
   * Does work that must change nothing, and gives null as soon as an analysis in it would make more
   * than that many bytes.
   */
  public static <T, X extends Exception> @Nullable T ifWithin(
      long bytes, ScopedValue.CallableOp<T, X> work) throws X {
    try {
      return ScopedValue.where(ALLOWED_BYTES, bytes).call(work);
    } catch (Disallowed _) {
      return null;
    }
  }

  /**
   * Does work that takes long on a thread of its own, so that it keeps no carrier from virtual
   * threads.
   */
  static <T> T runAside(For purpose, Supplier<T> work) {
    return runDeep(new Budget(purpose, () -> {}), work);
  }

  /** Says that the current work is about to wait, which may end it. */
  static void beforeWaiting() {
    current().whenSlow.run();
  }

  private static <T> T runDeep(Budget budget, Supplier<T> work) {
    var threads =
        Thread.ofPlatform().name("deep-analysis").daemon().stackSize(budget.purpose.stackBytes);
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> ScopedValue.where(CURRENT, budget).call(work::get), threads::start);
    // The simulator takes a wait for a future to be for one of its own events, and goes on.
    var ended = new Semaphore(0);
    var _ = result.whenComplete((_, _) -> ended.release());
    ended.acquireUninterruptibly();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw switch (e.getCause()) {
        case StackOverflowError _ -> budget.tooDeep();
        case RuntimeException cause -> cause;
        case null, default -> e;
      };
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread's yield does hand over its carrier.
  private static void giveWay() {
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
  }

  /** That of the work which this thread is in. Outside any, it is a new one for a listing. */
  public static Budget current() {
    return CURRENT.isBound() ? CURRENT.get() : new Budget(For.LISTING, Budget::giveWay);
  }

  Exceeded tooDeep() {
    return new Exceeded(purpose.pastStack);
  }

  boolean isForStored() {
    return purpose.isStored();
  }

  /** Counts work, of which reading one character is one step. */
  public void step(long steps) {
    stepsLeft -= steps;
    if (stepsLeft < heededBelowSteps) {
      heededBelowSteps = 0;
      if (stepsLeft < 0) {
        throw new Exceeded(purpose.pastSteps);
      }
      whenSlow.run();
    }
  }

  /** Counts memory. */
  public void make(long bytes) {
    needRoomFor(bytes);
    bytesLeft -= bytes;
    bytesAllowed -= bytes;
    hold(bytes);
  }

  /** Counts the tree of some JSON, which for short values is many times its size. */
  public void holdTree(long jsonBytes) {
    hold(16 * jsonBytes);
  }

  /** Counts memory that no limit applies to, but that the work may need a turn for. */
  public void hold(long bytes) {
    if (bytes > bytesWithoutTurn) {
      throw new Outgrown();
    }
    bytesWithoutTurn -= bytes;
    heldBytes += bytes;
  }

  /** All the memory that has been counted. */
  long heldBytes() {
    return heldBytes;
  }

  void needRoomFor(long bytes) {
    if (bytes > bytesLeft) {
      throw new Exceeded(purpose.pastBytes);
    } else if (bytes > bytesAllowed) {
      throw new Disallowed();
    } else if (bytes > bytesWithoutTurn) {
      throw new Outgrown();
    }
  }

  /** Allows a little more after a limit was reached. Returns false once it has done so enough. */
  public boolean renew() {
    stepsLeft = Math.max(stepsLeft, purpose.steps / RENEWALS);
    bytesLeft = Math.max(bytesLeft, purpose.bytes / RENEWALS / 4);
    heededBelowSteps = 0;
    return ++renewals <= RENEWALS;
  }
}
