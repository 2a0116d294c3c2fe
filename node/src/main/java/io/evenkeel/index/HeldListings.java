package io.evenkeel.index;

import io.evenkeel.index.segment.LiveSegment;
import java.util.List;
import java.util.Map;

/**
 * The served and standby listings of one index on a server, at one moment.
 *
 * @param positions how far each group's log is indexed. One that is not reconciled is left out
 */
public record HeldListings(
    long indexId, List<LiveSegment> segments, Map<Integer, Long> positions) {}
