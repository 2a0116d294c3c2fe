package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.cluster.Attempt.Kind;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import org.junit.jupiter.api.Test;

/** Each history is allowed until its last step. Times are in milliseconds. */
class RaceHistoryTest {
  private static final long MILLI = 1_000_000;

  private final RaceHistory id = new RaceHistory("a");
  private int version;

  @Test
  void aNewListingMayBeMissingFromSearchesForTwoSeconds() {
    write(Kind.INDEX, 10, 20, "created");
    id.absent(search(1_900));

    assertBrokenBy(() -> id.absent(search(2_100)), "a listing is missing");
  }

  @Test
  void thoseSecondsCountFromItsAcknowledgement() {
    Attempt held = write(Kind.INDEX, 10, 5_000, "created");
    id.counted(held.number, search(20));
    id.absent(search(6_900));

    assertBrokenBy(() -> id.absent(search(7_100)), "a listing is missing");
  }

  @Test
  void oneThatIsShownAndNeverAnsweredMayBeMissingUntilTheClusterRests() {
    id.send(Kind.INDEX, 1_500 * MILLI);
    id.counted(id.send(Kind.INDEX, 9_013 * MILLI).number, search(9_224));
    id.absent(search(11_305));
    id.restNanos = 30_000 * MILLI;

    assertBrokenBy(() -> id.absent(search(30_001)), "a listing is missing");
  }

  @Test
  void anUnansweredEditOfSuchAListingMayNeverBeMissingOnceItIsShown() {
    id.counted(id.send(Kind.INDEX, 10 * MILLI).number, search(20));
    Attempt edit = id.send(Kind.INDEX, 30 * MILLI);
    id.absent(search(40));
    id.counted(edit.number, search(50));

    assertBrokenBy(() -> id.absent(search(60)), "a listing is missing");
  }

  @Test
  void norMayAnUnansweredUpdate() {
    id.send(Kind.INDEX, 10 * MILLI);
    id.counted(id.send(Kind.MERGE, 30 * MILLI).number, search(50));

    assertBrokenBy(() -> id.absent(search(60)), "a listing is missing");
  }

  @Test
  void norOneWhoseVersionFollowsAListings() {
    write(Kind.INDEX, 10, 20, "created");
    id.send(Kind.DELETE, 3_000 * MILLI).endedNanos = 3_005 * MILLI;
    show(id.send(Kind.INDEX, 3_010 * MILLI), 2, 3_020);

    assertBrokenBy(() -> id.absent(search(3_030)), "a listing is missing");
  }

  @Test
  void norASecondVersionOfAnIdThatWasNeverDeleted() {
    id.send(Kind.INDEX, 10 * MILLI);
    show(id.send(Kind.INDEX, 30 * MILLI), 2, 50);

    assertBrokenBy(() -> id.absent(search(60)), "a listing is missing");
  }

  @Test
  void theReplyToASupersededWriteBindsTheOneThatReplacedIt() {
    show(id.send(Kind.INDEX, 20 * MILLI), ++version, 30);
    write(Kind.INDEX, 10, 40, "noop");
    id.absent(search(2_000));

    assertBrokenBy(() -> id.absent(search(2_100)), "a listing is missing");
  }

  @Test
  void anUnansweredWriteBesideADeleteMayBeANewListing() {
    write(Kind.INDEX, 10, 20, "created");
    id.send(Kind.DELETE, 3_000 * MILLI).endedNanos = 3_005 * MILLI;
    Attempt again = id.send(Kind.INDEX, 3_010 * MILLI);
    id.counted(again.number, search(3_020));
    id.absent(search(9_000));

    assertBrokenBy(
        () -> id.absent(new Look("a get", false, 9_010 * MILLI, 9_011 * MILLI)),
        "a listing is missing");
  }

  @Test
  void anAbsenceFromASearchDatesTheDeleteThatAloneExplainsIt() {
    write(Kind.INDEX, 10, 20, "created");
    Attempt delete = id.send(Kind.DELETE, 3_000 * MILLI);
    id.absent(search(4_000));
    id.check();

    assertThat(delete.currentNanos).isEqualTo(4_000 * MILLI);
  }

  @Test
  void anEditedListingMayNeverBeMissing() {
    write(Kind.INDEX, 10, 20, "created");
    write(Kind.INDEX, 30, 40, "updated");

    assertBrokenBy(() -> id.absent(search(50)), "a listing is missing");
  }

