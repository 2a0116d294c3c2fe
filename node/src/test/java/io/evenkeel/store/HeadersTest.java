package io.evenkeel.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rows that moves and noops write in place of their listings. */
class HeadersTest extends FilledStore {
  private static final String ID = IDS.get(7);
  private static final long HASH = Hashes.of(ID);
  private static final Owner MOVED = Owner.of(0).movedTo(1, 1);
  private static final Stamps TOUCHED = new Stamps(1, 20, 10, 3, 4, 20);
  private static final Edit MOVE = new Edit.Reown(INDEX, HASH, ID, MOVED);
  private static final Edit TOUCH = new Edit.Touch(INDEX, HASH, ID, TOUCHED);

  @Test
  void aMoveAndANoopWriteNoSourceAndEveryReaderSeesThem() {
    try (RecordStore store = open()) {
      for (Edit edit : List.of(MOVE, TOUCH)) {
        assertThat(apply(store, edit))
            .allMatch(step -> step instanceof Disk.Step.Put put && put.value().length < 64);
      }
      assertIsMovedAndTouched(store);
    }
  }

  @Test
  void aNoopIsNoChangeToTheIndex() {
    try (RecordStore store = open()) {
      Application application = application(store, TOUCH, MOVE);
      RecordStore.writeNow(store.disk(), application.batch());

      assertThat(application.changes().getFirst()).singleElement().matches(Change::isMove);
      assertIsMovedAndTouched(store);
    }
  }

  @Test
  void theNextWriteDeletesTheHeader() {
    var write = new Edit.Write(listing(ID, 1, LISTINGS), false);
    byte[] header = Keys.headerOf(Keys.listing(0, write.listing()));
    try (RecordStore store = open()) {
      apply(store, MOVE);
      apply(store, write);
      assertThat(store.disk().get(Disk.Table.RECORDS, header)).isNull();

      apply(store, MOVE, write);
      assertThat(store.disk().get(Disk.Table.RECORDS, header)).isNull();
    }
  }

  @Test
  void idsThatShareAHashAndABeginningEachHaveTheirOwn() {
    List<String> ids = List.of("a", "ab", "abc", "ac", "b");
    try (RecordStore store = open()) {
      for (String id : ids) {
        var listing = new Listing(INDEX, 0, id, new byte[1], 1, false, 0, 1, 1, Owner.of(0));
        Owner owner = listing.owner().movedTo(ids.indexOf(id) + 1, 1);
        apply(store, new Edit.Write(listing, true), new Edit.Reown(INDEX, 0, id, owner));
      }

      assertThat(scan(store).subList(0, 6))
          .extracting(each -> each.owner().server())
          .containsExactly(1, 2, 3, 4, 5, 0);
    }
  }

  @Test
  void aCopyHasThem() {
    try (RecordStore store = open();
        RecordStore other = Rescue.openStore(parent.resolve("other"), "ours")) {
      apply(store, MOVE, TOUCH);
      var copied = new CompletableFuture<Void>();
      try (var image = new GroupImage(store, 0)) {
        GroupImage.addToCopy(other, 0, image.next(Long.MAX_VALUE), () -> {});
        GroupImage.finishCopy(other, 0, image.state(), () -> copied.complete(null));
      }
      copied.join();

      assertIsMovedAndTouched(other);
    }
  }

