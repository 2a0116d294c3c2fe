package io.evenkeel.query.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedAnswersTest {
  private static final List<String> TEXTS =
      List.of("", "\0", "a", "a\0", "ab", "é", "\uffff", "😀");
  private static final Plan COUNT = Plan.of(Node.ALL, 0);

  /** A node that answers, with the copy of its glossary that its asker holds. */
  private static final class Peer {
    Glossary glossary = new Glossary();
    PeerGlossary copy = new PeerGlossary();
    int supplementBytes;

    AnswerMerger.Input answer(Plan plan, Consumer<AnswerWriter> index) {
      glossary = glossary.orFresh();
      var writer = new AnswerWriter(glossary);
      writer.begin(plan);
      index.accept(writer);
      writer.end();
      return send(writer.finish());
    }

    AnswerMerger.Input send(PackedAnswers answers) {
      Glossary.Supplement supplement = answers.supplement(copy.known());
      supplementBytes = supplement.values().length;
      copy = copy.with(supplement);
      return new AnswerMerger.Input(answers.bytes(), copy);
    }
  }

  private final AnswerMerger router = new AnswerMerger();

  @Test
  void mergingInAnyGroupingGivesTheBestHitsAndEverySum() {
    var relay = new AnswerMerger();
    var asRelay = new Peer();
    List<Peer> peers = Stream.generate(Peer::new).limit(6).toList();
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      Plan plan = plan(random);
      List<Partial> parts = peers.stream().map(_ -> partial(plan, random)).toList();
      List<AnswerMerger.Input> inputs = new ArrayList<>();
      for (int i = 0; i < peers.size(); i++) {
        Partial part = parts.get(i);
        inputs.add(peers.get(i).answer(plan, writer -> writer.write(part)));
      }
      int[] most = {plan.topN()};
      List<AnswerMerger.Input> relayed = inputs.subList(0, 3);
      AnswerMerger.Input fromRelay = asRelay.send(relay.merge(relayed, most));
      relayed.clear();
      inputs.add(fromRelay);

      Partial merged = router.merge(inputs, most).read(0, plan);

      assertThat(merged.hits())
          .as("seed " + seed)
          .isEqualTo(
              parts.stream()
                  .flatMap(part -> part.hits().stream())
                  .sorted(Hit.order(plan))
                  .limit(plan.topN())
                  .toList());
      assertThat(sums(List.of(merged))).as("seed " + seed).isEqualTo(sums(parts));
    }
  }

  @Test
  void hitsEndWhereARunWithMoreToComeEnds() {
    Plan two = Plan.of(Node.ALL, 2);
    var cutShort = new Partial(5, List.of(hit("a", 9), hit("c", 7)), List.of());
    var whole = new Partial(2, List.of(hit("b", 8), hit("d", 6)), List.of());

    PackedAnswers merged =
        router.merge(
            Stream.of(cutShort, whole)
                .map(part -> new Peer().answer(two, writer -> writer.write(part)))
                .toList(),
            new int[] {10});

    assertThat(merged.read(0, two).hits()).map(Hit::id).containsExactly("a", "b", "c");
    assertThat(merged.hasMore(0)).isTrue();
  }

  @Test
  void aValueTravelsAsTextOnceAndAFullGlossaryIsReplaced() {
    var peer = new Peer();
    assertThat(keysThrough(peer, List.of("nurse"))).containsExactly("nurse");
    assertThat(keysThrough(peer, List.of("nurse"))).containsExactly("nurse");
    assertThat(peer.supplementBytes).isZero();

    List<String> many = IntStream.range(0, 70_000).mapToObj(Integer::toString).toList();
    assertThat(keysThrough(peer, many)).isEqualTo(many);
    assertThat(keysThrough(peer, List.of("7", "nurse"))).containsExactly("7", "nurse");
    assertThat(peer.copy.known().count()).isEqualTo(2);
  }

  @Test
  void aNewAskerGetsWhatItNeedsAtOnceAndALargeGlossaryInInstalments() {
    var peer = new Peer();
    var _ = keysThrough(peer, IntStream.range(0, 40_000).mapToObj(i -> "employer " + i).toList());
    peer.copy = new PeerGlossary();

    for (int reply = 0; reply < 200; reply++) {
      List<String> keys = List.of("employer " + (39_999 - 7 * reply), "employer 3", "new " + reply);
      assertThat(keysThrough(peer, keys)).isEqualTo(keys);
      assertThat(peer.supplementBytes).isLessThan(5_000);
    }
    assertThat(peer.copy.known().count()).isEqualTo(40_200);
  }

  @Test
  void aPlanThatFailsOnOneNodeFailsAlone() {
    List<AnswerMerger.Input> inputs = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      var writer = new AnswerWriter(new Glossary());
      for (int plan = 0; plan < 2; plan++) {
        writer.begin(COUNT);
        writer.total(5);
        if (node == 1 && plan == 0) {
          writer.fail(ApiException.badRequest("too many buckets"));
        } else {
          writer.end();
        }
      }
      inputs.add(new Peer().send(writer.finish()));
    }

    PackedAnswers merged = router.merge(inputs, new int[2]);

    assertThatThrownBy(() -> merged.read(0, COUNT)).hasMessage("too many buckets");
    assertThat(merged.read(merged.offsets(2)[1], COUNT).total()).isEqualTo(15);
  }

  @Test
  void anEmptyAnswerIsAFewBytes() {
    assertThat(new Peer().answer(Plan.of(Node.ALL, 10), _ -> {}).answers()).hasSize(5);
  }

  private List<String> keysThrough(Peer peer, List<String> keys) {
    AnswerMerger.Input input =
        peer.answer(
            COUNT,
            writer -> {
              writer.terms(keys.size(), 0, 0, false);
              keys.forEach(key -> writer.term(FacetValue.of(key), 1));
            });
    Partial merged = router.merge(List.of(input), new int[1]).read(0, COUNT);
    return ((AggPartial.Terms) merged.aggs().getFirst()).keys();
  }

  private static Hit hit(String id, float score) {
    return new Hit(id, 0, 1, 1, 0, score, List.of());
  }

  private static Plan plan(Random random) {
    List<SortKey> sort = new ArrayList<>();
    for (int keys = random.nextInt(3); keys > 0; keys--) {
      sort.add(
          random.nextBoolean()
              ? new SortKey.Numeric("n", random.nextBoolean(), false, 0)
              : new SortKey.Keyword("k", random.nextBoolean(), false, random.nextBoolean()));
    }
    return new Plan(
        Node.ALL, null, sort, List.of(), random.nextInt(12), random.nextBoolean(), List.of());
  }

  private static Partial partial(Plan plan, Random random) {
    int total = random.nextInt(15);
    List<Hit> hits =
        Stream.generate(
                () ->
                    new Hit(
                        TEXTS.get(random.nextInt(TEXTS.size())) + random.nextLong(),
                        random.nextInt(3) - 1,
                        random.nextLong(1L << 40),
                        random.nextLong(1L << 40),
                        random.nextInt(2000),
                        plan.scored() ? random.nextInt(4) - 1.5f : Float.NaN,
                        plan.sort().stream().map(key -> value(key, random)).toList()))
            .limit(total)
            .sorted(Hit.order(plan))
            .limit(plan.topN())
            .toList();
    return new Partial(total, hits, total == 0 ? List.of() : results(random, 2));
  }

  private static SortValue value(SortKey key, Random random) {
    int pick = random.nextInt(TEXTS.size() + 1);
    if (key instanceof SortKey.Keyword keyword) {
      return pick == TEXTS.size() ? keyword.missing() : SortValue.of(TEXTS.get(pick));
    }
    return SortValue.of((pick - 4L) * (Long.MAX_VALUE / 4));
  }

  private static List<AggPartial> results(Random random, int depth) {
    List<String> keys = TEXTS.stream().filter(_ -> random.nextInt(3) == 0).toList();
    long[] counts = random.longs(3, 0, 3).toArray();
    List<List<AggPartial>> byKey = new ArrayList<>();
    List<List<AggPartial>> byPlace = new ArrayList<>();
    if (depth > 0) {
      keys.forEach(_ -> byKey.add(results(random, depth - 1)));
      for (long count : counts) {
        byPlace.add(count == 0 ? List.of() : results(random, depth - 1));
      }
    }
    long[] keyCounts =
        random
            .longs(keys.size(), 0, 1L << 50)
            .map(count -> 1 + (count >> random.nextInt(51)))
            .toArray();
    return List.of(
        new AggPartial.Terms(keys, keyCounts, byKey, random.nextInt(9), random.nextInt(9)),
        new AggPartial.Stats(1, 2, 2, random.nextInt(9)),
        new AggPartial.Buckets(counts, byPlace));
  }

  /** Every number in the answers, added up by its path. */
  private static Map<String, Long> sums(List<Partial> parts) {
    Map<String, Long> sums = new TreeMap<>();
    for (Partial part : parts) {
      sums.merge("total", part.total(), Long::sum);
      add(sums, "", part.aggs());
    }
    return sums;
  }

  private static void add(Map<String, Long> sums, String path, List<AggPartial> results) {
    for (AggPartial result : results) {
      switch (result) {
        case AggPartial.Summary stats ->
            sums.merge(path + "/sum", (long) ((AggPartial.Stats) stats).sum(), Long::sum);
        case AggPartial.Buckets all ->
            add(sums, path + "/place", List.of("0", "1", "2"), all.counts(), all.subs());
        case AggPartial.Terms all -> {
          assertThat(all.keys()).doesNotHaveDuplicates();
          sums.merge(path + "/other", all.otherCount(), Long::sum);
          sums.merge(path + "/error", all.errorBound(), Long::sum);
          add(sums, path + "/key", all.keys(), all.counts(), all.subs());
        }
      }
    }
  }

  private static void add(
      Map<String, Long> sums,
      String path,
      List<String> keys,
      long[] counts,
      List<List<AggPartial>> subs) {
    for (int i = 0; i < counts.length; i++) {
      sums.merge(path + keys.get(i), counts[i], Long::sum);
      add(sums, path + keys.get(i), subs.isEmpty() ? List.of() : subs.get(i));
    }
  }
}
