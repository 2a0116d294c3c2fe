package io.evenkeel.tools.verify.history;

import static io.evenkeel.tools.verify.history.WriteIntent.Condition.CREATE;
import static io.evenkeel.tools.verify.history.WriteIntent.Condition.EXTERNAL;
import static io.evenkeel.tools.verify.history.WriteIntent.Condition.IF_SEQ_NO;
import static io.evenkeel.tools.verify.history.WriteIntent.Condition.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.verify.history.Event.Admin;
import io.evenkeel.tools.verify.history.Event.Census;
import io.evenkeel.tools.verify.history.Event.Count;
import io.evenkeel.tools.verify.history.Event.Coverage;
import io.evenkeel.tools.verify.history.Event.Drop;
import io.evenkeel.tools.verify.history.Event.Export;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Refresh;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Survey;
import io.evenkeel.tools.verify.history.Event.Sweep;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How the checker judges writes, reads and searches. */
class CheckerTest extends MadeUpHistories {
  @Test
  void aLostWriteIsCaught() {
    assertThat(broken(FIRST, get(200))).containsExactly(Promise.DURABLE);
    assertThat(broken(FIRST, get(95))).isEmpty();
  }

  @Test
  void anOlderVersionAfterAnAcknowledgementIsCaught() {
    assertThat(broken(FIRST, put(200, 2, 200), get(300, 1))).containsExactly(Promise.NEVER_OLDER);
    assertThat(broken(FIRST, put(200, 2, 200), search(300, 1, 1)))
        .containsExactly(Promise.NEVER_OLDER);
    assertThat(broken(FIRST, put(200, 2, 200), get(205, 1))).isEmpty();
  }

  @Test
  void anUnknownWriteMayApplyLateButIsNeverUndone() {
    Write unknown = put(200, 2, 500);

    assertThat(broken(FIRST, unknown, get(300, 1), get(400, 2))).isEmpty();
    assertThat(broken(FIRST, unknown, search(300, 1, 2), get(400, 1)))
        .containsExactly(Promise.NEVER_OLDER);
    assertThat(
            broken(FIRST, unknown, write(300, WriteIntent.put(ID, 3, NONE), 200, 2), get(400, 2)))
        .containsExactly(Promise.NEVER_OLDER);
  }

  @Test
  void aDeletedListingThatReappearsIsCaught() {
    Write unknown = write(200, WriteIntent.delete(ID, 2, NONE), 500, 0);

    assertThat(broken(FIRST, DELETED, search(300, 1, 1)))
        .containsExactly(Promise.STAYS_DELETED, Promise.UNCOUNTED);
    assertThat(broken(FIRST, unknown, get(300), get(400, 1)))
        .containsExactly(Promise.STAYS_DELETED);
  }

  @Test
  void aRefusedWriteThatTakesEffectIsCaught() {
    assertThat(broken(FIRST, put(200, 2, 503), get(300, 2))).containsExactly(Promise.REFUSED);
    assertThat(broken(FIRST, write(200, WriteIntent.delete(ID, 2, NONE), 429, 0), get(300)))
        .containsExactly(Promise.DURABLE);
  }

  @Test
  void searchesMayTrailByTwoSecondsAndNoMore() {
    assertThat(broken(FIRST, search(2100, 0))).isEmpty();
    assertThat(broken(FIRST, search(2120, 0))).containsExactly(Promise.SEARCHABLE);
    assertThat(broken(FIRST, count(2100, 0, false), count(2100, 0, true))).isEmpty();
    assertThat(broken(FIRST, count(2120, 0, false))).containsExactly(Promise.SEARCHABLE);
    assertThat(broken(FIRST, count(2120, 0, true))).containsExactly(Promise.SEARCHABLE);
    assertThat(broken(FIRST, DELETED, search(2220, 1)))
        .containsExactly(Promise.SEARCHABLE, Promise.TOTAL_FITS);
    assertThat(broken(FIRST, DELETED, count(2220, 1, false))).containsExactly(Promise.SEARCHABLE);
    assertThat(broken(FIRST, DELETED, count(2220, 1, true))).containsExactly(Promise.SEARCHABLE);
  }

