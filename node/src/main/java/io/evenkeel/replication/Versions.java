package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.Stamps;
import org.jspecify.annotations.Nullable;

/** OpenSearch's rules for versions, and its words for a conflict. */
public final class Versions {
  public static final String WRITTEN_LATER = "the document was written after the request came";
  public static final String DELETED = "the document has been deleted";

  /**
   * That of a superseded write. No listing has it, so a condition that quotes it fails. Clients
   * refuse a negative one, and JavaScript would round a higher one.
   */
  public static final long NO_SEQ_NO = (1L << 53) - 1;

  private Versions() {}

  /** Whether the write may follow what is stored, which may be a tombstone or nothing. */
  public static boolean allow(WriteOp op, @Nullable Listing stored) {
    if ((op.kind() == WriteOp.Kind.CREATE && exists(stored))
        || (op.basis() != null && !hasBasis(op, conflict(stored)))) {
      return false;
    }
    return switch (op.condition()) {
      case Condition.None _ -> canRise(stored);
      case Condition.IfSeqNo version -> isAt(version, stored) && canRise(stored);
      case Condition.Unchanged(Condition.IfSeqNo version) ->
          version.equals(WriteOp.NO_LISTING) ? !exists(stored) : isAt(version, stored);
      case Condition.NoIndex _ -> false;
      case Condition.Untouched(Condition.IfSeqNo version, Stamps stamps) ->
          stored != null
              && stored.stamps().equals(stamps)
              && isAt(version, stored)
              && canRise(stored);
      case Condition.External(long version, boolean orEqual) ->
          stored == null || version > stored.version() || (orEqual && version == stored.version());
      case Condition.Exported(long version) ->
          op.kind() == WriteOp.Kind.DELETE
              ? stored == null || (stored.deleted() && version > stored.version())
              : canRise(stored);
    };
  }

  static boolean hasBasis(WriteOp op, Receipt.Item stored) {
    return op.basis() == null
        || op.basis()
            .equals(
                stored.fate() == Receipt.Fate.CONFLICT
                    ? new Condition.IfSeqNo(stored.seqNo(), stored.term())
                    : WriteOp.NO_LISTING);
  }

  private static boolean isAt(Condition.IfSeqNo version, @Nullable Listing stored) {
    return stored != null
        && !stored.deleted()
        && stored.seqNo() == version.seqNo()
        && stored.term() == version.term();
  }

  /**
   * Whether the listing may have been written or found unchanged since a write by query's request
   * came.
   *
   * @param start see {@link DocumentClient#settleAll}
   */
  public static boolean isTouchedSince(Stamps start, Listing listing) {
    return isTouchedSince(start, listing.stamps());
  }

  /** The same by an id's stamps. */
  public static boolean isTouchedSince(Stamps start, Stamps stamps) {
    return stamps.loggedAfter(start) || stamps.nanosAskedAfter(start) > Timing.WINDOW;
  }

  /** Whether an id's last write or noop may have been acknowledged before that request came. */
  public static boolean mayPrecede(Stamps start, Stamps stamps) {
    return !stamps.loggedAfter(start) && stamps.loggedAt() <= start.writtenAt();
  }

  /**
   * Whether all the requests that left an id's stamps surely came before that one. Between routers,
   * that takes one epoch, since a change of leader may cost the group's clock some time.
   */
  public static boolean isAskedBefore(Stamps start, Stamps stamps) {
    if (start.router() != 0 && stamps.router() == start.router()) {
      return stamps.routerNanos() - start.routerNanos() < 0;
    }
    return stamps.epoch() == start.epoch() && stamps.askedAt() < start.askedAt();
  }

  /** Whether the listing's id was surely new after that request came. */
  public static boolean isAddedSince(Stamps start, Listing listing) {
    return listing.version() == 1
        && !listing.external()
        && (listing.term() > start.epoch() || listing.stamps().writtenAt() > start.loggedAt());
  }

  public static long next(WriteOp op, @Nullable Listing stored) {
    if (op.condition() instanceof Condition.External external) {
      return external.version();
    }
    long next = stored == null ? 1 : stored.version() + 1;
    if (op.condition() instanceof Condition.Exported(long version)) {
      // A restore that is run again, or a batch that is sent again, raises no version.
      boolean same = stored != null && stored.hasSource(op.source());
      return Math.max(version, same ? next - 1 : next);
    }
    return next;
  }

  public static Receipt.Fate fate(WriteOp op, @Nullable Listing stored) {
    if (op.kind() == WriteOp.Kind.DELETE) {
      return exists(stored) ? Receipt.Fate.DELETED : Receipt.Fate.NOT_FOUND;
    }
    return exists(stored) ? Receipt.Fate.UPDATED : Receipt.Fate.CREATED;
  }

