package io.evenkeel.tools.simulate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** What happens to a loaded cluster, at Quarrydesk's write rate per server. */
enum Scenario {
  STEADY("Adds, edits and deletes in equal parts"),
  HERDING("Bursts of near-copies", Method.ROUTERS_CHOOSE),
  RISING("A rare word in 3% of new listings", Method.FIXED_LIST),
  RISING_BY_EDITS("A rare word in 3% of edits", Method.FIXED_LIST),
  EXPIRY("60% of listings expire", Method.NO_MOVES),
  HOLLOWING("Deletes hollow out a tenth of the servers", Method.NO_MOVES),
  ZONE_LOSS("1% of the servers lost, in one zone", Method.WHOLE_SHARES),
  RANDOM_LOSS("1% of the servers lost, at random", Method.WHOLE_SHARES),
  GROW_AND_DRAIN("A quarter more servers added, then drained"),
  FIRST_LOAD("A first load at full speed", Method.NO_WAITS),
  EMPLOYER("One employer's near-copies added at once, then deleted", Method.NO_WAITS),
  PURGE("30% of listings deleted at once", Method.NO_WAITS),
  LOPSIDED_PURGE("60% of a tenth of the servers deleted at once", Method.NO_WAITS);

  private static final int CALM_TICKS = 5;
  private static final int AFTERMATH_TICKS = 30;
  private static final int LONGEST_CHANGE_TICKS = 7_200;
  private static final int BULK_PATIENCE_TICKS = 60;
  static final double RISING_SHARE = 0.03;

  /** The rising word is followed until it is in this share of listings, well past being tracked. */
  static final double RISEN_SHARE = 0.009;

  static final int BURSTS = 6;
  static final int BURST_TICKS = 4;

  /** The size of the loaded cluster. */
  record Size(int servers, int listingsPerServer) {
    int writes() {
      return servers * TickWrites.WRITES_PER_SERVER;
    }

    int listings(double share) {
      return Math.toIntExact(Math.round(share * servers * listingsPerServer));
    }

    /** The ticks that it takes to write this share of the listings. */
    int ticksFor(double share) {
      return (int) Math.ceil(share * listingsPerServer / TickWrites.WRITES_PER_SERVER);
    }
  }

  final String title;
  private final Method naive;

  Scenario(String title) {
    this(title, Method.EVENKEEL);
  }

  Scenario(String title, Method naive) {
    this.title = title;
    this.naive = naive;
  }

  List<Method> methods() {
    return naive != Method.EVENKEEL
        ? List.of(Method.EVENKEEL, Method.HASHING, naive)
        : List.of(Method.EVENKEEL, Method.HASHING);
  }

  /** The name on the command line and of the chart's file. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  RunResult play(Simulation run, Size size, long seed) {
    int writes = size.writes();
    run.run(this == FIRST_LOAD ? 0 : CALM_TICKS, TickWrites.mixed(writes));
    String note =
        switch (this) {
          case STEADY -> hold(run, 2 * AFTERMATH_TICKS, TickWrites.mixed(writes));
          case HERDING -> bursts(run, TickWrites.of(writes, 0, 0));
          case RISING -> rise(run, size, TickWrites.of(writes, 0, 0));
          case RISING_BY_EDITS -> rise(run, size, TickWrites.of(0, writes, 0));
          case EXPIRY -> hold(run, size.ticksFor(0.6), TickWrites.of(0, 0, writes));
          case HOLLOWING ->
              hold(run, size.ticksFor(0.08), TickWrites.of(0, 0, writes).on(id -> id % 10 == 0));
          case ZONE_LOSS -> lose(run, size, 3, seed);
          case RANDOM_LOSS -> lose(run, size, 1, seed);
          case GROW_AND_DRAIN -> growAndDrain(run, size);
          case FIRST_LOAD -> "took " + bulk(run, TickWrites.of(size.listings(1), 0, 0));
          case EMPLOYER -> employer(run, size.listings(1 / 12.0));
          case PURGE -> "took " + bulk(run, TickWrites.of(0, 0, size.listings(0.3)));
          case LOPSIDED_PURGE -> {
            int deletes = Math.ceilDiv(size.servers(), 10) * size.listingsPerServer() / 10 * 6;
            yield "took " + bulk(run, TickWrites.of(0, 0, deletes).on(id -> id % 10 == 0));
          }
        };
    return run.finish(note);
  }

  private static String hold(Simulation run, int ticks, TickWrites traffic) {
    run.run(ticks, traffic);
    return "";
  }

  private static String bulk(Simulation run, TickWrites traffic) {
    return String.format(Locale.ROOT, "%.1f s", run.runBulk(traffic, BULK_PATIENCE_TICKS));
  }

  /** It sends twice as many deletes, so that every group loses all its copies. */
  private static String employer(Simulation run, int copies) {
    String added = bulk(run, TickWrites.of(copies, 0, 0).with(Texts.FIRST_TEMPLATE, 1));
    run.run(2 * CALM_TICKS, TickWrites.of(0, 0, 0));
    String deleted = bulk(run, TickWrites.of(0, 0, 2 * copies).with(Texts.FIRST_TEMPLATE, 1));
    return "added in " + added + ", deleted in " + deleted;
  }

  /** In a burst, every new listing in the cluster is a near-copy of one text. */
  private static String bursts(Simulation run, TickWrites adds) {
    for (int burst = 0; burst < BURSTS; burst++) {
      run.run(BURST_TICKS, adds.with(Texts.FIRST_TEMPLATE + burst, 1));
      run.run(4 * BURST_TICKS, adds);
    }
    return "";
  }

  private static String rise(Simulation run, Size size, TickWrites traffic) {
    int start = run.now();
    run.run(size.ticksFor(RISEN_SHARE / RISING_SHARE), traffic.with(Texts.RISING, RISING_SHARE));
    return run.risingSteeredAt() < 0
        ? ""
        : "steered after " + (run.risingSteeredAt() - start) + " s";
  }

  /** Loses servers drawn from every {@code stride}-th. Server i is in zone i mod 3. */
  private static String lose(Simulation run, Size size, int stride, long seed) {
    var pool =
        new ArrayList<>(
            IntStream.range(0, size.servers()).filter(i -> i % stride == 0).boxed().toList());
    Collections.shuffle(pool, new SplittableRandom(seed));
    run.membership.lose(pool.subList(0, Math.ceilDiv(size.servers(), 100)), run.now());
    return "rebuilt in " + settle(run, size) + " s";
  }

  private static String growAndDrain(Simulation run, Size size) {
    int added = size.servers() / 4;
    run.membership.add(added);
    int filled = settle(run, size);
    run.membership.drain(IntStream.range(size.servers(), size.servers() + added).boxed().toList());
    return "filled in " + filled + " s, drained in " + settle(run, size) + " s";
  }

  /** Writes until the groups are whole and a while longer, and returns when they were whole. */
  private static int settle(Simulation run, Size size) {
    int start = run.now();
    TickWrites traffic = TickWrites.mixed(size.writes());
    while (!run.membership.isSettled() && run.now() - start < LONGEST_CHANGE_TICKS) {
      run.run(1, traffic);
    }
    int took = run.now() - start;
    run.run(Math.max(AFTERMATH_TICKS, took / 2), traffic);
    return took;
  }
}
