package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Rerun;
import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An action on its way to an outcome. It is parsed; if an update, based on the stored listing;
 * checked against the mapping; and written. Any step may end it. One thread at a time.
 */
final class PendingAction {
  private static final String NOOP = "noop";

  /** So often a write that has no conflict to report starts again, when others come between. */
  private static final int MOST_NEW_BASES = 200;

  private final @Nullable SourceFilter shownByDefault;
  private Action action;
  private @Nullable SourceFilter shown;
  private boolean upserts;

  /** Those that an update has read or written. */
  private @Nullable Fields fields;

  /** The version that an update was last based on, which may be {@link WriteOp#NO_LISTING}. */
  private Condition.@Nullable IfSeqNo read;

  /** An outcome that rests on that version, while its leader is asked to confirm it. */
  private @Nullable ActionResult unconfirmed;

  /** The listing that an update was last based on. */
  private byte @Nullable [] base;

  /** Null unless the user is scoped, and the stored listing has been read. */
  private @Nullable FencedWrite fenced;

  /** Null unless it has a script, which the leader can run again. */
  private @Nullable Rerun rerun;

  private boolean scripted;
  private boolean onlyAdds;
  private int newBases;
  private boolean refusedByMapping;

  private int lostRaces;
  private long judgedVersion;
  private long nowMillis;
  private long nowNanos;
  private @Nullable OpenIndex index;
  private WriteOp.Kind kind;
  private Condition condition;
  private byte @Nullable [] source;
  private @Nullable WriteOp checked;
  private @Nullable JsonNode newFields;
  private @Nullable ActionResult outcome;

  PendingAction(Action action, @Nullable SourceFilter shownByDefault) {
    this.action = action;
    this.shownByDefault = shownByDefault;
    condition = action.condition();
    kind =
        switch (action.type()) {
          case INDEX, UPDATE -> WriteOp.Kind.INDEX;
          case CREATE -> WriteOp.Kind.CREATE;
          case DELETE -> WriteOp.Kind.DELETE;
        };
    step(this::parse);
  }

  private void parse() {
    action.checkId();
    switch (action.type()) {
      case INDEX, CREATE -> source = storable(action.body());
      case UPDATE -> withUpdate(0, this::checkUpdate);
      case DELETE -> {}
    }
  }

  /**
   * Parsed anew for each use: its tree can be thirty times its size, too much to hold while
   * waiting. Large ones take turns.
   */
  private void withUpdate(int listingBytes, Consumer<Update> use) {
    Budget.run(
        Budget.For.LISTING,
        () -> {
          Budget.current().holdTree((long) action.body().length() + listingBytes);
          ObjectNode body = action.body().json();
          action.options().forEach(body::putIfAbsent);
          try {
            use.accept(Update.parse(body, shownByDefault));
          } catch (ScriptException e) {
            throw ScriptedEdit.inUpdate(e);
          }
          return true;
        });
  }

  private void checkUpdate(Update update) {
    upserts = update.upsert() != null;
    shown = update.shown();
    scripted = update.script() != null;
    onlyAdds = update.script() != null && update.script().onlyAdds();
    action = action.under(update.condition());
    condition = action.condition();
    if (upserts && condition instanceof Condition.IfSeqNo) {
      throw Invalid.request("compare and write operations can not be used with upsert");
    }
  }

  private byte @Nullable [] show(byte @Nullable [] listing) {
    return listing != null && shown != null && shown.enabled()
        ? shown.under(index().schema()).apply(listing)
        : null;
  }

  /** Listings are spliced into responses as they are, so they must be UTF-8 with no mark. */
  private static byte[] storable(Bytes body) {
    byte[] source = body.trimmed().atMost(Limits.LISTING_BYTES, "a listing").toArray();
    if (source.length < 2
        || source[0] != '{'
        || source[1] == 0
        || !ByteBufUtil.isText(Unpooled.wrappedBuffer(source), UTF_8)) {
      throw new ApiException(
          400,
          "mapper_parsing_exception",
          "failed to parse: a listing must be a JSON object in UTF-8");
    }
    return source;
  }

