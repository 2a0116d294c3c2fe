package io.evenkeel.index;

import io.evenkeel.index.segment.LiveSegment;
import java.util.List;

/**
 * The listings that a server serves, at one moment. Over the cluster, each listing is in one.
 *
 * @param revision differs whenever the listings do
 * @param count how many there are, in the groups that it can answer for
 * @param whole whether it can answer for all its groups. If not, the segments may lack some of the
 *     others' listings, or have old ones
 */
public record ServedListings(List<LiveSegment> segments, long revision, long count, boolean whole) {
  public ServedListings(List<LiveSegment> segments, long revision) {
    this(segments, revision, countOf(segments), true);
  }

  static long countOf(List<LiveSegment> segments) {
    return segments.stream().mapToLong(LiveSegment::liveCount).sum();
  }
}
