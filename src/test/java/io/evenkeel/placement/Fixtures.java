package io.evenkeel.placement;

import java.util.Set;
import java.util.stream.LongStream;

/** Small lists in which word n has slot n. */
final class Fixtures {
  static final int[] SERVERS = {0, 1, 2};

  private Fixtures() {}

  /** The means of the total and then of words 1, 2 and so on. */
  static Means means(float... bySlot) {
    long[] hashes = LongStream.range(0, bySlot.length).toArray();
    hashes[SteeredWords.TOTAL] = SteeredWords.EVERY_LISTING;
    return new Means(new SteeredWords(hashes), bySlot, Set.of());
  }

  /** A leader that has heard these counts from servers 0, 1 and so on. */
  static Loads loads(Rule rule, Means means, int[]... counts) {
    var loads = new Loads(rule);
    loads.steer(means);
    for (int server = 0; server < counts.length; server++) {
      loads.report(server, counts[server]);
    }
    return loads;
  }

  static int[] counts(int... bySlot) {
    return bySlot;
  }
}