  /** Runs a step unless the job has ended. A step that throws ends it. */
  void step(Runnable step) {
    try {
      if (outcome == null) {
        step.run();
      }
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Notes the index that the action's name or alias stands for. */
  void aimAt(OpenIndex meant) {
    index = meant;
  }

  /** The index that it was last aimed at. */
  OpenIndex index() {
    return Objects.requireNonNull(index);
  }

  /** Up to which version of the map it is known to be in time for its {@link FormerIndexes}. */
  long judgedVersion() {
    return judgedVersion;
  }

  void judgedAt(long version) {
    judgedVersion = version;
  }

  /** Whether it is judged by the stored listing, which must then be given to {@link #baseOn}. */
  boolean readsFirst() {
    return isUpdate() || index().fence() != null;
  }

  /**
   * Whether it can be sent together with an earlier job of its id. Their order must not matter, and
   * the leader must be likely to base each on the last. A fence would judge each without the
   * others.
   */
  boolean mayAccompany(PendingAction earlier) {
    return isPlainAddition()
        && earlier.isPlainAddition()
        && upserts == earlier.upserts
        && index().fence() == null;
  }

  private boolean isPlainAddition() {
    return onlyAdds && lostRaces < 2 && mayRerun();
  }

  /** A reply that shows the listing must show what was stored. */
  private boolean mayRerun() {
    return action.condition() instanceof Condition.None && (shown == null || !shown.enabled());
  }

  private int mostRetries() {
    return scripted && action.condition() instanceof Condition.None
        ? Math.max(MOST_NEW_BASES, action.retries())
        : action.retries();
  }

  /** Whether later writes of its id should wait for it, since they would make it late. */
  boolean needsATurn() {
    return readsFirst() && !(action.condition() instanceof Condition.External);
  }

  /** Whether it replaces or deletes the whole listing, whatever is stored. */
  boolean isPlain() {
    return !readsFirst() && kind != WriteOp.Kind.CREATE && condition instanceof Condition.None;
  }

  /** See {@link Reservation#family}. Equal updates commute, and a leader runs scripts again. */
  long family() {
    if (!isUpdate() || !mayRerun() || lostRaces > 1) {
      return Reservation.ALONE;
    }
    return onlyAdds ? Reservation.ADDING : hashOfBody();
  }

  private long hashOfBody() {
    byte[] body = action.body().toArray();
    return Hashes.of(body, 0, body.length);
  }

  /** Takes the listing as it has been read from that index. */
  void baseOn(ReadResult stored, OpenIndex from, Indexes indexes, Clock clock) {
    Fence fence = from.fence();
    if (fence != null && !indexes.groupsCheckBases()) {
      throw ApiException.blocked(
          "a user with a filter or hidden fields can write only once every node is upgraded");
    }
    fenced =
        fence == null ? null : FencedWrite.over(stored, fence, action.id(), action.condition());
    if (isUpdate()) {
      index = from;
      nowMillis = indexes.nowMillis();
      nowNanos = clock.nowNanos();
      baseOn(fenced == null ? stored : fenced.shown());
    }
  }

  /** Turns an update into a write that holds only if the listing is still as it was read. */
  void baseOn(ReadResult stored) {
    Listing found = stored instanceof ReadResult.Found(Listing listing) ? listing : null;
    base = found == null ? null : found.source();
    read = found == null ? WriteOp.NO_LISTING : new Condition.IfSeqNo(found.seqNo(), found.term());
    unconfirmed = null;
    concerns(null, false);
    withUpdate(base == null ? 0 : base.length, changes -> baseOn(stored, changes));
  }

  /** Notes the keys that an update concerns. A condition rests on all of them. */
  private void concerns(@Nullable Collection<String> keys, boolean adds) {
    if (!(action.condition() instanceof Condition.None)) {
      fields = Fields.of(null, false, null);
      return;
    }

    String context = action.options() + (fenced == null ? "" : fenced.fence().scope().user());
    Fields own = Fields.of(keys, adds, hashOfBody() ^ Hashes.of(context));
    fields = fenced == null ? own : own.guardedBy(fenced.fence().filtersOn());
  }

  private void baseOn(ReadResult stored, Update changes) {
    boolean asUpsert = changes.changes().equals(changes.upsert());
    if (changes.script() == null && (base != null || asUpsert)) {
      concerns(changes.changes().propertyStream().map(Map.Entry::getKey).toList(), false);
      fields = asUpsert ? Objects.requireNonNull(fields).asUpsert() : fields;
    }
    switch (stored) {
      case ReadResult.Unconfirmed _ -> throw ReadEndpoints.unconfirmed(action.id());
      case ReadResult.Found(Listing listing) -> change(changes, listing);
      case ReadResult.Absent _ -> {
        source = changes.upsertSource();
        if (source == null) {
          throw new ApiException(
              404, "document_missing_exception", "[" + action.id() + "]: document missing");
        }
        kind = WriteOp.Kind.CREATE;
        condition = Condition.NONE;
        if (changes.script() != null && changes.scriptsUpsert()) {
          ScriptedEdit made =
              edit(changes.script(), UpdateScript.Context.NO_VERSION, Json.parseObject(source));
          source = made.writes() ? made.source().toArray() : null;
          outcome = made.writes() ? null : noop(-1, Versions.NO_SEQ_NO, 0);
        }
      }
    }
  }

  private void change(Update changes, Listing listing) {
    kind = WriteOp.Kind.INDEX;
    condition = new Condition.IfSeqNo(listing.seqNo(), listing.term());
    if (action.condition() instanceof Condition.IfSeqNo wanted && !wanted.equals(condition)) {
      throw ApiException.conflict(
          "[%s]: version conflict, required seqNo [%d], primary term [%d]. current document has seqNo [%d] and primary term [%d]"
              .formatted(
                  action.id(), wanted.seqNo(), wanted.term(), listing.seqNo(), listing.term()));
    }
    byte[] before = Objects.requireNonNull(listing.source());
    byte[] after;
    if (changes.script() == null) {
      after = changes.applyTo(Json.parseObject(before), index().schema());
    } else {
      ScriptedEdit made = edit(changes.script(), listing.version(), Json.parseObject(before));

      if (made.deletes()) {
        source = null;
        return;
      }
      after = made.writes() ? made.source().toArray() : null;
      if (made.writes() && mayRerun()) {
        rerun =
            Rerun.of(
                made.script().text(),
                made.context(),
                nowNanos,
                made.edit().source(),
                index().schema());
        if (rerun != null && fenced != null) {
          rerun = fenced.confined(rerun, made.edit().touched());
        }
      }
      concerns(made.edit().touched(), onlyAdds && made.addsTo(Json.parseObject(before)));
    }
    if (after == null) {
      outcome = noop(listing.version(), listing.seqNo(), listing.term());
    } else {
      source = Bytes.of(after).atMost(Limits.LISTING_BYTES, "the updated listing").toArray();
    }
  }

  private ScriptedEdit edit(UpdateScript script, long version, ObjectNode listing) {
    return ScriptedEdit.of(
        script, new UpdateScript.Context(index().name(), action.id(), version, nowMillis), listing);
  }

  private ActionResult noop(long version, long seqNo, long term) {
    return new ActionResult.Done(index().name(), 200, NOOP, version, seqNo, term, 0, show(base));
  }

  /** Checks the listing against the mapping. It may be written once it has no new fields. */
  void check(OpenIndex index, int featureLevel) {
    if (fenced == null && index.fence() != null) {
      throw ApiException.overloaded("the listing was not written: its alias has just changed");
    }
    Condition.IfSeqNo basis = fenced == null ? null : fenced.basis();
    if (source == null) {
      checked =
          WriteOp.delete(index.id(), index.info().mappingVersion(), action.id(), condition)
              .on(basis);
      return;
    }
    byte[] whole = fenced == null ? source : fenced.whole(source);
    Schema.Checked result;
    try {
      result =
          fenced != null
              ? fenced.check(index.schema(), source, whole)
              : action.lenient()
                  ? asRebuilt(index.schema(), source, featureLevel)
                  : index.schema().check(source);
      if (!action.lenient()) {
        index.schema().sources().requireReadableAt(featureLevel, source);
      }
    } catch (ApiException refusal) {
      refusedByMapping = true;
      throw refusal;
    }
    newFields = result.newFields();
    checked =
        new WriteOp(
            kind,
            index.id(),
            index.info().mappingVersion(),
            action.id(),
            whole,
            result.words(),
            result.analysis(),
            condition,
            true,
            null,
            basis,
            // Under a later mapping, its numbers may have words.
            index.info().equals(index().info()) ? rerun : null);
  }

  /** How far a script has made the listing outgrow what was read and what was sent. */
  long grownBytes() {
    return !scripted || source == null
        ? 0
        : Math.max(0, source.length - action.body().length() - (base == null ? 0 : base.length));
  }

  /** How far the hashes of its words outweigh what its size has been charged for. */
  long extraBytes() {
    return checked == null || source == null
        ? 0
        : Math.max(0, (long) Long.BYTES * checked.words().length - 3L * source.length);
  }

  /** Drops what its check made. It must be checked again before it is sent. */
  void forgetCheck() {
    checked = null;
  }

  /** As a rebuild takes a stored listing: a value that does not fit is kept, and is not indexed. */
  private static Schema.Checked asRebuilt(Schema schema, byte[] source, int featureLevel) {
    if (schema.next() != null) {
      throw ApiException.badRequest("the index is being redefined; restore into it afterwards");
    }
    return schema.sources().checkLeniently(source, featureLevel);
  }

  /** Ends the job, unless it has lost a race and may start again. */
  void finish(WriteResult result) {
    boolean lost =
        isUpdate() ? result.isConflict() && retries() : result.equals(WriteErrors.OTHER_BASIS);
    if (lost && isUpdate() && unconfirmed == null) {
      lostRaces++;
    } else if (lost || result.equals(WriteErrors.OUT_OF_TURN)) {
      if (++newBases > MOST_NEW_BASES) {
        fail(
            ApiException.overloaded(
                "the listing was not written: another write came before each try"));
      }
    } else if (unconfirmed != null
        && (result instanceof WriteResult.Written || result.isConflict())) {
      outcome = unconfirmed;
    } else {
      outcome = ActionResult.of(index().name(), result, show(source));
    }
  }

  private boolean retries() {
    if (!isUpdate()) {
      return fenced != null;
    }
    return unconfirmed == null ? lostRaces < mostRetries() : unconfirmed.status() != 409;
  }

  /** Ends a job that was never sent, so whatever else is in doubt, the write was not applied. */
  void fail(RuntimeException cause) {
    ApiException error = Errors.explain(cause);
    boolean inDoubt = error.status() == 504 || error.type().equals(Coordination.CHANGE_UNKNOWN);
    outcome = new ActionResult.Failed(inDoubt ? uncoordinated() : error);
  }

  private static ApiException uncoordinated() {
    return new ApiException(
        503,
        "cluster_manager_not_discovered_exception",
        "the listing was not written: this router has no index or mapping that it fits, and the coordinators did not answer");
  }

  /**
   * The status of a failure that is no fault of the action, so a client may send it again; or 0.
   */
  int passingFailure() {
    return outcome instanceof ActionResult.Failed failed && failed.status() >= 429
        ? failed.status()
        : 0;
  }

  /** Whether it has ended in a way that a later mapping, or a later index, might not bear out. */
  boolean mayBeRefusedWrongly() {
    return refusedByMapping;
  }

  /** Whether an update has just ended by what it read, which no leader has judged. */
  boolean restsOnItsRead() {
    return read != null && outcome != null && outcome.status() != 403 && passingFailure() == 0;
  }

  /**
   * Reopens such an update as a write that stores only stamps. The outcome holds if no earlier
   * write has changed the listing and no later one is in its way, and no earlier one then follows.
   * A failed condition holds anyway.
   */
  void askForConfirmation(OpenIndex index) {
    unconfirmed = outcome();
    if (unconfirmed instanceof ActionResult.Failed) {
      concerns(null, false);
    }
    Condition.IfSeqNo version =
        unconfirmed.status() == 409 && action.condition() instanceof Condition.IfSeqNo wanted
            ? wanted
            : Objects.requireNonNull(read);
    reopen();
    source = null;
    condition = new Condition.Unchanged(version);
    checked = WriteOp.delete(index.id(), index.info().mappingVersion(), action.id(), condition);
  }

  /** Lets go of an update's listing, and returns the size of what its outcome still shows of it. */
  int forgetListing() {
    base = null;
    read = null;
    fenced = null;
    rerun = null;
    source = isUpdate() ? null : source;
    checked = null;
    byte[] kept = outcome instanceof ActionResult.Done done ? done.source() : null;
    return kept == null ? 0 : kept.length;
  }

  void reopen() {
    outcome = null;
    refusedByMapping = false;
    newFields = null;
  }

  /** As in OpenSearch, an external delete does, so that its tombstone bars older versions. */
  boolean createsIndex() {
    return isUpdate() ? upserts : source != null || condition instanceof Condition.External;
  }

  Action action() {
    return action;
  }

  boolean isUpdate() {
    return action.type() == Action.Type.UPDATE;
  }

  boolean isOpen() {
    return outcome == null;
  }

  @Nullable JsonNode newFields() {
    return newFields;
  }

  WriteOp op(WriteOp.Arrival request) {
    WriteOp op = Objects.requireNonNull(checked);
    if (condition instanceof Condition.External) {
      // The version gives its order.
      return op.arrived(WriteOp.Arrival.of(request.request(), false));
    }
    return op.arrived(readsFirst() ? request.afterReading(fields, retries()) : request);
  }

  ActionResult outcome() {
    return Objects.requireNonNull(outcome);
  }
}
