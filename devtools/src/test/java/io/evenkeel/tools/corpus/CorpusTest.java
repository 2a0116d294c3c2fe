package io.evenkeel.tools.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenkeel.tools.corpus.Searches.Mix;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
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
      Advert job = corpus.job(number);
      var json = new ObjectMapper().readTree(job.json());
      assertThat(Vocabulary.ranks(json.get("title").asText())).isEqualTo(job.title());
      assertThat(Vocabulary.ranks(json.get("description").asText())).isEqualTo(job.description());
      assertThat(json.at("/location/lat").asDouble()).isEqualTo(job.location().latitude());
    }
  }

  @Test
  void wordsAreSpreadLikeThoseOfRealListings() {
    List<Advert> jobs = LongStream.range(0, corpus.size()).mapToObj(corpus::job).toList();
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
    assertThat(distinctOf(Mix.FULL, 50_000)).isBetween(45_000L, 49_900L);
  }

  @Test
  void aboutAThirdOfTheRepeatedMixRepeats() {
    assertThat(1 - distinctOf(Mix.REPEATED, 600_000) / 600_000.0).isBetween(0.28, 0.35);
  }

  @Test
  void aTenthOfSearchesHavePhrasesOfTwoToSixWordsThatAreMostlyNew() {
    var searches = new Searches(corpus, Mix.FULL, 1);
    List<Search> withPhrases =
        LongStream.range(0, 20_000)
            .mapToObj(searches::search)
            .filter(search -> search.shape().contains("PHRASE"))
            .toList();
    List<String> phrases =
        withPhrases.stream()
            .flatMap(search -> search.scored().stream())
            .filter(text -> text.match() == Search.Match.PHRASE)
            .map(text -> corpus.spelling().text(text.words()))
            .toList();

    assertThat(withPhrases).hasSizeBetween(1_800, 2_200).anyMatch(each -> !each.should().isEmpty());
    assertThat(phrases.stream().map(phrase -> phrase.split(" ", -1).length))
        .containsOnly(2, 3, 4, 5, 6);
    assertThat(new HashSet<>(phrases)).hasSizeGreaterThan(phrases.size() * 8 / 10);
  }

  @Test
  void realTextsKeepTheirWordsAndLaterCopiesDifferALittle() throws IOException {
    var texts =
        new RealTexts(
            List.of(
                new RealTexts.Original(
                    "Infirmière (nuit)", "A driver's \"licence\", 調理 and 3.5 years."),
                new RealTexts.Original("No words", "…"),
                new RealTexts.Original("Cook", "Soup and bread and more. ".repeat(40))));
    var real = new Corpus(7, 100, texts);

    var first = new ObjectMapper().readTree(real.job(0).json());
    assertThat(first.get("title").asText()).isEqualTo("Infirmière Nuit");
    assertThat(first.get("description").asText()).isEqualTo("A drivers licence 調 理 and 35 years.");
    assertThat(real.spelling().word(0)).isEqualTo("and");
    assertThat(real.job(3).title()).isEqualTo(real.job(1).title());
    assertThat(real.job(3).description()).hasSize(200).isNotEqualTo(real.job(1).description());
    for (int number = 0; number < 500; number++) {
      String search = new Searches(real, Mix.FULL, 1).search(number).json();
      assertThat(new ObjectMapper().readTree(search).has("query")).isTrue();
    }
  }

  /** Figures from different releases compare only while this holds. */
  @Test
  void theBenchmarkIsFrozen() {
    var searches = new Searches(corpus, Mix.FULL, 1);
    var checksum = new CRC32();
    for (int number = 0; number < 2_000; number++) {
      checksum.update(corpus.job(number, number % 3).json());
      checksum.update(searches.search(number).json().getBytes(UTF_8));
    }
    assertThat(checksum.getValue()).isEqualTo(2_972_106_784L);
  }

  private long distinctOf(Mix mix, int count) {
    var searches = new Searches(corpus, mix, 1);
    return LongStream.range(0, count).mapToObj(n -> searches.search(n).json()).distinct().count();
  }
}
