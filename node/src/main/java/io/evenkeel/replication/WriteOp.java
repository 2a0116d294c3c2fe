package io.evenkeel.replication;

import io.evenkeel.replication.Condition.IfSeqNo;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * One write to one id.
 *
 * @param mappingVersion the definition that the source was checked against, and that gave the index
 *     its aliases
 * @param source null exactly for a delete
 * @param words the hashes of the source's placement words
 * @param analysis what the check found in the source, which spares every member analysing it
 * @param needsNewestMapping routers always set it. Only a leader whose newest feature level is 15
 *     reads it, and without it would take a write under an outdated mapping
 * @param arrival null if it has no request
 * @param basis the version that the router judged it by, which must still be the stored one
 *     whatever its condition says. {@link #NO_LISTING} if there was none, and null if it did not
 *     look
 * @param rerun lets it go ahead on a later version than its condition names
 */
public record WriteOp(
    Kind kind,
    long indexId,
    int mappingVersion,
    String id,
    byte @Nullable [] source,
    long[] words,
    byte[] analysis,
    Condition condition,
    boolean needsNewestMapping,
    @Nullable Arrival arrival,
    @Since(WriteOp.BASIS_LEVEL) @Nullable IfSeqNo basis,
    @Since(Rerun.LEVEL) @Nullable Rerun rerun) {
  public static final int BASIS_LEVEL = 17;
  public static final Condition.IfSeqNo NO_LISTING = new Condition.IfSeqNo(-1, -1);

  /**
   * When a write's request reached its router, by that router's clock: see {@link Arrived}.
   *
   * @param nanos its latest time, but for {@code doubtNanos}
   * @param yields whether it must not replace what a later request wrote
   * @param heldNanos how long before {@code nanos} it came at the earliest
   * @param yieldsIfHeldUp unused, but part of the layout of feature level 17, as is {@code waited}
   * @param doubtNanos only routers of that level give it. Without it, its leaders supersede nothing
   * @param fields null unless the write comes from an update
   * @param start that of a task in the id's group: see {@link DocumentClient#settleAll}. A date
   *     grows vague over hours, so a task's write gives way by this instead
   * @param connection null if the times may be estimates, so that nothing is superseded by them
   * @param retries whether its router starts again after a conflict, or null if that is unknown
   */
  public record Arrival(
      long nanos,
      boolean yields,
      long heldNanos,
      @Since(16) Boolean yieldsIfHeldUp,
      @Since(16) Boolean waited,
      @Since(17) @Nullable Long doubtNanos,
      @Since(17) @Nullable Fields fields,
      @Since(17) @Nullable Stamps start,
      @Since(Asked.LEVEL) @Nullable Long connection,
      @Since(Asked.LEVEL) @Nullable Boolean retries) {
    public Arrival {
      yieldsIfHeldUp = yields;
      waited = false;
    }

    public Arrival(long nanos, boolean yields) {
      this(Arrived.at(nanos), yields, null, null, false);
    }

    private Arrival(
        Arrived request,
        boolean yields,
        @Nullable Fields fields,
        @Nullable Stamps start,
        boolean retries) {
      this(
          request.latestNanos(),
          yields,
          request.widthNanos(),
          yields,
          false,
          null,
          fields,
          start,
          request.connection(),
          retries);
    }

    public static Arrival of(Arrived request, boolean yields) {
      return new Arrival(request, yields, null, null, false);
    }

    /** That of a write which its router has made from a listing that it read. */
    public Arrival afterReading(@Nullable Fields updated, boolean startsAgain) {
      return new Arrival(request(), yields, updated, start, startsAgain);
    }

    /** That of a task's write to a group in which it has that start. */
    public Arrival startedAt(Stamps inGroup) {
      return new Arrival(request(), yields, fields, inGroup, false);
    }

    /** Whether a later request can be in its way. */
    public boolean givesWay() {
      return yields || start != null;
    }

    public Arrived request() {
      return new Arrived(earliestNanos(), latestNanos(), connection == null ? 0 : connection);
    }

    public long earliestNanos() {
      return nanos - heldNanos;
    }

    public long latestNanos() {
      return doubtNanos == null ? nanos : nanos + doubtNanos;
    }
  }

  /** Names one request's writes to one id. */
  public record Chain(long indexId, String id, @Nullable Arrived request) {}

  /** What the write does. */
  public enum Kind {
    /** Adds the listing or replaces it. */
    INDEX,
    /** Adds the listing, and conflicts if it exists. */
    CREATE,
    DELETE
  }

  public WriteOp {
    if ((kind == Kind.DELETE) != (source == null)) {
      throw new IllegalArgumentException("a write has a source unless it is a delete");
    }
  }

  /** One with no basis. */
  public WriteOp(
      Kind kind,
      long indexId,
      int mappingVersion,
      String id,
      byte @Nullable [] source,
      long[] words,
      byte[] analysis,
      Condition condition,
      boolean needsNewestMapping,
      @Nullable Arrival arrival) {
    this(
        kind,
        indexId,
        mappingVersion,
        id,
        source,
        words,
        analysis,
        condition,
        needsNewestMapping,
        arrival,
        null,
        null);
  }

  /** See {@link Condition#NEVER}. */
  public boolean onlyAsks() {
    return condition.equals(Condition.NEVER)
        || condition.equals(Condition.MOVED)
        || condition instanceof Condition.NoIndex;
  }

  /** Null unless it comes from an update. */
  public @Nullable Fields fields() {
    return arrival == null ? null : arrival.fields();
  }

  /** That of its task, if it has one. See {@link Arrival#start}. */
  public @Nullable Stamps start() {
    return arrival == null ? null : arrival.start();
  }

  /** Whether it replaces or deletes the whole listing, and depends on nothing that is stored. */
  public boolean isPlain() {
    return kind != Kind.CREATE
        && condition instanceof Condition.None
        && basis == null
        && fields() == null;
  }

  /** Whether it is a reindex's copy, and no external version orders it. */
  public boolean isCopy() {
    return start() != null && condition instanceof Condition.None;
  }

  /** Whether it stands for an update that has ended because there is no listing. */
  public boolean findsNoListing() {
    return condition instanceof Condition.Unchanged(IfSeqNo version) && version.equals(NO_LISTING);
  }

  /** Whether its router may start again after a conflict. */
  public boolean retries() {
    return arrival != null && Boolean.TRUE.equals(arrival.retries());
  }

  /** Whether its client, unless that is a task, is known to be told of a conflict with this. */
  public boolean reportsConflictWith(@Nullable Listing stored) {
    return arrival != null
        && arrival.yields()
        && arrival.retries() != null
        && !retriesAfter(stored);
  }

  /** Whether its router starts again on finding this. One that is no update does so for a basis. */
  public boolean retriesAfter(@Nullable Listing stored) {
    return retries() && (fields() != null || !Versions.hasBasis(this, Versions.conflict(stored)));
  }

  public Chain chain() {
    return new Chain(indexId, id, arrival == null ? null : arrival.request());
  }

  /** About what it takes in a message, or in memory. */
  public long bytes() {
    Fields fields = fields();
    return 64
        + (fields == null ? 0 : fields.bytes())
        + (rerun == null ? 0 : rerun.bytes())
        + id.length()
        + 8L * words.length
        + analysis.length
        + (source == null ? 0 : source.length);
  }

  public WriteOp arrived(Arrival when) {
    return with(when, basis, rerun);
  }

  public WriteOp on(@Nullable IfSeqNo judged) {
    return with(arrival, judged, rerun);
  }

  public WriteOp rerunning(@Nullable Rerun script) {
    return with(arrival, basis, script);
  }

  /** The same with a source of the same words, which was made from that version. */
  WriteOp rebased(Listing stored, byte[] newSource) {
    var version = new Condition.IfSeqNo(stored.seqNo(), stored.term());
    return new WriteOp(
        kind,
        indexId,
        mappingVersion,
        id,
        newSource,
        words,
        Change.UNANALYSED,
        version,
        needsNewestMapping,
        arrival,
        basis == null ? null : version,
        null);
  }

  private WriteOp with(@Nullable Arrival when, @Nullable IfSeqNo judged, @Nullable Rerun script) {
    return new WriteOp(
        kind,
        indexId,
        mappingVersion,
        id,
        source,
        words,
        analysis,
        condition,
        needsNewestMapping,
        when,
        judged,
        script);
  }

  public static WriteOp delete(long indexId, int mappingVersion, String id, Condition condition) {
    return new WriteOp(
        Kind.DELETE,
        indexId,
        mappingVersion,
        id,
        null,
        new long[0],
        Change.UNANALYSED,
        condition,
        true,
        null);
  }
}
