package io.evenkeel.replication;

import io.evenkeel.replication.Condition.IfSeqNo;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Since;
import java.util.Objects;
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
   * When a write's request reached its router, by that router's clock.
   *
   * @param yields whether it must not replace what a later request wrote
   * @param heldNanos see {@link Arrived}
   * @param yieldsIfHeldUp only for feature level 16, whose routers say with it alone that an update
   *     with retries yields
   * @param waited unused, but part of the layout of feature level 16
   * @param doubtNanos see {@link Arrived}. It is unknown at feature level 16, so nothing is
   *     superseded there
   * @param fields those that it sets, if the write comes from an update
   * @param start that of a task in the id's group: see {@link DocumentClient#settleAll}. A date
   *     grows vague over hours, so a task's write gives way by this instead
   */
  public record Arrival(
      long nanos,
      boolean yields,
      long heldNanos,
      @Since(16) Boolean yieldsIfHeldUp,
      @Since(16) Boolean waited,
      @Since(17) @Nullable Long doubtNanos,
      @Since(17) @Nullable Fields fields,
      @Since(17) @Nullable Stamps start) {
    public Arrival {
      yieldsIfHeldUp = Objects.requireNonNullElse(yieldsIfHeldUp, yields);
      waited = Boolean.TRUE.equals(waited);
      yields |= yieldsIfHeldUp;
    }

    public Arrival(long nanos, boolean yields, long heldNanos) {
      this(nanos, yields, heldNanos, yields, false, 0L, null, null);
    }

    public Arrival(long nanos, boolean yields) {
      this(nanos, yields, 0);
    }

    public static Arrival of(Arrived request, boolean yields) {
      return new Arrival(
          request.nanos(),
          yields,
          request.heldNanos(),
          yields,
          false,
          request.doubtNanos(),
          null,
          null);
    }

    /** That of the request's update of those fields. */
    public Arrival setting(Fields updated) {
      return new Arrival(nanos, yields, heldNanos, yields, false, doubtNanos, updated, start);
    }

    /** That of a task's write to a group in which it has that start. */
    public Arrival startedAt(Stamps inGroup) {
      return new Arrival(nanos, yields, heldNanos, yields, false, doubtNanos, fields, inGroup);
    }

    /** Whether a later request can be in its way. */
    public boolean givesWay() {
      return yields || start != null;
    }

    public Arrived request() {
      return new Arrived(nanos, heldNanos, Objects.requireNonNull(doubtNanos));
    }

    /** When its client may have made it, if the router kept that waiting. */
    public long earliestNanos() {
      return nanos - heldNanos;
    }
  }

  /** Names one request's writes to one id. */
  public record Chain(long indexId, String id, long arrivedNanos) {}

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

  /** Those that it sets, or null if it writes or deletes the whole listing. */
  public @Nullable Fields fields() {
    return arrival == null ? null : arrival.fields();
  }

  /** That of its task, if it has one. See {@link Arrival#start}. */
  public @Nullable Stamps start() {
    return arrival == null ? null : arrival.start();
  }

  /** Whether it is a script's write or noop. Only those have a family. */
  public boolean isScripted() {
    Fields fields = fields();
    return fields != null && fields.family() != 0;
  }

  public Chain chain() {
    return new Chain(indexId, id, arrival == null ? 0 : arrival.nanos());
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