  @Test
  void anAcknowledgedDeleteIsOutOfEveryCountAtOnce() {
    Write unknown = write(200, WriteIntent.delete(ID, 2, NONE), 500, 0);
    Write again = put(220, 3, 201);
    for (boolean faceted : new boolean[] {false, true}) {
      assertThat(broken(FIRST, DELETED, count(211, 1, faceted))).containsExactly(Promise.UNCOUNTED);
      assertThat(broken(FIRST, DELETED, count(211, 0, faceted), count(209, 1, faceted))).isEmpty();
      assertThat(broken(FIRST, unknown, count(300, 1, faceted))).isEmpty();
      assertThat(broken(FIRST, DELETED, again, count(215, 1, faceted))).isEmpty();
      assertThat(broken(FIRST, sweep(3000, 1, 200, 1), count(3011, 1, faceted)))
          .containsExactly(Promise.UNCOUNTED);
    }
  }

  @Test
  void aCountNeverHasAListingTwice() {
    assertThat(broken(FIRST, count(200, 2, true))).containsExactly(Promise.EXACTLY_ONCE);
    assertThat(broken(FIRST, count(200, 2, false))).containsExactly(Promise.SEARCHABLE);
  }

  @Test
  void aDroppedHitLeavesTheTotalAndADeletedOneTheFacetToo() {
    Write edit = put(200, 2, 200);

    assertThat(brokenByPage(edit, 1)).containsExactly(Promise.TOTAL_FITS);
    assertThat(brokenByPage(edit, 0)).isEmpty();
    assertThat(brokenByPage(DELETED, 0)).containsExactly(Promise.UNCOUNTED);
    assertThat(brokenByPage(put(200, 2, 503), 0))
        .as("with no edit to explain it")
        .containsExactly(Promise.TOTAL_FITS);
  }

  @Test
  void aListingShownOrCountedTwiceIsCaught() {
    assertThat(broken(FIRST, search(200, 1, 1, 1)))
        .containsExactly(Promise.EXACTLY_ONCE, Promise.TOTAL_FITS);
    assertThat(broken(FIRST, search(200, 2, 1)))
        .containsExactly(Promise.EXACTLY_ONCE, Promise.TOTAL_FITS);
  }

  @Test
  void aWriteAppliedTwiceIsCaught() {
    assertThat(broken(FIRST, write(200, WriteIntent.put(ID, 2, NONE), 200, 3)))
        .containsExactly(Promise.VERSIONS);
  }

  @Test
  void anOldExternalVersionMustConflict() {
    WriteIntent old = WriteIntent.put(ID, 1, EXTERNAL);
    Write first = write(100, old, 201, 1);
    Write delete = write(200, WriteIntent.delete(ID, 2, EXTERNAL), 200, 2);

    assertThat(broken(first, delete, write(300, old, 409, 0))).isEmpty();
    assertThat(broken(first, delete, write(300, old, 201, 1))).containsExactly(Promise.VERSIONS);
    assertThat(broken(write(100, old, 409, 0))).containsExactly(Promise.VERSIONS);
    assertThat(broken(write(100, old, 500, 0), write(200, old, 409, 0))).isEmpty();
  }

  @Test
  void exactlyOneOfTwoRacingWritesWins() {
    Write winner = write(200, new WriteIntent(ID, 2, Verb.PUT, IF_SEQ_NO, 1), 200, 2);
    var rival = new WriteIntent(ID, 3, Verb.PUT, IF_SEQ_NO, 1);

    assertThat(broken(FIRST, winner, write(202, rival, 409, 0))).isEmpty();
    assertThat(broken(FIRST, winner, write(202, rival, 200, 3))).containsExactly(Promise.VERSIONS);
    assertThat(broken(FIRST, write(202, rival, 409, 0))).containsExactly(Promise.VERSIONS);
  }

