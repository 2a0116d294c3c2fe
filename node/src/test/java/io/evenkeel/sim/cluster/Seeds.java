package io.evenkeel.sim.cluster;

import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores. As a program it takes {@code FIRST COUNT}, or one seed, which
 * it replays with its faults and the nodes' logs on the simulated clock. With {@code
 * -Dsim.whole=api}, {@code chases}, {@code holdups}, {@code recoveries}, {@code restarts} or {@code
 * scrolls}, the nodes are whole. With {@code -Dsim.late=true} instead, a further client sends late
 * writes. With {@code -Dsim.chased=true}, searches also chase the writes, and with {@code
 * -Dsim.lagging=true} they do so in a {@link GuardChaseRun}. With {@code -Dsim.oldest=true}, nodes
 * stay at the oldest feature level.
 */
public final class Seeds {
  private static final Map<String, Kind> WHOLE =
      Map.of(
          "api",
          ApiRun::new,
          "chases",
          ChaseRun::new,
          "holdups",
          HoldupRun::new,
          "recoveries",
          RecoveryRun::new,
          "restarts",
          RestartRun::new,
          "scrolls",
          ScrollRun::new,
          "points-in-time",
          ScrollRun::ofPointsInTime);

  final Tally tally = new Tally();
  final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  private final Kind kind;

  /** What a seed runs. */
  interface Kind {
    SeededRun of(long seed, Consumer<String> trace);

    default Kind atOldestLevel() {
      return (seed, trace) -> of(seed, trace).atOldestLevel();
    }
  }

  private Seeds(Kind kind) {
    this.kind = kind;
  }

  /** One at a time, because all the search indexes in a process share its allowances of memory. */
  static Seeds runWhole(Kind kind, long first, long count) {
    var seeds = new Seeds(kind);
    LongStream.range(first, first + count).forEach(seeds::runOne);
    return seeds;
  }

  static Seeds run(long first, long count) {
    return run(Run::new, first, count);
  }

  static Seeds run(Kind kind, long first, long count) {
    var seeds = new Seeds(kind);
    LongStream.range(first, first + count).parallel().forEach(seeds::runOne);
    return seeds;
  }

  private void runOne(long seed) {
    try {
      SeededRun run = kind.of(seed, _ -> {});
      run.run();
      tally.addAll(run.tally);
    } catch (RuntimeException | AssertionError failure) {
      failures.put(seed, failure);
      System.out.println("FAILED " + seed + ": " + failure.getMessage());
    }
  }

  public static void main(String[] args) {
    String name = System.getProperty("sim.whole");
    boolean whole = name != null;
    Kind plain = Boolean.getBoolean("sim.late") ? Run::withLateWrites : Run::new;
    plain = Boolean.getBoolean("sim.chased") ? Run::withChasingSearches : plain;
    plain = Boolean.getBoolean("sim.lagging") ? GuardChaseRun::new : plain;
    Kind kind = whole ? WHOLE.get(name) : plain;
    if (kind == null) {
      throw new IllegalArgumentException("sim.whole must be one of " + WHOLE.keySet());
    }
    if (Boolean.getBoolean("sim.oldest")) {
      kind = kind.atOldestLevel();
    }
    if (args.length == 1) {
      replay(kind, Long.parseLong(args[0]));
      return;
    }
    long first = Long.parseLong(args[0]);
    long count = Long.parseLong(args[1]);
    Seeds seeds = whole ? runWhole(kind, first, count) : run(kind, first, count);
    System.out.printf("%d of %s seeds failed. %s%n", seeds.failures.size(), args[1], seeds.tally);
    System.exit(seeds.failures.isEmpty() ? 0 : 1);
  }

  private static void replay(Kind kind, long seed) {
    for (String part : new String[] {"coordinator", "map", "replication"}) {
      System.setProperty("org.slf4j.simpleLogger.log.io.evenkeel." + part, "info");
    }
    SeededRun run = kind.of(seed, line -> System.err.println("** " + line));
    System.setErr(
        new PrintStream(System.out, true) {
          @Override
          public void println(String line) {
            super.println(
                run.world.nowNanos() / 1_000_000 + " " + run.world.running() + " " + line);
          }
        });
    run.run();
    System.out.println(run.tally);
  }
}
