package io.evenkeel.index.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeltaRoomTest {
  private static final long ROOM_BYTES = 400_000;
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\"}}}}"
                  .getBytes(UTF_8)));

  private final DeltaRoom room = new DeltaRoom(ROOM_BYTES);
  private final List<Shelf> shelves = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void close() {
    shelves.forEach(Shelf::close);
  }

  @Test
  void manyShelvesThatAreLoadedAtOnceKeepToOneRoomAndLoseNothing() throws IOException {
    for (int i = 0; i < 10; i++) {
      open();
    }
    for (int number = 0; number < 1500; number++) {
      for (Shelf shelf : shelves) {
        add(shelf, number);
      }
      assertThat(deltaBytes()).isLessThan(2 * ROOM_BYTES);
    }
    for (Shelf shelf : shelves) {
      assertThat(shelf.segments().stream().mapToInt(LiveSegment::liveCount).sum()).isEqualTo(1500);
    }
  }

  @Test
  void aSmallShelfIsNotFoldedForTheSakeOfALargeOne() throws IOException {
    Shelf small = open();
    Shelf large = open();
    for (int number = 0; number < 4000; number++) {
      add(large, number);
      if (number % 100 == 0) {
        add(small, number);
      }
    }
    assertThat(large.segments()).hasSizeGreaterThan(1);
    assertThat(small.segments()).hasSize(1);
  }

  @Test
  void aDeltaTakesNoRoomAheadThatItHasNotBeenGiven() throws IOException {
    String words = IntStream.range(0, 300_000).mapToObj(n -> "w" + n).collect(joining(" "));
    Shelf shelf = open();
    add(shelf, 0, words);

    add(shelf, 1);

    assertThat(deltasOf(shelf).mapToInt(LiveSegment::liveCount).sum())
        .as("a delta that had outgrown the room would have been folded")
        .isOne();
    assertThat(deltaBytes()).isLessThan(ROOM_BYTES);
  }

  private static Stream<LiveSegment> deltasOf(Shelf shelf) {
    return shelf.segments().stream().filter(live -> !(live.segment() instanceof Base));
  }

  private Shelf open() throws IOException {
    Path path = folder.resolve("shelf" + shelves.size());
    shelves.add(new Shelf(path, FoldPolicy.of(true, 0), new ChangeRate(0), () -> {}, 0, room));
    return shelves.getLast();
  }

  private static void add(Shelf shelf, int number) throws IOException {
    add(shelf, number, "nurse a%d b%<d c%<d".formatted(number));
  }

  private static void add(Shelf shelf, int number, String title) throws IOException {
    String id = "id" + number;
    byte[] source = "{\"title\": \"%s\"}".formatted(title).getBytes(UTF_8);
    var listing = new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 1, Owner.of(0));
    shelf.add(0, listing, 0, SCHEMA.analyse(source, Integer.MAX_VALUE), 0);
  }

  private long deltaBytes() {
    return shelves.stream()
        .flatMap(DeltaRoomTest::deltasOf)
        .mapToLong(live -> live.segment().bytes())
        .sum();
  }
}