  @Test
  void theScrubNoticesALostHeaderAndNotOneThatIsFoldedIn() {
    try (RecordStore store = open()) {
      apply(store, MOVE, TOUCH);
      Listing whole = get(store);
      GroupSlice.Digest sound = digest(store);

      RecordStore.writeNow(
          store.disk(), List.of(RecordStore.delete(Keys.headerOf(Keys.listing(0, whole)))));
      assertThat(digest(store).hash()).isNotEqualTo(sound.hash());
      assertThat(digest(store).weight()).isLessThan(sound.weight());

      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, whole));
      assertThat(digest(store)).isEqualTo(sound);
    }
  }

  @Test
  void aRescueKeepsThem() throws IOException {
    try (RecordStore store = open()) {
      apply(store, MOVE, TOUCH);
    }
    new RocksFolder(folder).markDamaged("a bad byte", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.NONE);
      assertIsMovedAndTouched(store);
    }
  }

  /** The copy would otherwise pass for whole, with the listing on its old server. */
  @Test
  void aListingWhoseHeaderCannotBeReadIsAHoleThatAnotherCopyFills() throws IOException {
    List<Listing> sound;
    try (RecordStore store = open()) {
      apply(store, MOVE, TOUCH);
      sound = scan(store);
    }
    open().close();
    Path headers = file(".sst");
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), RecordStore.begin(0, state(store)));
    }
    flipAfter(headers, ID, ID.length() + 10);
    new RocksFolder(folder).markDamaged("a bad byte", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.HOLES);
      assertThat(ids(store, 0)).doesNotContain(ID);

      var repair = new GroupRepair(store, 0, logOf(store, 0));
      RecordStore.writeNow(store.disk(), repair.fill(sound));
      assertThat(repair.endIfWhole()).isNotEmpty();
      assertIsMovedAndTouched(store);
    }
  }

  @Test
  void aGroupThatGoesOnFromScrapsKeepsThemAndItsClockIsPastThem() throws IOException {
    try (RecordStore store = open()) {
      apply(store, MOVE);
      apply(store, TOUCH);
    }
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(each -> each.toString().contains("MANIFEST")).toList()) {
        Files.write(file, new byte[100]);
      }
    }

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).isEmpty();
      goOnFrom(store, 0);

      assertIsMovedAndTouched(store);
      assertThat(state(store).marks().clockNanos()).isEqualTo(TOUCHED.loggedAt());
    }
  }

  @Test
  void anOldHeaderDoesNotUndoALaterNoopThatAnotherCopyGives() {
    var later = new Stamps(1, 40, 30, 3, 24, 40);
    try (RecordStore store = open()) {
      apply(store, MOVE, TOUCH);
      var repair = new GroupRepair(store, 0, logOf(store, 0));
      assertThat(repair.pool(scan(store), true)).isEmpty();
      RecordStore.writeNow(store.disk(), repair.pool(List.of(get(store).withStamps(later)), true));
      goOnFrom(store, 0);

      assertThat(get(store).stamps()).isEqualTo(later);
    }
  }

  private static void assertIsMovedAndTouched(RecordStore store) {
    List<Listing> scanned = scan(store);
    assertThat(scanned).hasSize(LISTINGS);
    scanned.removeIf(each -> !each.id().equals(ID));
    for (Listing listing : List.of(get(store), scanned.getFirst())) {
      assertThat(Header.of(listing)).isEqualTo(new Header(1, 0, MOVED, TOUCHED));
      assertThat(listing.source()).hasSize(400);
    }
  }

  private static Listing get(RecordStore store) {
    return requireNonNull(store.get(0, INDEX, HASH, ID));
  }

  private static List<Listing> scan(RecordStore store) {
    var listings = new ArrayList<Listing>();
    try (var scan = store.scan(0, INDEX)) {
      for (Listing listing; (listing = scan.next()) != null; ) {
        listings.add(listing);
      }
    }
    return listings;
  }

  private static GroupSlice.Digest digest(RecordStore store) {
    return new GroupSlice(store, 0, state(store), new GroupSlice.Part(0, 1, 0, -1)).digest();
  }

  private static GroupState state(RecordStore store) {
    return requireNonNull(store.read(Keys.of(store.slot(0), Keys.STATE), RecordStore.STATE));
  }

  private static Application application(RecordStore store, Edit... edits) {
    GroupState state = state(store);
    var point = new LogPoint(1, state.applied().position() + 1);
    var entry = new Entry(point, state.marks(), List.of(edits), null);
    return new Application(
        store, 0, state, List.of(LiveEntry.unanalysed(entry)), new Overwrites(0));
  }

  private static List<Disk.Step> apply(RecordStore store, Edit... edits) {
    List<Disk.Step> batch = application(store, edits).batch();
    RecordStore.writeNow(store.disk(), batch);
    return batch;
  }
}
