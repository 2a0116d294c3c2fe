package io.evenkeel.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.fanout.CoverCost;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.store.Cut;
import io.evenkeel.tools.corpus.Advert;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Charges for searching, and answers with random preloaded listings of the shares that were asked
 * for. It finds none that has been written to since.
 */
record StandInKernel(
    int self, Scheduler scheduler, Preload preload, StandInFacets facets, RandomGenerator random)
    implements ShareIndex {
  /** The deviation of the logarithm of a frame's speed. */
  private static final double FRAME_SPREAD = 0.3;

  private static final int STANDBY_SHELVES = 4;

  @Override
  public Snapshot open(long indexId, ClusterMap asOf, List<Share> shares, Cut cut) {
    scheduler.charge(Cost.FRAME, 1);
    long covered = shares.stream().filter(share -> share.owner() != self).count();
    long shelves =
        shares.stream()
            .filter(share -> share.owner() != self)
            .map(share -> share.owner() % STANDBY_SHELVES)
            .distinct()
            .count();
    double searches =
        (covered < shares.size() ? 1 : 0)
            + shelves * scheduler.value(Cost.COVER_PERCENT) / 100
            + covered * scheduler.value(Cost.COVERED_SHARE_PERCENT) / 100;
    double luck = StrictMath.exp(FRAME_SPREAD * (random.nextGaussian() - FRAME_SPREAD / 2));
    return new Opened(this, shares, searches * luck, cut);
  }

  private void writeHits(Plan plan, List<Share> shares, AnswerWriter answer) {
    double rank = 0;
    int start = random.nextInt(1 << 30);
    for (int hits = 0, tries = 0; hits < plan.topN() && tries < 10 * plan.topN(); tries++) {
      Share share = shares.get(random.nextInt(shares.size()));
      int number = preload.firstOf(share.group()).findable(share.owner(), start, hits);
      if (number >= 0 && !preload.written.get(number)) {
        // The best of many matches arrive as a Poisson process, the faster for more shares.
        rank += 1e-6 + random.nextExponential() / shares.size();
        for (SortKey key : plan.sort()) {
          answer.sortNumber((long) (1e9 * (key.descending() ? -rank : rank)));
        }
        byte[] id = Advert.id(number).getBytes(UTF_8);
        answer.hit(
            (float) (1 / rank), (long) (1e9 * rank), share.owner(), number, 1, id, 0, id.length);
        answer.total(1_000L * shares.size());
        hits++;
      }
    }
  }

  private record Opened(StandInKernel kernel, List<Share> shares, double searches, Cut cut)
      implements Snapshot {
    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public Cut shown(int group) {
      return cut;
    }

    @Override
    public CoverCost coverCost() {
      Scheduler costs = kernel.scheduler;
      double percent = costs.value(Cost.COVER_PERCENT) + costs.value(Cost.COVERED_SHARE_PERCENT);
      return new CoverCost((float) (percent / 100));
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      kernel.scheduler.charge(Cost.SEARCH, searches);
      kernel.writeHits(plan, shares, answer);
      kernel.facets.write(plan, shares.size(), kernel.random, answer);
    }

    @Override
    public void close() {}
  }
}
