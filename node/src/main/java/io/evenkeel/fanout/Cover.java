package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import java.util.LinkedHashSet;
import java.util.List;

/** A share, and the member that is asked for it in its owner's place. */
record Cover(Share share, int server) {
  /** What the servers from {@code first} to {@code last} answer for, given the shares they own. */
  static List<Share> sharesOf(int first, int last, List<Share> owned, List<Cover> covers) {
    var shares = new LinkedHashSet<>(owned);
    for (Cover cover : covers) {
      if (cover.server >= first && cover.server <= last) {
        shares.add(cover.share);
      } else {
        shares.remove(cover.share);
      }
    }
    return List.copyOf(shares);
  }
}
