package io.evenkeel.tools.corpus;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Writes titles and descriptions. */
final class Prose {
  private static final List<int[]> PHRASES =
      BundledLists.text("phrases.txt").lines().map(Vocabulary::ranks).toList();
  private static final Zipf PHRASE_SHARES = new Zipf(PHRASES.size(), 0.8);
  private static final int[] GRADES =
      Vocabulary.ranks(
          "senior lead junior associate staff seasonal night trainee bilingual remote");
  private static final Zipf GRADE_SHARES = new Zipf(GRADES.length, 1.0);

  private Prose() {}

  private static int[] drawPhrase(Dice dice) {
    return PHRASES.get(PHRASE_SHARES.draw(dice));
  }

  private static int drawGrade(Dice dice) {
    return GRADES[GRADE_SHARES.draw(dice)];
  }

  /** Such as "Senior Registered Nurse Oncology". */
  static int[] title(Topic topic, Dice dice) {
    var title = IntStream.builder();
    if (dice.percent(35)) {
      title.add(drawGrade(dice));
    }
    Arrays.stream(topic.occupation).forEach(title);
    if (dice.percent(45)) {
      title.add(topic.drawSkill(dice));
    }
    if (dice.percent(25)) {
      title.add(topic.drawWord(dice));
    }
    if (dice.percent(10)) {
      Arrays.stream(drawPhrase(dice)).forEach(title);
    }
    return title.build().toArray();
  }

  /** Fills the start of a description, up to {@code end}, with the text about the job itself. */
  static void body(int[] text, int end, Topic topic, Dice dice) {
    int at = put(text, 0, end, topic.occupation);
    while (at < end) {
      int roll = dice.below(1_000);
      if (roll < 730) {
        text[at++] = Vocabulary.draw(dice);
      } else if (roll < 980) {
        text[at++] = topic.drawWord(dice);
      } else if (roll < 994) {
        at = put(text, at, end, drawPhrase(dice));
      } else {
        Topic named = roll < 998 ? topic : Topic.drawIn(topic.category, dice);
        at = put(text, at, end, named.occupation);
      }
    }
  }

  /** Fills a description from {@code start} on with what an employer says in every listing. */
  static void boilerplate(int[] text, int start, Dice dice) {
    int at = start;
    while (at < text.length) {
      if (dice.percent(3)) {
        at = put(text, at, text.length, drawPhrase(dice));
      } else {
        text[at++] = Vocabulary.draw(dice);
      }
    }
  }

  /** Replaces a few of the first {@code end} words. */
  static void retouch(int[] text, int end, Dice dice, ToIntFunction<Dice> anyWord) {
    for (int i = 0; i <= end / 50; i++) {
      text[dice.below(end)] = anyWord.applyAsInt(dice);
    }
  }

  private static int put(int[] text, int at, int end, int[] words) {
    int length = Math.min(words.length, end - at);
    System.arraycopy(words, 0, text, at, length);
    return at + length;
  }
}