  public static Receipt.Item conflict(@Nullable Listing stored) {
    Receipt.Fate fate = exists(stored) ? Receipt.Fate.CONFLICT : Receipt.Fate.CONFLICT_ABSENT;
    return stored == null
        ? new Receipt.Item(fate, 0, 0, 0)
        : new Receipt.Item(fate, stored.version(), stored.seqNo(), stored.term());
  }

  /** The fate of a write that later ones have replaced. */
  public static Receipt.Item superseded(WriteOp op, Listing stored) {
    Receipt.Fate fate = op.source() == null ? Receipt.Fate.DELETED : Receipt.Fate.UPDATED;
    return new Receipt.Item(fate, stored.version(), NO_SEQ_NO, stored.term());
  }

  private static WriteResult passedOver(WriteOp op, Receipt.Item item) {
    if (item.equals(Receipt.Item.MEMORY_FULL)) {
      return WriteErrors.MEMORY_FULL;
    }
    if (item.equals(Receipt.Item.OUT_OF_TURN)) {
      return WriteErrors.OUT_OF_TURN;
    }
    if (item.version() != Receipt.Item.LATE.version()) {
      return item.equals(Receipt.Item.DISK_FULL) ? WriteErrors.DISK_FULL : WriteErrors.DEFERRED;
    }
    if (op.start() == null) {
      return WriteErrors.LATE;
    }
    // A task may be told to pass over conflicts, so a doubt must not count as one.
    return item.equals(Receipt.Item.SURELY_LATE)
        ? versionConflict(op, "a later request has written or deleted the document")
        : WriteErrors.TASK_IN_DOUBT;
  }

  /** What to tell the client of a write that was logged. */
  public static WriteResult result(WriteOp op, Receipt.Item item, int copies) {
    if (item.fate() == Receipt.Fate.CONFLICT_ABSENT && op.findsNoListing()) {
      return written(WriteResult.Effect.NOT_FOUND, item, copies);
    }
    return switch (item.fate()) {
      case CREATED -> written(WriteResult.Effect.CREATED, item, copies);
      case UPDATED -> written(WriteResult.Effect.UPDATED, item, copies);
      case DELETED -> written(WriteResult.Effect.DELETED, item, copies);
      case NOT_FOUND -> written(WriteResult.Effect.NOT_FOUND, item, copies);
      case DEFERRED -> passedOver(op, item);
      case CONFLICT, CONFLICT_ABSENT ->
          !hasBasis(op, item) ? WriteErrors.OTHER_BASIS : versionConflict(op, explain(op, item));
    };
  }

  private static WriteResult versionConflict(WriteOp op, String why) {
    return new WriteResult.Failed(
        409, "version_conflict_engine_exception", "[" + op.id() + "]: version conflict, " + why);
  }

  private static WriteResult written(WriteResult.Effect effect, Receipt.Item item, int copies) {
    return new WriteResult.Written(
        item.seqNo() == NO_SEQ_NO ? WriteResult.Effect.NOOP : effect,
        item.version(),
        item.seqNo(),
        item.term(),
        copies);
  }

  private static String explain(WriteOp op, Receipt.Item stored) {
    boolean exists = stored.fate() == Receipt.Fate.CONFLICT;
    String current = "current version [" + stored.version() + "]";
    if (op.kind() == WriteOp.Kind.CREATE && exists) {
      return "document already exists (" + current + ")";
    }
    return switch (op.condition()) {
      case Condition.None _ -> current + " is the highest possible";
      case Condition.NoIndex _ -> "there is no such index";
      case Condition.Untouched _, Condition.Unchanged _ -> exists ? WRITTEN_LATER : DELETED;
      case Condition.Exported _ -> current + " takes precedence over the exported one";
      case Condition.External(long version, boolean orEqual) ->
          "%s is higher %s the one provided [%s]"
              .formatted(current, orEqual ? "than" : "or equal to", version);
      case Condition.IfSeqNo(long seqNo, long term) ->
          "required seqNo [%s], primary term [%s]. ".formatted(seqNo, term)
              + (exists
                  ? "current document has seqNo [%s] and primary term [%s]"
                      .formatted(stored.seqNo(), stored.term())
                  : "but no document was found");
    };
  }

  private static boolean exists(@Nullable Listing stored) {
    return stored != null && !stored.deleted();
  }

  private static boolean canRise(@Nullable Listing stored) {
    return stored == null || stored.version() < Long.MAX_VALUE;
  }
}