  @Test
  void aFacetThatHasCountedAnUnansweredWriteBindsLaterOnes() {
    Attempt old = write(Kind.INDEX, 10, 20, "created");
    Attempt unanswered = id.send(Kind.INDEX, 30 * MILLI);
    id.counted(old.number, search(40));
    id.counted(unanswered.number, search(50));

    assertBrokenBy(() -> id.counted(old.number, search(60)), "an older version follows");
  }

  @Test
  void anUnansweredDeleteThatHasBeenSeenIsFinal() {
    Attempt old = write(Kind.INDEX, 10, 20, "created");
    id.send(Kind.DELETE, 3_000 * MILLI);
    id.absent(search(3_010));

    assertBrokenBy(() -> id.counted(old.number, search(3_020)), "a listing is missing");
  }

  @Test
  void aRefusedWriteIsNeverSeen() {
    Attempt refused = id.send(Kind.INDEX, 10 * MILLI);
    refused.refusal = 503;

    assertBrokenBy(() -> id.counted(refused.number, search(20)), "a refused write was applied");
  }

  @Test
  void aWriteWhoseClientHasHungUpFollowsNoLaterOne() {
    Attempt abandoned = id.send(Kind.INDEX, 10 * MILLI);
    abandoned.endedNanos = 20 * MILLI;
    write(Kind.INDEX, 30, 40, "created");

    assertBrokenBy(() -> id.counted(abandoned.number, search(50)), "an older version follows");
  }

  @Test
  void racingWritesMayLandInEitherOrderOnlyIfTheyCameTogether() {
    write(Kind.INDEX, 600, 610, "created");
    write(Kind.INDEX, 400, 620, "updated");

    assertBrokenBy(() -> write(Kind.INDEX, 100, 630, "updated"), "a late write replaced");
  }

  @Test
  void aWriteIsSupersededOnlyByOneThatOverlapsIt() {
    write(Kind.INDEX, 20, 30, "created");
    write(Kind.DELETE, 10, 40, "noop");

    assertBrokenBy(() -> write(Kind.INDEX, 35, 50, "noop"), "no concurrent write replaced");
  }

  @Test
  void andThatReplacesAllOfIt() {
    write(Kind.INDEX, 1, 2, "created");
    write(Kind.UPDATE, 20, 30, "updated");

    assertBrokenBy(() -> write(Kind.INDEX, 10, 50, "noop"), "no concurrent write replaced");
  }

  @Test
  void anUpdateIsNeverSuperseded() {
    write(Kind.INDEX, 20, 30, "created");

    assertBrokenBy(() -> write(Kind.MERGE, 10, 40, "noop"), "depends on the listing");
  }

  @Test
  void throughOneRouterTheyHaveTenMilliseconds() {
    var router = new Address("router", 1);
    write(Kind.INDEX, 100, 110, "created").router = router;
    write(Kind.INDEX, 91, 120, "updated").router = router;

    assertBrokenBy(
        () -> write(Kind.INDEX, 80, 130, "updated").router = router, "a late write replaced");
  }

  @Test
  void aCreateIsNeverSuperseded() {
    write(Kind.INDEX, 20, 30, "created");

    assertBrokenBy(() -> write(Kind.CREATE, 10, 40, "noop"), "depends on the listing");
  }

  @Test
  void aSupersededWriteIsNeverSeen() {
    write(Kind.INDEX, 20, 30, "created");
    Attempt superseded = write(Kind.INDEX, 10, 40, "noop");

    assertBrokenBy(() -> id.counted(superseded.number, search(25)), "a refused write was applied");
  }

  private Attempt write(Kind kind, long sent, long acknowledged, String result) {
    Attempt write = id.send(kind, sent * MILLI);
    write.endedNanos = acknowledged * MILLI;
    version += result.equals("noop") ? 0 : 1;
    ObjectNode reply = JsonNodeFactory.instance.objectNode().put("result", result);
    reply.put("_seq_no", version).put("_version", version).put("_primary_term", 1);
    reply.putObject("_shards").put("successful", 2);
    id.acknowledged(write, reply, write.endedNanos);
    return write;
  }

  private void show(Attempt write, int shownVersion, long at) {
    ObjectNode hit = JsonNodeFactory.instance.objectNode();
    hit.put("_seq_no", shownVersion).put("_version", shownVersion).put("_primary_term", 1);
    hit.putObject("_source").put("number", write.number).put("base", write.number);
    id.shown(hit, search(at));
  }

  private static Look search(long at) {
    return new Look("a search", true, at * MILLI, (at + 1) * MILLI);
  }

  private void assertBrokenBy(Runnable step, String complaint) {
    id.check();
    step.run();
    assertThatThrownBy(id::check).isInstanceOf(Violation.class).hasMessageContaining(complaint);
  }
}
