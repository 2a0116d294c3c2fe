package io.evenkeel.store;

import java.util.List;

/** What became of each write of a request, kept so that a retry gets the same answer. */
public record Receipt(RequestId request, List<Item> items) {
  /** One write's fate. For a conflict the numbers are those of the version that was in the way. */
  public record Item(Fate fate, long version, long seqNo, long term) {
    public static final Item DEFERRED = new Item(Fate.DEFERRED, 0, 0, 0);

    /** Passed over for good, since a later request may have dealt with its id. */
    public static final Item LATE = new Item(Fate.DEFERRED, 1, 0, 0);

    /** The same for a task's write, where that is no mere doubt. */
    public static final Item SURELY_LATE = new Item(Fate.DEFERRED, 1, 1, 0);

    /** Passed over for good, since a member has no room for it. */
    public static final Item DISK_FULL = new Item(Fate.DEFERRED, 2, 0, 0);

    /** The same, where it is a member's memory that has none. */
    public static final Item MEMORY_FULL = new Item(Fate.DEFERRED, 2, 1, 0);

    /** Passed over for an earlier request. Its router is to read the listing again in its turn. */
    public static final Item OUT_OF_TURN = new Item(Fate.DEFERRED, 3, 0, 0);
  }

  /** What a write did. */
  public enum Fate {
    CREATED,
    UPDATED,
    DELETED,
    NOT_FOUND,
    /** The condition failed against a listing. */
    CONFLICT,
    /** The condition failed against a tombstone, or against nothing. */
    CONFLICT_ABSENT,
    /** It was passed over, and is to be sent again if it is {@link Item#DEFERRED}. */
    DEFERRED
  }
}