  @Test
  void createMustNotReplaceAListing() {
    assertThat(broken(FIRST, write(200, WriteIntent.put(ID, 2, CREATE), 201, 2)))
        .containsExactly(Promise.VERSIONS);
  }

  @Test
  void aCensusIsExactUnlessAServerIsNamed() {
    assertThat(broken(census(100, true, List.of(), 99, 98))).isEmpty();
    assertThat(broken(census(90, false, List.of("server-1"), 99, 97))).isEmpty();
    assertThat(
            List.of(
                census(90, true, List.of(), 99, 98),
                census(110, true, List.of(), 99, 98),
                census(100, true, List.of(), 99, 97),
                census(90, true, List.of("server-1"), 99, 98),
                census(110, false, List.of("server-1"), 99, 98),
                census(90, false, List.of("server-1"), 99, 99)))
        .allSatisfy(wrong -> assertThat(broken(wrong)).containsExactly(Promise.EXACTLY_ONCE));
  }

  @Test
  void aLaterPageStartsJustAfterItsCursor() {
    assertThat(broken(laterPage(List.of(), 79, 78), laterPage(List.of("a"), 78, 76))).isEmpty();
    assertThat(
            List.of(
                laterPage(List.of(), 99, 98),
                laterPage(List.of(), 78, 77),
                laterPage(List.of("a"), 80, 79)))
        .allSatisfy(wrong -> assertThat(broken(wrong)).containsExactly(Promise.EXACTLY_ONCE));
  }

  @Test
  void anUndocumentedStatusIsCaught() {
    assertThat(broken(put(100, 1, Event.BROKEN))).containsExactly(Promise.CLEAR_ERRORS);
  }

  @Test
  void aWriteMayNotGetTheStatusThatClientsResendUnasked() {
    assertThat(broken(put(100, 1, 504))).containsExactly(Promise.CLEAR_ERRORS);
  }

  @Test
  void aDeleteByQueryThatIsRefusedHasDeletedNothing() {
    assertThat(broken(FIRST, sweep(3000, 1, 500, 1), get(3100))).isEmpty();
    assertThat(broken(FIRST, sweep(3000, 1, 503, 1))).containsExactly(Promise.SWEPT);
    assertThat(broken(FIRST, sweep(3000, 1, 503, 0), get(3100))).containsExactly(Promise.DURABLE);
  }

  @Test
  void aWriteWithOneCopyIsCaught() {
    var lone = new Write(FIRST.call(), FIRST.change(), new Receipt(1, 0, 0, 1, false));

    assertThat(broken(lone)).containsExactly(Promise.DURABLE);
  }

  @Test
  void anUpdateNeedsAListingAndConflictsOnlyWithAnotherWrite() {
    var update = new WriteIntent(ID, 3, Verb.UPDATE, NONE, 0);

    assertThat(broken(FIRST, write(300, update, 200, 2))).isEmpty();
    assertThat(broken(FIRST, DELETED, write(300, update, 404, 0))).isEmpty();
    assertThat(broken(FIRST, put(200, 2, 500), write(300, update, 409, 0))).isEmpty();
    assertThat(broken(FIRST, DELETED, write(300, update, 200, 3)))
        .containsExactly(Promise.VERSIONS);
    assertThat(broken(FIRST, write(300, update, 404, 0))).containsExactly(Promise.VERSIONS);
    assertThat(broken(FIRST, write(300, update, 409, 0))).containsExactly(Promise.VERSIONS);
  }

  @Test
  void aConfirmedRefreshLeavesNoLag() {
    var refreshed = new Write(FIRST.call(), FIRST.change(), new Receipt(1, 0, 0, 3, true));

    assertThat(broken(refreshed, search(200, 0))).containsExactly(Promise.REFRESHED);
    assertThat(broken(FIRST, new Refresh(call(150, 200), true), search(200, 0)))
        .containsExactly(Promise.REFRESHED);
    assertThat(broken(FIRST, new Refresh(call(150, 200), false), search(200, 0))).isEmpty();
    assertThat(broken(FIRST, new Refresh(call(105, 200), true), search(200, 0))).isEmpty();
  }

