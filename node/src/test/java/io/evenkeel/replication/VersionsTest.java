package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.WriteResult.Effect;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The wording and the numbers here are those that OpenSearch 3.5 gives for the same requests. */
class VersionsTest {
  private final Rig rig = new Rig();

  private WriteResult external(String id, long version, boolean orEqual) {
    return rig.write(rig.op(id, "v" + version, new Condition.External(version, orEqual)));
  }

  private WriteResult create(String id) {
    byte[] source = "created".getBytes(UTF_8);
    return rig.write(
        new WriteOp(
            WriteOp.Kind.CREATE,
            rig.indexId(),
            1,
            id,
            source,
            new long[0],
            new byte[0],
            Condition.NONE,
            false,
            null));
  }

  private static void assertConflict(WriteResult result, String reason) {
    assertThat(result)
        .isEqualTo(new WriteResult.Failed(409, "version_conflict_engine_exception", reason));
  }

  @Test
  void versionsRiseThroughEditsDeletesAndRecreation() {
    assertThat(rig.put("a", "one")).isEqualTo(new WriteResult.Written(Effect.CREATED, 1, 0, 1, 3));
    assertThat(rig.put("a", "two")).isEqualTo(new WriteResult.Written(Effect.UPDATED, 2, 1, 1, 3));
    assertThat(rig.delete("a", Condition.NONE))
        .isEqualTo(new WriteResult.Written(Effect.DELETED, 3, 2, 1, 3));
    assertThat(rig.get("a")).isEqualTo("absent");
    assertThat(create("a")).isEqualTo(new WriteResult.Written(Effect.CREATED, 4, 3, 1, 3));
    assertThat(rig.delete("never", Condition.NONE))
        .isEqualTo(new WriteResult.Written(Effect.NOT_FOUND, 1, 4, 1, 3));
  }

  @Test
  void createConflictsWithAnExistingListing() {
    rig.put("a", "one");

    assertConflict(
        create("a"), "[a]: version conflict, document already exists (current version [1])");
    assertThat(rig.get("a")).isEqualTo("one");
  }

  @Test
  void ifSeqNoNeedsExactlyTheLastWrite() {
    rig.put("a", "one");

    assertConflict(
        rig.write(rig.op("a", "two", new Condition.IfSeqNo(5, 1))),
        "[a]: version conflict, required seqNo [5], primary term [1]. current document has seqNo [0] and primary term [1]");
    assertThat(status(rig.write(rig.op("a", "two", new Condition.IfSeqNo(0, 2))))).isEqualTo(409);
    written(rig.write(rig.op("a", "two", new Condition.IfSeqNo(0, 1))));
    long deletedAt = rig.delete("a", Condition.NONE).seqNo();
    assertConflict(
        rig.write(rig.op("a", "three", new Condition.IfSeqNo(deletedAt, 1))),
        "[a]: version conflict, required seqNo [2], primary term [1]. but no document was found");
  }

  @Test
  void externalVersionsOnlyGoForward() {
    assertThat(written(external("a", 7, false)).version()).isEqualTo(7);

    assertConflict(
        external("a", 7, false),
        "[a]: version conflict, current version [7] is higher or equal to the one provided [7]");
    assertConflict(
        external("a", 6, true),
        "[a]: version conflict, current version [7] is higher than the one provided [6]");
    written(external("a", 7, true));
    assertThat(rig.put("a", "next").version()).isEqualTo(8);
  }

  @Test
  void anExportedVersionIsKeptAndAnExportedDeleteTakesNoListing() {
    var seventh = new Condition.Exported(7);
    rig.put("live", "one");

    assertThat(status(rig.write(WriteOp.delete(rig.indexId(), 1, "live", seventh)))).isEqualTo(409);
    assertThat(rig.delete("gone", seventh).version()).isEqualTo(7);
    assertThat(status(external("gone", 6, false))).isEqualTo(409);
    assertThat(written(rig.write(rig.op("live", "two", seventh))).version()).isEqualTo(7);
    assertThat(written(rig.write(rig.op("live", "two", seventh))).version()).isEqualTo(7);
    assertThat(written(rig.write(rig.op("live", "three", seventh))).version()).isEqualTo(8);
  }

  @Test
  void theHighestVersionDoesNotWrapAround() {
    written(external("a", Long.MAX_VALUE, false));

    assertThat(status(rig.write(rig.op("a", "next")))).isEqualTo(409);
  }

  @Test
  void anOldExternalEditReplayedLongAfterADeleteAndARestartConflicts() {
    written(external("a", 5, false));
    rig.delete("a", new Condition.External(6, false));
    written(external("b", 5, false));
    rig.delete("b", Condition.NONE);
    rig.run(400);
    List.of(0, 1, 2).forEach(rig::losePower);
    List.of(0, 1, 2).forEach(rig::start);
    rig.run(400);

    assertThat(status(external("a", 5, false))).isEqualTo(409);
    assertThat(status(external("b", 5, false))).isEqualTo(409);
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void aPlainDeleteBarsAnOldExternalVersionHoweverLate() {
    rig.put("a", "one");
    rig.put("a", "two");
    rig.delete("a", Condition.NONE);
    rig.delete("overtaken", Condition.NONE);

    rig.run(600);

    for (String id : List.of("a", "overtaken")) {
      assertThat(external(id, 1, false)).isInstanceOf(WriteResult.Failed.class);
    }
    assertThat(rig.put("a", "again").version()).isEqualTo(4);
  }

  @Test
  void writesToOneIdInOneBulkKeepTheirOrderAcrossParts() {
    String padding = "x".repeat(100_000);
    List<WriteOp> ops = IntStream.range(0, 40).mapToObj(i -> rig.op("a", i + padding)).toList();

    List<WriteResult> results = rig.await(rig.router.write(ops));

    assertThat(results.stream().map(result -> written(result).version()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(rig.get("a")).startsWith("39x");
  }

  @Test
  void aDeletedIndexTakesItsListingsAndRefusesItsWrites() {
    rig.put("a", "old");
    WriteOp late = rig.op("b", "late");
    long oldIndex = rig.indexId();
    rig.coordinator.apply(new Command.DeleteIndex(oldIndex));
    rig.run(1);

    assertThat(status(rig.write(late))).isEqualTo(404);
    assertThat(rig.server(0).store().get(0, oldIndex, Hashes.of("a"), "a")).isNull();
    rig.createIndex();
    assertThat(rig.get("a")).isEqualTo("absent");
    assertThat(rig.put("a", "new")).isEqualTo(new WriteResult.Written(Effect.CREATED, 1, 0, 1, 3));
  }
}
