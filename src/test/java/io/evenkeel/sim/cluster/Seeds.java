package io.evenkeel.sim.cluster;

import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores. As a program it takes {@code FIRST COUNT}, or one seed, which
 * it replays with its faults and the nodes' logs on the simulated clock.
 */
public final class Seeds {
  final Tally tally = new Tally();
  final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  private Seeds() {}

  static Seeds run(long first, long count) {
    var seeds = new Seeds();
    LongStream.range(first, first + count).parallel().forEach(seeds::runOne);
    return seeds;
  }

  private void runOne(long seed) {
    try {
      var run = new Run(seed, _ -> {});
      run.run();
      tally.addAll(run.tally);
    } catch (RuntimeException | AssertionError failure) {
      failures.put(seed, failure);
      System.out.println("FAILED " + seed + ": " + failure.getMessage());
    }
  }

  public static void main(String[] args) {
    if (args.length == 1) {
      replay(Long.parseLong(args[0]));
      return;
    }
    Seeds seeds = run(Long.parseLong(args[0]), Long.parseLong(args[1]));
    System.out.printf("%d of %s seeds failed. %s%n", seeds.failures.size(), args[1], seeds.tally);
    System.exit(seeds.failures.isEmpty() ? 0 : 1);
  }

  private static void replay(long seed) {
    for (String part : new String[] {"coordinator", "map", "replication"}) {
      System.setProperty("org.slf4j.simpleLogger.log.io.evenkeel." + part, "info");
    }
    var run = new Run(seed, line -> System.err.println("** " + line));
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
