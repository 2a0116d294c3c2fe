package io.evenkeel.sim.cluster;

import io.evenkeel.runtime.Address;

/** One write that a client sent over the API, and all that any client has learnt of it since. */
final class Attempt {
  enum Kind {
    INDEX,
    CREATE,
    EXTERNAL,
    UPDATE,
    /** An update with {@code retry_on_conflict}. */
    MERGE,
    DELETE,
    EXTERNAL_DELETE,
    DELETE_BY_QUERY
  }

  static final long NEVER = Long.MAX_VALUE / 2;
  static final long UNKNOWN = -2;

  /** Its source holds this, so whatever shows a listing names the write that made it. */
  final int number;

  final Kind kind;
  final long sentNanos;

  /** The router that it went to, if that is known. */
  Address router;

  /** The write that its {@code if_seq_no} names, if it has one. */
  Attempt condition;

  /** When its client got a reply, hung up or lost the connection. */
  long endedNanos = NEVER;

  /** When the first reply came that acknowledged or showed it. */
  long knownNanos = NEVER;

  /** When the last request began that found it current, or else when it was sent. */
  long currentNanos;

  /** What set each of those two times. */
  private Object knownBy = "nothing";

  private Object currentIn = "its request";

  /** The status that said it was not applied, or 0. */
  int refusal;

  String result = "";
  long seqNo = UNKNOWN;
  long term = UNKNOWN;
  long version = UNKNOWN;

  /** The number of the whole source that it is, or that it was merged into. */
  long base = UNKNOWN;

  Attempt(int number, Kind kind, long sentNanos) {
    this.number = number;
    this.kind = kind;
    this.sentNanos = sentNanos;
    currentNanos = sentNanos;
  }

  boolean deletes() {
    return kind == Kind.DELETE || kind == Kind.EXTERNAL_DELETE || kind == Kind.DELETE_BY_QUERY;
  }

  boolean isPartial() {
    return kind == Kind.UPDATE || kind == Kind.MERGE;
  }

  boolean isExternal() {
    return kind == Kind.EXTERNAL || kind == Kind.EXTERNAL_DELETE;
  }

  /** Whether it replaces or deletes the whole listing, whatever is stored. */
  boolean isPlain() {
    return condition == null && (kind == Kind.INDEX || kind == Kind.DELETE);
  }

  boolean isApplied() {
    return knownNanos != NEVER;
  }

  /** Notes that it was the id's version at some moment between the two. */
  void wasCurrent(long fromNanos, long toNanos) {
    wasCurrent(fromNanos, toNanos, "a write's reply");
  }

  void wasCurrent(long fromNanos, long toNanos, Object witness) {
    currentIn = fromNanos > currentNanos ? witness : currentIn;
    knownBy = toNanos < knownNanos ? witness : knownBy;
    currentNanos = Math.max(currentNanos, fromNanos);
    knownNanos = Math.min(knownNanos, toNanos);
  }

  /** Whether the promises put it before the other, should both be applied. */
  boolean precedes(Attempt other) {
    return number != other.number
        && (knownNanos < other.currentNanos
            || (endedNanos < other.sentNanos && !isExternal())
            || (isExternal() && other.isExternal() && number < other.number)
            || (seqNo != UNKNOWN && seqNo < other.seqNo));
  }

  static String millis(long nanos) {
    return nanos >= NEVER ? "never" : "%.3f".formatted(nanos / 1e6);
  }

  @Override
  public String toString() {
    return "[#%d %s sent %s, ended %s, known %s by %s, current %s in %s, %s seq_no %d version %d]"
        .formatted(
            number,
            kind,
            millis(sentNanos),
            millis(endedNanos),
            millis(knownNanos),
            knownBy,
            millis(currentNanos),
            currentIn,
            refusal == 0 ? result : refusal,
            seqNo,
            version);
  }
}
