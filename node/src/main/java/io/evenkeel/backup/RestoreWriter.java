package io.evenkeel.backup;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.LayerReader;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.work.Work;
import io.evenkeel.snapshot.work.Workshop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Writes one batch of a restore, with the conditions that an export's lines get, so that writing it
 * twice changes nothing.
 *
 * <p>Invariant: no write from here lands once the index is open. Opening raises its mapping
 * version, and each write needs the newest one.
 */
record RestoreWriter(
    RouterMap coordination, RestoreTargets targets, DocumentClient documents, LayerReader reader)
    implements Workshop.Worker<Work.Load> {
  /** Analysis can make a hundred times a listing's size. */
  private static final long WRITE_BYTES = 8 << 20;

  private static final long FETCH_BYTES = 4 << 20;
  private static final Duration MAP_WAIT = Duration.ofSeconds(1);
  private static final int TRIES = 10;
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Override
  public Work.Counted run(Work.Load load, Blobs blobs, Permit permit) {
    // Nothing has made all servers hear of this index, so they can confirm a map that lacks it.
    coordination.await(map -> map.version() >= load.indexId(), MAP_WAIT);
    if (coordination.map().version() < load.indexId()) {
      throw ApiException.unanswered("it has not heard of the index yet");
    }
    IndexInfo index = targets.withId(load.indexId());
    if (RestoreNote.isWhole(index.definition())) {
      throw ApiException.badRequest("[" + index.name() + "] is restored already");
    }
    Schema schema = Schema.parse(index.definition());
    List<Item> items = read(load.slices(), reader, blobs);
    for (Iterator<Item> rest = items.iterator(); rest.hasNext(); ) {
      var ops = new ArrayList<WriteOp>();
      for (long bytes = 0; bytes < WRITE_BYTES && rest.hasNext(); bytes += ops.getLast().bytes()) {
        ops.add(op(index, schema, rest.next()));
      }
      write(ops, permit, TRIES);
    }
    return new Work.Counted(items.size());
  }

  /** A batch is sized by its own listings, and those that they replaced may be far larger. */
  static List<Item> read(List<Work.Slice> slices, LayerReader reader, Blobs blobs) {
    long mostBytes =
        SideBySide.map(
                slices,
                SideBySide.REQUESTS,
                slice -> reader.mostFetchedBytes(blobs, slice.layers(), slice.range()))
            .stream()
            .reduce(1L, Math::max);
    return SideBySide.map(
            slices,
            Math.clamp(FETCH_BYTES / mostBytes, 1, SideBySide.REQUESTS),
            slice -> reader.read(blobs, slice.layers(), slice.range()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private void write(List<WriteOp> ops, Permit permit, int tries) {
    List<WriteResult> results = documents.write(ops, permit).join();
    var again = new ArrayList<WriteOp>();
    for (int i = 0; i < ops.size(); i++) {
      // A conflict is with the same tombstone, from an earlier try.
      if (results.get(i) instanceof WriteResult.Failed failed
          && (failed.status() != 409 || failed.isIndexChange())) {
        if (tries == 1 || failed.isIndexChange()) {
          throw ApiException.unanswered(failed.reason());
        }
        again.add(ops.get(i));
      }
    }
    if (!again.isEmpty()) {
      Platform.parkNanos(PAUSE.toNanos());
      write(again, permit, tries - 1);
    }
  }

  private WriteOp op(IndexInfo index, Schema schema, Item item) {
    int mappingVersion = index.mappingVersion();
    Condition condition =
        item.external()
            ? new Condition.External(item.version(), true)
            : new Condition.Exported(item.version());
    byte[] source = item.source();
    if (source == null) {
      return WriteOp.delete(index.id(), mappingVersion, item.id(), condition);
    }
    Schema.Checked checked = check(schema, item.id(), source);
    return new WriteOp(
        WriteOp.Kind.INDEX,
        index.id(),
        mappingVersion,
        item.id(),
        source,
        checked.words(),
        checked.analysis(),
        condition,
        true,
        null);
  }

  /** A listing from before its mapping was tightened is kept, with what does not fit unindexed. */
  private Schema.Checked check(Schema schema, String id, byte[] source) {
    try {
      Schema.Checked checked = schema.check(source);
      return checked.newFields() == null ? checked : checkLeniently(schema, id, source);
    } catch (ApiException unfit) {
      return checkLeniently(schema, id, source);
    }
  }

  private Schema.Checked checkLeniently(Schema schema, String id, byte[] source) {
    try {
      return schema.sources().checkLeniently(source, coordination.map().featureLevel());
    } catch (Budget.Exceeded e) {
      throw ApiException.unanswered(
          "listing [%s] waits until every node is upgraded, as %s".formatted(id, e.reason()));
    }
  }
}
