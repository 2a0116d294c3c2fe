package io.evenkeel.index.segment;

/** The listings of one segment that a search sees: those that are live, and in its shares. */
public record ShownSegment(LiveSegment live, Sight sight, TermField ids) {
  /** The sight must see some slot. */
  public ShownSegment(LiveSegment live, Sight sight) {
    this(live, sight, live.segment().ids());
  }

  public Segment segment() {
    return live.segment();
  }

  public long runs() {
    return sight.runs();
  }

  /** The shown slots of a run, in a set that must not be changed and may be {@code room}. */
  public Slots run(int run, Slots room) {
    Slots[] seen = sight.slots();
    if (seen == null) {
      return live.run(run);
    }
    room.setAnd(live.run(run), seen[run]);
    return room;
  }

  /** The server whose share a shown slot is in. */
  public int owner(int slot) {
    return sight.owners()[segment().role(slot)];
  }
}
