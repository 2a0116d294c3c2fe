package io.evenkeel.index.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.SmallIndex;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.junit.jupiter.api.Test;

class TrunkTest {
  private final Random random = new Random(1);

  @Test
  void postingsAgreeWithTheTextsAfterEveryOneOfManyFolds() {
    LiveSegment base = SmallIndex.folded(titles(5000, "w")).getFirst();
    for (int fold = 0; fold < 6; fold++) {
      int number = title(base).find(new BytesRef("w200"));
      // In turn the vocabulary shrinks and grows.
      base = fold(base.without(_ -> random.nextInt(50) == 0), titles(fold % 2 * 300, "w"));

      assertThat(title(base).find(new BytesRef("w200"))).isEqualTo(number);
      assertThat(postings(title(base))).isEqualTo(fromTexts(title(base)));
    }
  }

  @Test
  void termsAreNumberedAfreshOnceOthersAreTheCommonest() {
    LiveSegment base = fold(SmallIndex.folded(titles(1000, "w")).getFirst(), titles(400, "v"));

    assertThat(title(base).phrases().isPaired(title(base).find(new BytesRef("v1")))).isTrue();
    assertThat(postings(title(base))).isEqualTo(fromTexts(title(base)));
  }

  /** One title in a hundred has a word more often than a posting can say. */
  private List<LiveSegment> titles(int count, String prefix) {
    String[] titles = new String[count];
    for (int i = 0; i < count; i++) {
      titles[i] =
          IntStream.range(0, random.nextInt(20))
                  .mapToObj(_ -> prefix + (int) Math.pow(1e5, random.nextDouble()))
                  .collect(Collectors.joining(" "))
              + (prefix + "2 ").repeat(i % 100 == 0 ? 90 : 0);
    }
    return SmallIndex.ofTitles(titles);
  }

  private static LiveSegment fold(LiveSegment base, List<LiveSegment> deltas) {
    var sources = new ArrayList<>(deltas);
    sources.add(base);
    return SmallIndex.folded(sources).getFirst();
  }

  private static TermField title(LiveSegment base) {
    return base.segment().terms("title");
  }

  /** For each term and pair, each slot's presence. */
  private static Map<String, Map<Integer, Integer>> postings(TermField field) {
    Map<String, Map<Integer, Integer>> all = new TreeMap<>();
    var buffer = new Postings.Buffer();
    PhraseIndex phrases = field.phrases();
    for (int first = 0; first < field.size(); first++) {
      all.put(name(field, first), presences(field, field.postings(first, buffer)));
      for (int second = 0; phrases.isPaired(first) && phrases.isPaired(second); second++) {
        Postings pair = phrases.pair(first, second, buffer);
        if (pair != null) {
          all.put(name(field, first) + " " + name(field, second), presences(field, pair));
        }
      }
    }
    return all;
  }

  private static Map<Integer, Integer> presences(TermField field, Postings postings) {
    var found = new Slots(field.slots());
    postings.match(Slots.range(0, field.slots()), found);
    int[] slots = IntStream.range(0, field.slots()).filter(slot -> found.has(slot) != 0).toArray();
    int[] presences = new int[slots.length + 64];
    postings.presences(slots, slots.length, presences);
    return IntStream.range(0, slots.length)
        .boxed()
        .collect(Collectors.toMap(i -> slots[i], i -> presences[i]));
  }

  private static Map<String, Map<Integer, Integer>> fromTexts(TermField field) {
    Map<String, Map<Integer, Integer>> all = new TreeMap<>();
    for (int slot = 0; slot < field.slots(); slot++) {
      IntsRef tokens = field.tokens(slot, new TokenBuffer());
      List<String> keys = new ArrayList<>();
      for (int at = 0; at < tokens.length && tokens.ints[at] >= 0; at++) {
        keys.add(name(field, tokens.ints[at]));
        if (at > 0 && field.phrases().isPaired(Math.max(tokens.ints[at - 1], tokens.ints[at]))) {
          keys.add(name(field, tokens.ints[at - 1]) + " " + name(field, tokens.ints[at]));
        }
      }
      for (String key : keys) {
        int presence = Postings.presence(Collections.frequency(keys, key), field.norm(slot));
        all.computeIfAbsent(key, _ -> new TreeMap<>()).put(slot, presence);
      }
    }
    return all;
  }

  private static String name(TermField field, int number) {
    return field.term(number, new BytesRefBuilder()).utf8ToString();
  }
}
