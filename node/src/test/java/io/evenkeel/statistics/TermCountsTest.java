package io.evenkeel.statistics;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.testing.SmallHeap;
import io.evenkeel.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermCountsTest {
  private static final Limit LIMIT = Limit.passedUp(1);

  @Test
  void theStatisticsDoNotDependOnWhichServerHoldsWhat() {
    TermCounts together = count("night nurse", "nurse nurse école", "zoo driver");
    TermCounts apart =
        count("zoo driver")
            .plus(count("night nurse"), LIMIT)
            .plus(count("nurse nurse école"), LIMIT);

    assertThat(bytes(apart)).isEqualTo(bytes(together));
    var statistics = new Statistics(published(apart));
    assertThat(statistics.docFreq("title", "nurse")).isEqualTo(2);
    assertThat(statistics.docCount("title")).isEqualTo(3);
    assertThat(statistics.sumTotalTermFreq("title")).isEqualTo(7);
  }

  @Test
  void termsBelowTheCutShareOneValue() {
    var statistics =
        new Statistics(published(count("a b c", "a b", "a").commonest(new Limit(1, 32))));

    assertThat(statistics.terms("title")).containsExactly("a");
    assertThat(statistics.docFreq("title", "b")).isEqualTo(statistics.docFreq("title", "unseen"));
  }

  @Test
  void deadSlotsAreNotCountedWhetherOrNotTheyHaveBeenFoldedAway() {
    List<LiveSegment> deltas = SmallIndex.ofTitles("night nurse", "nurse nurse zoo", "day nurse");
    byte[] expected = bytes(count("night nurse", "day nurse"));
    for (List<LiveSegment> segments : List.of(deltas, SmallIndex.folded(deltas))) {
      LiveSegment all = segments.getFirst();
      List<LiveSegment> fewer = List.of(all.without(slot -> all.segment().seqNo(slot) == 1));
      assertThat(bytes(TermCounts.of(fewer, LIMIT))).isEqualTo(expected);
      assertThat(bytes(TermCounts.of(SmallIndex.folded(fewer), LIMIT))).isEqualTo(expected);
    }
  }

  private static byte[] bytes(TermCounts counts) {
    return Codec.of(TermCounts.class).encode(counts);
  }

  private static Published published(TermCounts counts) {
    return new Published(1, counts, 0);
  }

  @Test
  void siftingOnTheWayKeepsWhatChoosingAtTheEndDoes() {
    var random = new Random(1);
    String[] titles = new String[300];
    Arrays.setAll(
        titles,
        _ ->
            random
                .ints(20, 1, 2000)
                .mapToObj(most -> "w" + random.nextInt(most))
                .collect(joining(" ")));
    for (Limit limit : List.of(new Limit(1, 32), new Limit(100, 3200), new Limit(500, 900))) {
      var sieve = new Sieve(SmallIndex.ofTitles(titles), limit);
      sieve.count("title", Sieve.Witness.NONE);

      assertThat(bytes(sieve.result())).isEqualTo(bytes(count(titles).commonest(limit)));
    }
  }

  @Test
  void manyIndexesKeepFewerLongTermsAndAllShortOnes() {
    String[] titles =
        IntStream.range(0, 4000).mapToObj("nurse a%0230d"::formatted).toArray(String[]::new);
    TermCounts counts = count(titles);

    assertThat(counts.commonest(Limit.published(1)).floor()).isZero();
    assertThat(new Statistics(published(counts.commonest(Limit.published(64)))).terms("title"))
        .containsExactly("nurse");
    assertThat(Limit.published(64).allows(100_000, 800_000)).isTrue();
  }

  @Test
  void moreTermsThanTheHeapHoldsAreCounted() throws IOException {
    SmallHeap.assertRuns(96, ManyTerms.class);
  }

  static final class ManyTerms {
    private ManyTerms() {}

    public static void main(String[] args) {
      var bases = new ArrayList<LiveSegment>();
      for (int base = 0; base < 40; base++) {
        String[] titles =
            IntStream.range(4000 * base, 4000 * (base + 1))
                .mapToObj("nurse a%0230d b%<0230d c%<0230d"::formatted)
                .toArray(String[]::new);
        bases.addAll(SmallIndex.folded(SmallIndex.ofTitles(titles)));
      }
      var statistics = new Statistics(published(TermCounts.of(bases, LIMIT)));
      assertThat(statistics.terms("title")).containsExactly("nurse");
      assertThat(statistics.docFreq("title", "nurse")).isEqualTo(160_000);
    }
  }

  private static TermCounts count(String... titles) {
    return TermCounts.of(SmallIndex.ofTitles(titles), LIMIT);
  }
}
