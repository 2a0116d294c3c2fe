package io.evenkeel.store;

/**
 * Has one copy of a group keep the replaced versions that a pinned view needs.
 *
 * @param from the copy has kept what was replaced from this sequence number on
 * @param fetched whether it has taken from another copy what was replaced before that
 * @param keepMillis how long the view may go unused, for a server that restarts or gets the copy
 */
public record Pin(long view, long indexId, Span span, long from, boolean fetched, long keepMillis) {
  /**
   * A view needs each version that was current at some time between two of a group's sequence
   * numbers. Either is {@link #UNKNOWN} at first.
   */
  public record Span(long start, long end) {
    public static final long UNKNOWN = Long.MAX_VALUE;

    /** For a pin that keeps all that is replaced. */
    public static final Span OPEN = new Span(UNKNOWN, UNKNOWN);

    public boolean hasEnd() {
      return end != UNKNOWN;
    }

    boolean needs(long seqNo, long replacedAt) {
      return seqNo < end && replacedAt >= start;
    }
  }

  /** Whether the copy has every replaced version that the span needs. */
  public boolean covers(Span wanted) {
    return wanted.end <= span.end && wanted.start >= keptFrom();
  }

  /** As {@link #from}, counting what it has fetched. */
  public long keptFrom() {
    return fetched ? Math.min(from, span.start) : from;
  }

  public boolean isWhole() {
    return covers(span);
  }

  boolean needs(long seqNo, long replacedAt) {
    return new Span(Math.min(from, span.start), span.end).needs(seqNo, replacedAt);
  }

  /**
   * The same for a span that ends no later. One without an end changes neither that nor the time.
   */
  Pin narrowedTo(Span wanted, long keptFor) {
    return new Pin(
        view,
        indexId,
        wanted.hasEnd() ? wanted : new Span(wanted.start, span.end),
        from,
        fetched && wanted.start >= span.start,
        wanted.hasEnd() ? keptFor : keepMillis);
  }

  Pin withFetched(boolean now) {
    return new Pin(view, indexId, span, from, now, keepMillis);
  }
}
