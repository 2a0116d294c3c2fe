package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The router has run the script on a bid of 1, and the leader has a later version. */
class RerunTest {
  private static final String SCRIPT =
      "ctx._source.bid += ctx._source.bid > 50 ? ctx._source.secret : 1";

  @Test
  void aScopedUsersScriptRunsAgainWhileItKeepsToItsFields() {
    assertThat(Rerun.on(stored(7), write(true), 0).source()).isEqualTo(source(8));
  }

  /** Those are declared by their hashes, and a user can choose a name for its hash. */
  @Test
  void itReadsNoOtherThoughThatSeemsDeclared() {
    WriteOp sent = write(true);

    assertThat(Rerun.on(stored(70), sent, 0)).isSameAs(sent);
  }

  @Test
  void anyOtherUsersMayReadWhatItHasDeclared() {
    assertThat(Rerun.on(stored(70), write(false), 0).source()).isEqualTo(source(75));
  }

  @Test
  void aScriptThatFailsOnlyOnTheLeaderGoesBackToItsRouter() {
    WriteOp sent = write(false, "ctx._source.bid = Instant.parse('" + Instant.MAX + "')");

    assertThat(Rerun.on(stored(7), sent, 0)).isSameAs(sent);
  }

  @Test
  void soDoesOneThatWouldWorkFarMoreThanItsWriteCountsFor() {
    String doubling = "def s = 'aaaaaaaa';" + "s += s;".repeat(12);
    WriteOp sent = write(false, doubling + "ctx._source.bid++");

    assertThat(Rerun.on(stored(7), sent, 0)).isSameAs(sent);
  }

  private static WriteOp write(boolean scoped) {
    return write(scoped, SCRIPT);
  }

  private static WriteOp write(boolean scoped, String script) {
    var read = new Condition.IfSeqNo(1, 1);
    return new WriteOp(
        WriteOp.Kind.INDEX,
        1,
        1,
        "a",
        source(2),
        new long[0],
        new byte[0],
        read,
        true,
        new WriteOp.Arrival(0, false)
            .afterReading(Fields.of(Set.of("bid", "secret"), false, null), true),
        scoped ? read : null,
        new Rerun(script, "{}", "jobs", 0, Map.of("bid", 1_000.0), null));
  }

  private static Listing stored(int bid) {
    return new Listing(1, Hashes.of("a"), "a", source(bid), 2, false, 2, 1, 1, Owner.of(1));
  }

  private static byte[] source(int bid) {
    return "{\"bid\":%d,\"secret\":5}".formatted(bid).getBytes(UTF_8);
  }
}
