package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Search.Fields;
import io.evenkeel.tools.corpus.Search.Match;
import io.evenkeel.tools.corpus.Search.Text;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The scored clauses of a search, in the words of the listing that its seeker hopes to find. */
record Wording(List<Text> must, List<Text> should) {
  static final Wording NONE = new Wording(List.of(), List.of());

  /** Short phrases are the usual ones. */
  private static final int[] PHRASE_LENGTHS = {2, 2, 2, 2, 3, 3, 3, 4, 5, 6};

  static Wording draw(Advert wanted, Dice dice) {
    int roll = dice.below(100);
    if (roll < 12) {
      return NONE;
    } else if (roll < 17) {
      return only(phrase(wanted, dice));
    } else if (roll < 18) {
      return new Wording(List.of(plain(wanted, dice), phrase(wanted, dice)), List.of());
    } else if (roll < 21) {
      return new Wording(List.of(plain(wanted, dice)), List.of(phrase(wanted, dice)));
    } else if (roll < 22) {
      return new Wording(List.of(), List.of(phrase(wanted, dice), phrase(wanted, dice)));
    } else if (roll < 27) {
      return only(new Text(fromTitle(wanted, dice), Match.ALL, Fields.TITLE));
    }
    return only(plain(wanted, dice));
  }

  static Wording only(Text text) {
    return new Wording(List.of(text), List.of());
  }

  boolean isEmpty() {
    return must.isEmpty() && should.isEmpty();
  }

  /** Words picked by position, so most are common. */
  static int[] fromDescription(Advert wanted, int count, Dice dice) {
    int[] words = new int[count];
    Arrays.setAll(words, _ -> dice.oneOf(wanted.description()));
    return distinct(words);
  }

  private static Text plain(Advert wanted, Dice dice) {
    int roll = dice.below(100);
    int[] words;
    if (roll < 40) {
      words = fromTitle(wanted, dice);
    } else if (roll < 60) {
      words = with(fromTitle(wanted, dice), dice.oneOf(wanted.description()));
    } else if (roll < 85) {
      words = with(fromDescription(wanted, 1 + dice.below(3), dice), rareWord(wanted, dice));
    } else if (roll < 92) {
      words = new int[] {rareWord(wanted, dice)};
    } else {
      words = fromDescription(wanted, 1 + dice.below(3), dice);
    }
    return new Text(words, dice.percent(20) ? Match.ANY : Match.ALL, Fields.BOTH);
  }

  private static Text phrase(Advert wanted, Dice dice) {
    boolean inTitle = dice.percent(15) && wanted.title().length > 1;
    int[] source = inTitle ? wanted.title() : wanted.description();
    Fields fields = inTitle || dice.percent(30) ? Fields.BOTH : Fields.DESCRIPTION;
    return new Text(run(source, dice.oneOf(PHRASE_LENGTHS), dice), Match.PHRASE, fields);
  }

  private static int[] fromTitle(Advert wanted, Dice dice) {
    return distinct(run(wanted.title(), 1 + dice.below(3), dice));
  }

  /** The rarest of three words of the description. */
  private static int rareWord(Advert wanted, Dice dice) {
    return IntStream.of(fromDescription(wanted, 3, dice)).max().orElseThrow();
  }

  /** So many words in a row, or the whole text if it is shorter. */
  private static int[] run(int[] text, int length, Dice dice) {
    int taken = Math.min(length, text.length);
    int start = dice.below(text.length - taken + 1);
    return Arrays.copyOfRange(text, start, start + taken);
  }

  private static int[] with(int[] words, int another) {
    int[] all = Arrays.copyOf(words, words.length + 1);
    all[words.length] = another;
    return distinct(all);
  }

  private static int[] distinct(int[] words) {
    return IntStream.of(words).distinct().toArray();
  }
}
