package io.evenkeel.replication.client;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.replication.AwaitCheckpoint.Applied;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.runtime.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a checkpoint of the least that each group's members have applied. That has every
 * acknowledged write, and none that a member cannot search. Confined to the loop.
 */
final class CheckpointReplies {
  private final Ranges first;
  private final Clock clock;
  private final List<Applied> all = new ArrayList<>();
  private final BitSet unheard = new BitSet();
  private long allHeardNanos;

  CheckpointReplies(Ranges first, Clock clock) {
    this.first = first;
    this.clock = clock;
    unheard.set(0, first.count());
  }

  void add(List<Applied> groups) {
    all.addAll(groups);
    if (!unheard.isEmpty()) {
      groups.forEach(each -> first.heirsOf(each.group(), each.depth()).forEach(unheard::clear));
      allHeardNanos = clock.nowNanos();
    }
  }

  /** Whether a member that is still silent must by now show those writes, or answer no search. */
  boolean needNoMore() {
    return unheard.isEmpty() && clock.nowNanos() - allHeardNanos > Timing.VISIBILITY;
  }

  /** Throws a 503 if no member of some group has answered. */
  Checkpoint checkpoint(ClusterMap map) {
    Ranges ranges = map.ranges();
    long[] next = new long[ranges.count()];
    Arrays.fill(next, Long.MAX_VALUE);
    for (Applied each : all) {
      for (int heir : ranges.heirsOf(each.group(), each.depth())) {
        if (each.depth() <= ranges.depth(heir)) {
          next[heir] = Math.min(next[heir], each.nextSeqNo());
        }
      }
    }
    for (int group = 0; group < next.length; group++) {
      if (next[group] == Long.MAX_VALUE) {
        throw WriteErrors.unreadable(group);
      }
    }
    return new Checkpoint(ranges.founded(), next);
  }
}
