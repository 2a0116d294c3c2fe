package io.evenkeel.tools.corpus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An occupation, and the words that its listings favour: its trade's skills, then its jargon. */
final class Topic {
  private static final int PER_CATEGORY = 8;
  private static final int WORDS = 400;
  private static final List<String> LEVELS = List.of(" I", " II", " III");
  private static final List<String[]> TRADES =
      BundledLists.text("trades.txt").lines().map(line -> line.split(": ", -1)).toList();
  private static final Zipf CATEGORY_SHARES = new Zipf(TRADES.size(), 0.6);
  private static final Zipf OCCUPATION_SHARES = new Zipf(PER_CATEGORY, 0.9);
  private static final Zipf WORD_SHARES = new Zipf(WORDS, 0.7);
  private static final List<Topic> ALL = readAll();

  static final List<String> CATEGORIES = TRADES.stream().map(trade -> trade[0]).toList();

  static final List<String> SPECIALTIES =
      ALL.stream()
          .flatMap(
              topic ->
                  LEVELS.stream().map(level -> Vocabulary.SPELLING.text(topic.occupation) + level))
          .toList();

  final int category;
  final int[] occupation;
  final int typicalSalary;
  private final int[] words = new int[WORDS];
  private final int skillCount;
  private final int number;

  private Topic(int number, int[] occupation, int[] skills, Dice dice) {
    this.number = number;
    category = number / PER_CATEGORY;
    this.occupation = occupation;
    typicalSalary = 30_000 + dice.below(40_000) + (dice.percent(25) ? dice.below(90_000) : 0);
    skillCount = skills.length;
    Arrays.setAll(words, i -> i < skills.length ? skills[i] : 500 + dice.below(i * 100));
  }

  private static List<Topic> readAll() {
    var topics = new ArrayList<Topic>();
    for (int category = 0; category < TRADES.size(); category++) {
      int[] skills = Vocabulary.ranks(TRADES.get(category)[2]);
      for (String occupation : TRADES.get(category)[1].split(", ", -1)) {
        var dice = new Dice(0, Dice.Purpose.TOPIC, topics.size());
        topics.add(new Topic(topics.size(), Vocabulary.ranks(occupation), skills, dice));
      }
    }
    return List.copyOf(topics);
  }

  static int drawCategory(Dice dice) {
    return CATEGORY_SHARES.draw(dice);
  }

  static Topic draw(Dice dice) {
    return drawIn(drawCategory(dice), dice);
  }

  static Topic drawIn(int category, Dice dice) {
    return ALL.get(category * PER_CATEGORY + OCCUPATION_SHARES.draw(dice));
  }

  int drawSpecialty(Dice dice) {
    return number * LEVELS.size() + dice.below(LEVELS.size());
  }

  int drawWord(Dice dice) {
    return words[WORD_SHARES.draw(dice)];
  }

  int drawSkill(Dice dice) {
    int roll = dice.below(skillCount);
    return words[Math.min(roll, dice.below(skillCount))];
  }
}