  @Test
  void aDeleteByQueryTakesEverySearchableMatch() {
    assertThat(broken(FIRST, sweep(3000, 1, 200, 1), get(3100))).isEmpty();
    assertThat(broken(FIRST, sweep(3000, 1, 200, 1), get(3100, 1)))
        .containsExactly(Promise.STAYS_DELETED);
    assertThat(broken(FIRST, sweep(3000, 1, 200, 0))).containsExactly(Promise.SWEPT);
    assertThat(broken(FIRST, sweep(3000, 1, 503, 0), get(3100, 1))).isEmpty();
    assertThat(broken(FIRST, sweep(200, 1, 200, 0), get(300, 1))).isEmpty();
  }

  @Test
  void aDeleteByQueryTakesNothingElse() {
    Write editedAway = put(2900, 2, 200);

    assertThat(broken(FIRST, editedAway, sweep(3000, 1, 200, 0), get(3100)))
        .containsExactly(Promise.DURABLE);
    assertThat(broken(FIRST, editedAway, sweep(3000, 1, 200, 1))).containsExactly(Promise.SWEPT);
    assertThat(broken(FIRST, sweep(3000, 1, 503, Sweep.NO_COUNT), get(3100)))
        .containsExactly(Promise.DURABLE);
  }

  @Test
  void anExportThatDropsOrRepeatsAListingIsCaught() {
    assertThat(broken(new Export(call(100, 200), List.of(ID), List.of())))
        .containsExactly(Promise.EXPORTED);
    assertThat(broken(new Export(call(100, 200), List.of(), List.of(ID))))
        .containsExactly(Promise.EXPORTED);
  }

  @Test
  void onlyAnEarlierTryThatMayHaveSucceededExplainsA404() {
    var denied = new Admin(call(200, 404), "DELETE /a", "index_not_found_exception");

    assertThat(broken(new Admin(call(100, 500), "DELETE /a", ""), denied)).isEmpty();
    assertThat(
            List.of(
                broken(denied),
                broken(new Admin(call(100, 503), "DELETE /a", ""), denied),
                broken(new Admin(call(100, 500), "DELETE /b", ""), denied)))
        .containsOnly(List.of(Promise.FOUND));
  }

  @Test
  void aListingWithAGeneratedIdIsStoredOnceOrNotAtAll() {
    String block = BlockKind.POSTED.block("b");
    Write posted = create(100, block, 1, 201);

    assertThat(broken(posted, search(3000, block, 1, 1))).isEmpty();
    assertThat(broken(create(100, block, 1, 500), search(3000, block, 1, 1))).isEmpty();
    assertThat(
            List.of(
                broken(posted, search(3000, block, 2, 1, 1)),
                broken(posted, search(3000, block, 0)),
                broken(posted, absent(200, block)),
                broken(create(100, block, 1, 503), search(3000, block, 1, 1)),
                broken(create(100, block, 1, 409))))
        .containsOnly(List.of(Promise.GENERATED));
  }

  @Test
  void aNewFieldThatFindsNothingOrIsRefusedIsCaught() {
    String block = BlockKind.LAX.block("b");

    assertThat(broken(create(100, block, 1, 201), search(2100, block, 0))).isEmpty();
    assertThat(broken(create(100, block, 1, 201), search(2120, block, 0)))
        .containsExactly(Promise.MAPPED);
    assertThat(broken(create(100, BlockKind.STRICT.block("b"), 1, 400)))
        .containsExactly(Promise.CLEAR_ERRORS);
  }

