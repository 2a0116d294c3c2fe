package io.evenkeel.index;

import io.evenkeel.index.segment.LiveSegment;
import java.util.List;

/**
 * The listings that a server serves, at one moment. Over the cluster, each listing is in one.
 *
 * @param revision differs whenever the listings do
 */
public record ServedListings(List<LiveSegment> segments, long revision) {
  public long count() {
    return segments.stream().mapToLong(LiveSegment::liveCount).sum();
  }
}
