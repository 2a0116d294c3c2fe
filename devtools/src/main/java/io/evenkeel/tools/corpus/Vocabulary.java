package io.evenkeel.tools.corpus;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * 200,000 words by rank: everyday words of job adverts first, trade words scattered over the next
 * few thousand ranks, and pronounceable made-up words for the rest. All are plain lower-case
 * letters, so a standard analyzer turns each into exactly one term.
 */
public final class Vocabulary {
  public static final int SIZE = 200_000;

  private static final int FIRST_TRADE_RANK = 1_000;
  private static final int TRADE_RANK_STEP = 12;
  private static final Pattern WORD = Pattern.compile("[a-z]+");
  private static final List<String> ONSETS = split("b c d f g h l m n p r s t v br cl pr st tr gr");
  private static final List<String> VOWELS = split("a e i o u");
  private static final List<String> ENDINGS = split("n r l s t x nt ng st ry ble tor nce ted");

  private static final Map<String, Integer> RANKS = new HashMap<>();
  private static final String[] WORDS = rankWords();
  private static final Zipf FREQUENCIES = new Zipf(SIZE, 1.0);

  public static final Spelling SPELLING = new Spelling(List.of(WORDS));

  private Vocabulary() {}

  public static String word(int rank) {
    return WORDS[rank];
  }

  /** The ranks of the words in a text, all of which must be in the vocabulary. */
  public static int[] ranks(String text) {
    return split(text).stream().mapToInt(Vocabulary::rank).toArray();
  }

  static String capitalized(int rank) {
    return Character.toUpperCase(WORDS[rank].charAt(0)) + WORDS[rank].substring(1);
  }

  static int draw(Dice dice) {
    return FREQUENCIES.draw(dice);
  }

  private static int rank(String word) {
    Integer rank = RANKS.get(word);
    if (rank == null) {
      throw new IllegalArgumentException("not in the vocabulary: " + word);
    }
    return rank;
  }

  private static List<String> split(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group).toList();
  }

  private static String[] rankWords() {
    var words = new String[SIZE];
    Set<String> taken = new LinkedHashSet<>(split(BundledLists.text("common-words.txt")));
    taken.addAll(split(BundledLists.text("phrases.txt")));
    int rank = 0;
    for (String word : taken) {
      words[rank++] = word;
    }
    rank = FIRST_TRADE_RANK;
    for (String word : split(BundledLists.text("trades.txt"))) {
      if (taken.add(word)) {
        words[rank] = word;
        rank += TRADE_RANK_STEP;
      }
    }
    var dice = new Dice(0, Dice.Purpose.WORDS, 0);
    for (rank = 0; rank < SIZE; rank++) {
      if (words[rank] == null) {
        words[rank] = invent(dice, rank < 10_000 ? 2 : 3, taken);
      }
      RANKS.put(words[rank], rank);
    }
    return words;
  }

  private static String invent(Dice dice, int syllables, Set<String> taken) {
    while (true) {
      var word = new StringBuilder();
      for (int i = 0; i < syllables; i++) {
        word.append(dice.oneOf(ONSETS)).append(dice.oneOf(VOWELS));
      }
      String made = word.append(dice.oneOf(ENDINGS)).toString();
      if (taken.add(made)) {
        return made;
      }
    }
  }
}
