package io.evenkeel.rest.document;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.rest.document.ExportPager.Cursor;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportPagerTest {
  private final TreeMap<Long, Listing> stored = new TreeMap<>(Long::compareUnsigned);

  @ParameterizedTest
  @CsvSource({"1,50,7", "24,0,10", "24,5,1000", "24,3000,1", "36,9000,1000", "800,5000,100"})
  void everyListingIsOnExactlyOnePageOfAtMostTheSize(int groups, int listings, int size) {
    store(listings);

    assertThat(export(groups, size).stream().map(Listing::id).sorted().toList())
        .isEqualTo(stored.values().stream().map(Listing::id).sorted().toList());
  }

  @Test
  void anyRunOfAnExportComesFromEveryGroupAlike() {
    store(30_000);
    List<Listing> all = export(36, 1_000);

    for (int from = 0; from < 29_000; from += 600) {
      int[] byGroup = new int[36];
      all.subList(from, from + 600).forEach(l -> byGroup[Ranges.equal(36).groupOf(l.hash())]++);
      // In order of hash, one group would have all 600. An even share is 17.
      assertThat(IntStream.of(byGroup).max().orElseThrow()).isLessThan(60);
    }
  }

  @Test
  void aPageAmongTombstonesEndsAfterSomeScans() {
    store(30_000);
    var scans = new AtomicInteger();
    ExportPager.Source allDeleted =
        (from, last, limit) -> {
          scans.incrementAndGet();
          return scan(from, last, limit).thenApply(found -> new ScanPage(List.of(), found.next()));
        };

    for (Cursor cursor = Cursor.START; cursor != null; scans.set(0)) {
      cursor = ExportPager.page(allDeleted, 9, cursor, 1).next();
      assertThat(scans).hasValueLessThan(5_000);
    }
  }

  private void store(int listings) {
    for (int number = 0; number < listings; number++) {
      String id = "job-" + number;
      long hash = Hashes.of(id);
      stored.put(hash, new Listing(1, hash, id, new byte[9], 1, false, number, 1, 0, Owner.of(0)));
    }
  }

  private List<Listing> export(int groups, int size) {
    var all = new ArrayList<Listing>();
    for (Cursor cursor = Cursor.START; cursor != null; ) {
      ExportPager.Page page = ExportPager.page(this::scan, groups, cursor, size);
      assertThat(page.listings()).hasSizeLessThanOrEqualTo(size);
      all.addAll(page.listings());
      cursor = page.next();
    }
    return all;
  }

  private CompletableFuture<ScanPage> scan(long fromHash, long lastHash, int limit) {
    List<Listing> range = List.copyOf(stored.subMap(fromHash, true, lastHash, true).values());
    return completedFuture(
        range.size() <= limit
            ? new ScanPage(range, null)
            : new ScanPage(range.subList(0, limit), range.get(limit).hash()));
  }
}
