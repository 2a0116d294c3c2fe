package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import java.util.HashSet;
import java.util.List;

/**
 * What a cover of one share costs a server, against a search of its own shares. Most of that is for
 * a pass over the owner's shelf, which grows more slowly with the listings than a search does. See
 * journal/groups-of-slow-servers.md.
 */
public record CoverCost(float ofOneShare) {
  /** That of a server of up to {@link #USUAL_LISTINGS}. */
  public static final CoverCost USUAL = new CoverCost(0.45f);

  private static final double USUAL_LISTINGS = 200_000;

  /** Fitted to a fifth of a search at 1.4M listings. */
  private static final double EXPONENT = -0.42;

  private static final double LEAST = 0.15;

  /** The part of it that each further share of the same owner adds. */
  private static final double PER_SHARE = 1 / 9.0;

  /** That of a server which serves so many listings. */
  public static CoverCost serving(long listings) {
    if (listings <= USUAL_LISTINGS) {
      return USUAL;
    }
    double cost = USUAL.ofOneShare * StrictMath.pow(listings / USUAL_LISTINGS, EXPONENT);
    return new CoverCost((float) Math.max(LEAST, cost));
  }

  double ofPass() {
    return ofOneShare * (1 - PER_SHARE);
  }

  /** That of one more share, if it is the {@code first} of its owner or not. */
  double ofNext(boolean first) {
    return first ? ofOneShare : ofOneShare * PER_SHARE;
  }

  /** What a request for those shares costs that server for each search. */
  double workOf(int server, List<Share> shares) {
    var covered = new HashSet<Integer>();
    double work = 0;
    boolean own = false;
    for (Share share : shares) {
      own |= share.owner() == server;
      work += share.owner() == server ? 0 : ofNext(covered.add(share.owner()));
    }
    return work + (own ? 1 : 0);
  }
}
