package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Wish;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WishTreeTest {
  private static final List<String> STEPS = List.of("a", "b", "ab", "ba", "c", "a*", "*b", "*");

  @Test
  void itFindsWhatTryingEveryPairFinds() {
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      List<Wish> shared = someWishes(random);
      List<Wish> own = Stream.concat(shared.stream(), someWishes(random).stream()).toList();
      List<Wish> other = Stream.concat(shared.stream(), someWishes(random).stream()).toList();

      assertThat(new WishTree(own).contradicts(new WishTree(other)))
          .as("%s and %s", own, other)
          .isEqualTo(somePairContradicts(own, other));
    }
  }

  /** There are too many pairs to try in a test's lifetime. */
  @ParameterizedTest
  @CsvSource({"a#, a#, 1, false", "a#, b#, 2, false", "a#, a#, 2, true", "*a#, *a#, 2, true"})
  void largeRequestsAreCompared(String own, String other, int otherValue, boolean contradicts) {
    assertThat(aliases(own, 1).contradicts(aliases(other, otherValue))).isEqualTo(contradicts);
  }

  @Test
  void manyPatternsCountAsOneThatFitsAll() {
    assertThat(aliases("a#*", 1).contradicts(aliases("b#", 2))).isTrue();
    assertThat(aliases("a#*", 1).contradicts(aliases("b#", 1))).isFalse();
  }

  private static WishTree aliases(String name, int value) {
    return new WishTree(
        IntStream.range(0, 100_000)
            .mapToObj(i -> new Wish(List.of("alias", name.replace("#", "" + i)), value))
            .toList());
  }

  private static List<Wish> someWishes(Random random) {
    return Stream.generate(
            () ->
                new Wish(
                    random
                        .ints(1 + random.nextInt(3), 0, STEPS.size())
                        .mapToObj(STEPS::get)
                        .toList(),
                    random.nextInt(3)))
        .limit(random.nextInt(3))
        .toList();
  }

  private static boolean somePairContradicts(List<Wish> own, List<Wish> other) {
    for (Wish one : own) {
      for (Wish two : other) {
        if (one.value() != two.value()
            && !(other.contains(one) && own.contains(two))
            && IntStream.range(0, Math.min(one.path().size(), two.path().size()))
                .allMatch(i -> Wish.mayMeet(one.path().get(i), two.path().get(i)))) {
          return true;
        }
      }
    }
    return false;
  }
}
