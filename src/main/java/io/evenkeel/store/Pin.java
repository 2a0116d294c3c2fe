package io.evenkeel.store;

/**
 * Has one copy of a group keep the versions that a pinned view needs. The view's <em>boundary</em>
 * is the group's first sequence number that it does not show.
 *
 * @param from the copy has kept what was replaced from this sequence number on
 * @param to the boundary, or {@link #OPEN} until that is known
 * @param fetched whether it has taken from another copy what was replaced between the two
 * @param keepMillis how long the view may go unused, for a server that restarts or gets the copy
 */
public record Pin(long view, long indexId, long from, long to, boolean fetched, long keepMillis) {
  public static final long OPEN = Long.MAX_VALUE;

  /** Whether the copy has every replaced version that was current at that boundary. */
  public boolean covers(long boundary) {
    return boundary <= to && (from <= boundary || (fetched && boundary == to));
  }

  boolean needs(long seqNo, long replacedAt) {
    return seqNo < to && replacedAt >= Math.min(from, to);
  }

  Pin withFetched(boolean now) {
    return new Pin(view, indexId, from, to, now, keepMillis);
  }
}
