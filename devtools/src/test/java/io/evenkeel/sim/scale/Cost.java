package io.evenkeel.sim.scale;

import static java.util.Map.entry;

import java.util.Map;

/**
 * Every cost and delay that the scale simulator assumes, in microseconds. "The run" is that of 288
 * servers on virtual machines, and "the profile" that of writes on six servers. Both are in
 * journal/scale-simulator.md. A fitted figure was chosen to match them, and not measured by itself.
 *
 * <p>A second figure is for {@code --uneven}, and is fitted to a later run, on servers of 200,000
 * listings: see journal/how-many-machines.md.
 */
public enum Cost {
  /** A thousand of the product's {@link Steps}, with garbage collection. Fitted to the profile. */
  THOUSAND_STEPS(0.5),
  /** Waking an idle thread. Fitted: a lone message cost a router 120 µs in the run. */
  WAKE_UP(25, 60),
  /** The network thread's write or read of what travels together, with TLS. Fitted likewise. */
  PACKET(20, 30),
  /** The same, for each kB. The profile: 131 µs for the 50 kB that a loaded listing moves. */
  NETWORK_KB(2),
  /** The machine's tunnel, at each end. The run: 0.55 cores more for three relays' messages. */
  TUNNEL_PACKET(25, 50),
  /** The same, for each kB. An estimate. */
  TUNNEL_KB(2),
  /** A tunnel's threads. On 2,000 servers, machines used over a core outside their nodes. */
  TUNNEL_THREADS(1, 3),
  /** Not CPU: one way between machines. The run's round trips took 3 ms. */
  WIRE(1_400),

  /** One plan on a server's own 50,000 listings. The run: 60 µs, with decoding and sending. */
  SEARCH(48, 36),
  /** Opening a view for a frame, with cold caches. Fitted: framing took 0.17 cores in the run. */
  FRAME(400, 300),
  /** Each standby shelf that a plan reads, in hundredths of {@link #SEARCH}. Measured. */
  COVER_PERCENT(40),
  /** What each covered share adds to that. Measured. */
  COVERED_SHARE_PERCENT(5),
  /** Adding one copy of a listing to a delta. The profile: 152 µs for three. */
  INDEX_LISTING(51),
  /** Folding it, in the background. The profile: 283 µs for three. */
  FOLD_LISTING(94),
  /** The mean length of an indexer's other work, such as a fold that it must wait for. */
  INDEX_PAUSE(0),
  /** Not CPU: the mean time between those. */
  INDEX_PAUSE_GAP(2_000_000),
  /** Analysing a listing. The profile: 43 µs on a warm thread. */
  ANALYSE_LISTING(43),

  /** Reading one key. An estimate. */
  DISK_GET(40),
  /** Reading the next row of a scan. An estimate. */
  DISK_ROW(8),
  /** Writing a batch. The profile: a lone write's two batches and sync take 630 µs a copy. */
  DISK_BATCH(100),
  /** A sync's CPU, from the same figure. */
  DISK_SYNC(340),
  /** Each kB written. The profile: 42 µs for a loaded copy's log entry and record. */
  DISK_KB(6),
  /** Not CPU: the wait for a sync. An estimate. */
  DISK_SYNC_WAIT(2_000),

  /** A router's HTTP and rendering for a search. An estimate, from journal/router-cpu.md. */
  HTTP_SEARCH(150),
  /** A router's HTTP and checking for a write. The profile: 91 µs. */
  HTTP_WRITE(91),

  /** Not CPU: how long a thread keeps a core that others want. Linux's default. */
  TIME_SLICE(3_000),
  /** Of each second of a core, what the host takes. The run: 0.37 of four cores. */
  STOLEN(92_000),
  /** Not CPU: the mean time for which a whole machine stops. From journal/forecast.md. */
  STALL(10_000),
  /** Not CPU: the mean time between those stops. From journal/forecast.md. */
  STALL_GAP(2_000_000, 400_000),
  /** The deviation of the logarithm of a machine's number of stalls, in hundredths. */
  STALL_SPREAD_PERCENT(0),
  /** Not CPU: the mean length of a second, rarer kind of stop, such as a collector's. */
  PAUSE(0),
  /** Not CPU: the mean time between those. */
  PAUSE_GAP(2_000_000),
  /** Not CPU: the mean length of a <em>slow spell</em>, as when a neighbour on the host is busy. */
  SPELL(0),
  /** Not CPU: the mean time between a machine's slow spells. */
  SPELL_GAP(20_000_000),
  /** How many times as long everything takes in one. */
  SPELL_TIMES(3),
  /** The deviation of machines' speeds, in hundredths. Fitted to the run. */
  SPEED_SPREAD_PERCENT(14),

  /** One machine in this many is slow, or none if it is 0. */
  MACHINES_PER_SLOW(0, 31),

  /** How many times as long a slow machine takes over everything. */
  SLOW_MACHINE_TIMES(2),

  /** The same for a second machine among as many, which stalls no more than usual. */
  NEXT_SLOWEST_TIMES(1),

  /** How many times as often a slow machine stalls. */
  SLOW_MACHINE_STALLS(6);

  /**
   * What {@code --traced} changes in the second figures. Stalls and the slowest machines are those
   * of traces from 48 virtual machines, and the rest is fitted to searches on such machines: see
   * journal/how-many-machines.md.
   */
  static final Map<Cost, Double> TRACED =
      Map.ofEntries(
          entry(WIRE, 500.0),
          entry(STOLEN, 0.0),
          entry(SPEED_SPREAD_PERCENT, 22.0),
          entry(MACHINES_PER_SLOW, 48.0),
          entry(SLOW_MACHINE_TIMES, 3.0),
          entry(NEXT_SLOWEST_TIMES, 1.7),
          entry(SLOW_MACHINE_STALLS, 2.0),
          entry(STALL, 4_000.0),
          entry(STALL_GAP, 100_000.0),
          entry(STALL_SPREAD_PERCENT, 70.0),
          entry(PAUSE, 8_000.0),
          entry(SPELL, 400_000.0),
          entry(SPELL_GAP, 8_000_000.0),
          entry(SPELL_TIMES, 2.0),
          entry(TUNNEL_KB, 3.0),
          entry(SEARCH, 26.0),
          entry(DISK_GET, 20.0));

  final double usual;
  final double uneven;

  Cost(double usual) {
    this(usual, usual);
  }

  Cost(double usual, double uneven) {
    this.usual = usual;
    this.uneven = uneven;
  }
}
