package io.evenkeel.query.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.junit.jupiter.api.Test;

class RegexpBuilderTest {
  @SuppressWarnings("deprecation")
  private static final int SYNTAX = RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT;

  private static final int LIMIT = Operations.DEFAULT_DETERMINIZE_WORK_LIMIT;
  private static final List<String> LEAVES =
      List.of("a", "B", "ab", ".", "[a-c]", "[^a]", "\\d", "()", "#", "@", "<8-12>", "\"a*\"");

  private final Random random = new Random(1);

  @Test
  void itAcceptsWhatLucenesOwnAutomatonDoes() {
    for (int i = 0; i < 5_000; i++) {
      String pattern = pattern(random.nextInt(4));
      int matching = random.nextBoolean() ? RegExp.CASE_INSENSITIVE : 0;
      Automaton expected = new RegExp(pattern, SYNTAX, matching).toAutomaton();

      Automaton built = new RegexpBuilder().build(pattern, SYNTAX, matching);

      assertThat(built.isDeterministic()).as(pattern).isTrue();
      assertThat(includes(built, expected) && includes(expected, built)).as(pattern).isTrue();
    }
  }

  @Test
  void longListsOfWordsAreWithinItsAllowance() {
    Automaton anywhere = new RegexpBuilder().build(".*" + words(50) + ".*", SYNTAX, 0);
    Automaton atTheStart = new RegexpBuilder().build(words(200) + ".*", SYNTAX, 0);

    assertThat(Operations.run(anywhere, "a " + word(49) + " b")).isTrue();
    assertThat(Operations.run(atTheStart, word(199) + " b")).isTrue();
  }

  private static String words(int count) {
    return IntStream.range(0, count)
        .mapToObj(RegexpBuilderTest::word)
        .collect(Collectors.joining("|", "(", ")"));
  }

  private static String word(int number) {
    return new Random(number)
        .ints(8, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static boolean includes(Automaton all, Automaton some) {
    return Operations.isEmpty(Operations.minus(some, all, LIMIT));
  }

  private String pattern(int depth) {
    if (depth == 0) {
      return LEAVES.get(random.nextInt(LEAVES.size()));
    }
    String part = "(" + pattern(depth - 1) + ")";
    int least = random.nextInt(3);
    return switch (random.nextInt(9)) {
      case 0 -> part + "|" + pattern(depth - 1);
      case 1 -> part + "&" + pattern(depth - 1);
      case 2 -> part + "?";
      case 3 -> part + "*";
      case 4 -> "~" + part;
      case 5 -> part + "{" + least + ",}";
      case 6 -> part + "{" + least + "," + (least + random.nextInt(3)) + "}";
      default -> part + pattern(depth - 1);
    };
  }
}
