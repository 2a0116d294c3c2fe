package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A closed store with two groups of listings, and the means to damage and read it. */
abstract class FilledStore {
  static final int LISTINGS = 500;
  static final long INDEX = 7;
  static final List<String> IDS =
      IntStream.range(0, LISTINGS).mapToObj(i -> "<id-" + i + ">").toList();
  static final GroupState STATE =
      new GroupState(
          new LogPoint(1, 9),
          new Marks(1, List.of(new Marks.Counter(INDEX, LISTINGS)), 0, 0),
          0,
          Map.of(INDEX, Map.of(0, (long) LISTINGS)));

  @TempDir Path parent;
  Path folder;

  /** Leaves groups 0 and 1 in a table and a blob file. The second is in its other slot. */
  @BeforeEach
  void fillAStore() {
    folder = parent.resolve("records");
    var random = new Random(1);
    var steps = new ArrayList<Disk.Step>();
    for (int slot : List.of(0, Keys.besides(1))) {
      steps.addAll(RecordStore.begin(slot, STATE));
      for (String id : IDS) {
        byte[] source = new byte[400];
        random.nextBytes(source);
        var listing = new Listing(INDEX, Hashes.of(id), id, source, 1, false, 0, 1, 1, Owner.of(0));
        steps.addAll(GroupRepair.rowsOf(RecordStore.LISTING::encode, slot, listing));
      }
    }
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), steps);
    }
    open().close();
  }

  RecordStore open() {
    return Rescue.openStore(folder, "ours");
  }

  Path file(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList().getLast();
    }
  }

  /** Flips a bit a little after the first place where the file has that text. */
  static void flipAfter(Path file, String text, int distance) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, ISO_8859_1).indexOf(text) + distance] ^= 1;
    Files.write(file, bytes);
  }

  static Set<String> ids(RecordStore store, int group) {
    var ids = new HashSet<String>();
    try (var scan = store.scan(group, INDEX)) {
      for (Listing listing; (listing = scan.next()) != null; ) {
        ids.add(listing.id());
      }
    }
    return ids;
  }

  static List<String> liveSpares(RecordStore store) {
    return spares(store, 0).stream().filter(each -> !each.deleted()).map(Listing::id).toList();
  }

  static GroupLog logOf(RecordStore store, int group) {
    var unheard =
        new GroupLog.Observer() {
          @Override
          public void applied(LogPoint point, List<Change> changes) {}

          @Override
          public void opened() {}

          @Override
          public void advanced() {}
        };
    return GroupLog.open(store, group, 0, new SimWorld(1).boot(new Address("a", 1)), unheard);
  }

  /** Mends the copy as the member does that goes on when no sound one is left. */
  static void goOnFrom(RecordStore store, int group) {
    goOnFrom(store, group, _ -> true);
  }

  static void goOnFrom(RecordStore store, int group, Predicate<Listing> inRange) {
    GroupLog log = logOf(store, group);
    var repair = new GroupRepair(store, group, log);
    for (byte[] from = GroupRepair.FIRST_PAGE; from != null; ) {
      GroupRepair.Page page = repair.page(log.last().position(), true, from, 50_000);
      RecordStore.writeNow(store.disk(), repair.promote(repair.confirmedOf(page)));
      from = page.next();
    }
    RecordStore.writeNow(store.disk(), repair.giveUpTheRest(1, log.state().depth(), inRange));
    assertThat(store.flaw(store.slot(group))).isEqualTo(Flaw.NONE);
    assertThat(spares(store, group)).isEmpty();
  }

  static Listing listing(String id, long term, long seqNo) {
    return new Listing(
        INDEX, Hashes.of(id), id, new byte[1], 1, false, seqNo, term, 1, Owner.of(0));
  }

  static void log(RecordStore store, LogPoint point, Listing listing) {
    var entry = new Entry(point, STATE.marks(), List.of(new Edit.Write(listing, false)), null);
    byte[] key = Keys.entry(0, point.position());
    RecordStore.writeNow(
        store.disk(),
        List.of(new Disk.Step.Put(Disk.Table.LOG, key, RecordStore.ENTRY.encode(entry))));
  }

  static List<Listing> spares(RecordStore store, int group) {
    return rows(store, group, Keys.SPARE);
  }

  static List<Listing> rows(RecordStore store, int group, int kind) {
    var spares = new ArrayList<Listing>();
    int slot = store.slot(group);
    try (var cursor = store.cursor(Keys.of(slot, kind), Keys.of(slot, kind + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        spares.add(RecordStore.LISTING.decode(row.value()));
      }
    }
    return spares;
  }
}
