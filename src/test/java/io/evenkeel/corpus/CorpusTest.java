package io.evenkeel.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenkeel.corpus.Searches.Mix;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CorpusTest {
  private final Corpus corpus = new Corpus(7, 10_000);

  @Test
  void aListingDependsOnlyOnSeedNumberAndRevision() {
    assertThat(new Corpus(7, 10_000).job(5, 3).json()).isEqualTo(corpus.job(5, 3).json());
    assertThat(corpus.job(5, 4).description()).isNotEqualTo(corpus.job(5, 3).description());
    assertThat(new Corpus(8, 10_000).job(5).description())
        .isNotEqualTo(corpus.job(5).description());
  }

  @Test
  void theJsonHoldsExactlyTheListingsWords() throws IOException {
    for (int number = 0; number < 200; number++) {
      Job job = corpus.job(number);
      var json = new ObjectMapper().readTree(job.json());
      assertThat(Vocabulary.ranks(json.get("title").asText())).isEqualTo(job.title());
      assertThat(Vocabulary.ranks(json.get("description").asText())).isEqualTo(job.description());
      assertThat(json.at("/location/lat").asDouble()).isEqualTo(job.location().latitude());
    }
  }

  @Test
  void wordsAreSpreadLikeThoseOfRealListings() {
    List<Job> jobs = LongStream.range(0, corpus.size()).mapToObj(corpus::job).toList();
    int[] listingsWith = new int[Vocabulary.SIZE];
    jobs.forEach(job -> IntStream.of(job.description()).distinct().forEach(w -> listingsWith[w]++));
    Arrays.sort(listingsWith);

    assertThat(jobs.stream().mapToInt(job -> job.description().length).average().orElseThrow())
        .isBetween(380.0, 420.0);
    assertThat(listingsWith[Vocabulary.SIZE - 10]).isBetween(8_500, 9_800);
    assertThat(listingsWith[Vocabulary.SIZE - 100]).isBetween(2_000, 4_000);
    assertThat(listingsWith[Vocabulary.SIZE - 1_000]).isBetween(300, 700);
    assertThat(listingsWith[Vocabulary.SIZE - 5_000]).isBetween(30, 120);
  }

  @Test
  void writesAddOnlyNewListingsAndChangeOnlyLiveOnes() {
    var small = new Corpus(7, 1_000);
    var writes = new Writes(small);
    var live =
        LongStream.range(0, small.size()).boxed().collect(Collectors.toCollection(HashSet::new));
    for (long revision = 1; revision <= 20_000; revision++) {
      Write write = writes.write(revision);
      boolean applies =
          switch (write.kind()) {
            case ADD -> live.add(write.number());
            case EDIT -> live.contains(write.number());
            case DELETE -> live.remove(write.number());
          };
      assertThat(applies).as("%s", write).isTrue();
    }
    assertThat(live).hasSize(1_000);
  }

  @Test
  void onlyTheUnrepeatedMixNeverRepeats() {
    assertThat(distinctOf(Mix.UNREPEATED, 50_000)).isEqualTo(50_000);
    assertThat(distinctOf(Mix.FULL, 50_000)).isBetween(25_000L, 48_000L);
  }

  private long distinctOf(Mix mix, int count) {
    var searches = new Searches(corpus, mix, 1);
    return LongStream.range(0, count).mapToObj(n -> searches.search(n).json()).distinct().count();
  }
}