  @Test
  void nothingOutlivesItsIndexAndNothingGoesToADeletedOne() {
    String block = BlockKind.SOLE.block("b");
    Write first = create(100, block, 1, 201);
    var drop = new Drop(call(200, 200), block, 2, true);
    var unconfirmed = new Drop(call(200, 200), block, 2, false);
    Write again = create(300, block, 3, 201);

    assertThat(broken(first, drop, absent(220, block), again, search(400, block, 1, 3))).isEmpty();
    assertThat(broken(first, unconfirmed, absent(205, block), search(220, block, 1, 1))).isEmpty();
    assertThat(
            List.of(
                broken(first, drop, search(220, block, 1)),
                broken(first, drop, again, search(400, block, 1, 1)),
                broken(first, drop, create(300, block, 3, 409)),
                broken(first, drop, again, absent(400, block)),
                broken(first, new Drop(call(200, 404), block, 2, false), search(220, block, 1, 1)),
                broken(first, new Drop(call(200, 503), block, 2, false), absent(220, block))))
        .containsOnly(List.of(Promise.RECREATED));
  }

  @Test
  void anIncompleteAnswerMustNameTheServerOfWhatItLacks() {
    var servers = List.of("a", "b");
    var before = new Survey(0, servers, Map.of(99, "a", 98, "b", 97, "b", 96, "b", 95, "a"));
    var after = new Survey(200_000, servers, before.owners());
    var moved = new Survey(200_000, servers, Map.of(98, "a", 97, "a", 96, "a"));

    assertThat(broken(before, census(90, false, List.of("b"), 99, 95), after)).isEmpty();
    assertThat(broken(before, census(90, false, List.of("a"), 99, 95), moved)).isEmpty();
    assertThat(broken(before, census(90, false, List.of("a"), 99, 95), after))
        .containsExactly(Promise.NAMED);
    assertThat(broken(before, census(90, false, List.of("b", "c"), 99, 95), after))
        .containsExactly(Promise.NAMED);
  }

  private static Write create(long millis, String block, long revision, int status) {
    return write(
        millis,
        WriteIntent.put(WriteIntent.id(block, 0), revision, CREATE),
        status,
        status < 300 ? 1 : 0);
  }

  private static Get absent(long millis, String block) {
    return new Get(call(millis, 200), List.of(), List.of(WriteIntent.id(block, 0)));
  }

  private static Sweep sweep(long millis, int shade, int status, long deleted) {
    return new Sweep(call(millis, status), "b", shade, 9, deleted, false);
  }

  private static Get get(long millis, long... revision) {
    return new Get(
        call(millis, 200), shown(revision), revision.length == 0 ? List.of(ID) : List.of());
  }

  /** A search for the first revision's shade has no hits, but its facet still has the listing. */
  private static List<Promise> brokenByPage(Write second, long total) {
    var coverage = new Coverage(total, true, List.of());
    var page =
        new Search(
            call(300, 200), "b", WriteIntent.shadeOf(1), coverage, List.of(), Map.of(ID, 1L));
    var findings = new Findings();
    var reads = new ReadCheck(findings);
    reads.life(ID).add(FIRST);
    reads.life(ID).add(second);
    reads.check(page);
    new TotalsCheck(reads, findings).check(page);
    return findings.violations().stream().map(Findings.Violation::promise).toList();
  }

  private static Count count(long millis, long total, boolean faceted) {
    Map<String, Long> facet = faceted && total > 0 ? Map.of(ID, total) : Map.of();
    var coverage = new Coverage(total, true, List.of());
    return new Count(call(millis, 200), "b", WriteIntent.ANY_SHADE, coverage, faceted, facet);
  }

  private static Census laterPage(List<String> missing, Integer... hits) {
    var question =
        new AnchorQuestion(100, AnchorQuestion.ALL, 2, false, AnchorQuestion.Shape.PAGED);
    var coverage = new Coverage(100, missing.isEmpty(), missing);
    return new Census(call(100, 200), question, false, coverage, List.of(hits), Map.of());
  }

  private static Census census(long total, boolean exact, List<String> missing, Integer... hits) {
    var question = AnchorQuestion.highest(100, 2, false);
    var coverage = new Coverage(total, exact, missing);
    return new Census(call(100, 200), question, false, coverage, List.of(hits), Map.of());
  }
}
