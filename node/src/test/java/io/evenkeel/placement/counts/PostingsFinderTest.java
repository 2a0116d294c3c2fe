package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.placement.counts.WordFinder.Found;
import io.evenkeel.placement.steering.ServedWord;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PostingsFinderTest extends CountingServer {
  private final WordFinder finder = new PostingsFinder((_, reading) -> reading.accept(held), maps);
  private final Schema schema = Schema.parse(DEFINITION);

  @BeforeEach
  void writeAndIndex() {
    for (int step = 0; step < 1_500; step++) {
      change(step % GROUPS);
    }
    index();
  }

  @Test
  void itFindsATermInAnyFieldAtAnyDepthAndOnlyOnItsServer() {
    assertEachWordIsFound();
  }

  @Test
  void eachServerIsAskedForItsOwnWords() {
    assertThat(
            find(
                0,
                new ServedWord(self, schema.keyOf("w1")),
                new ServedWord(self, schema.keyOf("absent")),
                new ServedWord(self + 1, schema.keyOf("w2"))))
        .isEqualTo(expected(each -> has(each, each.owner().server() == self ? "w1" : "w2")));
  }

  @Test
  void keywordsAndTheWordOfEveryListingAreFoundFromAHashOn() {
    List<Found> all = expected(each -> each.owner().server() == self);

    for (long word :
        List.of(schema.keyOf("k=all"), schema.keyOf("n.k=all"), SteeredWords.EVERY_LISTING)) {
      assertThat(find(all.get(50).hash(), new ServedWord(self, word)))
          .isEqualTo(all.subList(50, all.size()));
    }
    assertThat(find(0, new ServedWord(self, schema.keyOf("all")))).isEmpty();
  }

  @Test
  void itCannotTellWhileTheGroupIsBeingIndexed() {
    held.values().forEach(each -> each.positions().remove(1));

    assertThat(find(0, new ServedWord(self, schema.keyOf("w1")))).isNull();
  }

  @Test
  void aDeltaThatALoadOrAStartHasLeftWithoutPostingsGivesTheSame() {
    for (int n = 0; n < 2 * Slots.RUN; n++) {
      change(1, "more" + n);
    }
    editions().forEach(edition -> index(edition, Delta::storedView));

    assertEachWordIsFound();
    assertThat(find(0, new ServedWord(self, schema.keyOf("n.k=all"))))
        .hasSizeGreaterThan(Slots.RUN / 2)
        .isEqualTo(expected(each -> each.owner().server() == self));
  }

  private void assertEachWordIsFound() {
    for (int n = 0; n < 30; n++) {
      String word = "w" + n;
      assertThat(find(0, new ServedWord(self, schema.keyOf(word))))
          .isNotEmpty()
          .isEqualTo(expected(each -> each.owner().server() == self && has(each, word)));
    }
  }

  private List<Found> find(long firstHash, ServedWord... words) {
    return finder.find(1, maps.current().indexes().getFirst(), Set.of(words), firstHash);
  }

  private static boolean has(Listing listing, String word) {
    return new String(listing.source(), UTF_8).contains(word + " ");
  }

  private List<Found> expected(Predicate<Listing> wanted) {
    return store.groups.get(1).values().stream()
        .filter(each -> !each.deleted() && wanted.test(each))
        .map(each -> new Found(each.id(), Hashes.of(each.id()), each.seqNo()))
        .sorted(Comparator.comparing(Found::hash, Long::compareUnsigned))
        .toList();
  }
}
