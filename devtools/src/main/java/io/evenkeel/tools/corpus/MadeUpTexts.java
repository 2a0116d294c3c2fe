package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Dice.Purpose;
import java.util.function.Supplier;

/**
 * Invents texts. A third of each description is its employer's boilerplate, and some listings come
 * in uploads of near-copies.
 */
record MadeUpTexts(int words) implements Author {
  private static final int UPLOAD_SIZE = 50;
  private static final int UPLOAD_PERCENT = 15;

  MadeUpTexts {
    if (words < 10 || words > 10_000) {
      throw new IllegalArgumentException("a made-up listing needs 10 to 10,000 words");
    }
  }

  @Override
  public Spelling spelling() {
    return Vocabulary.SPELLING;
  }

  @Override
  public Draft draft(long seed, long number, long revision) {
    var upload = new Dice(seed, Purpose.UPLOAD, number / UPLOAD_SIZE);
    Dice text = upload.percent(UPLOAD_PERCENT) ? upload : new Dice(seed, Purpose.TEXT, number);
    int employer = Corpus.drawEmployer(text);
    var house = new Dice(seed, Purpose.EMPLOYER, employer);
    int houseCategory = Topic.drawCategory(house);
    Topic topic = text.percent(70) ? Topic.drawIn(houseCategory, text) : Topic.draw(text);
    int[] title = Prose.title(topic, text);
    long bodyNumber = text.bits();
    int bodyWords = around(words - words / 3, text);
    int length = bodyWords + around(words / 3, house);
    Supplier<int[]> describe =
        () -> {
          int[] description = new int[length];
          Prose.body(description, bodyWords, topic, new Dice(seed, Purpose.BODY, bodyNumber));
          var edit = new Dice(seed + revision, Purpose.RETOUCH, number);
          Prose.retouch(description, bodyWords, edit, Vocabulary::draw);
          Prose.boilerplate(description, bodyWords, new Dice(seed, Purpose.BOILERPLATE, employer));
          return description;
        };
    return new Draft(employer, topic, title, new Lazy<>(describe), text);
  }

  private static int around(int mean, Dice dice) {
    return (int) Math.round(mean * (1 + 0.3 * dice.bell()));
  }
}
