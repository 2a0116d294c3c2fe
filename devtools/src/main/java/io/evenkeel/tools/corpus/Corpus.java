package io.evenkeel.tools.corpus;

import io.evenkeel.tools.corpus.Dice.Purpose;
import java.time.Duration;
import java.time.Instant;

/**
 * Seeded job listings. Listings 0 to {@code size - 1} were posted over the 60 days before a fixed
 * day, roughly in order; higher numbers are those that {@link Writes} adds later.
 */
public record Corpus(long seed, long size, Author author) {
  public static final int USUAL_WORDS = 400;

  static final long TODAY_MILLIS = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  static final long OLDEST_MILLIS = TODAY_MILLIS - 60 * DAY_MILLIS;

  /** Near-copies are numbered from here, far above anything that {@link Writes} adds. */
  private static final long FIRST_COPY = 1L << 60;

  private static final long COPIES_PER_BURST = 1 << 24;

  private static final Zipf EMPLOYERS = new Zipf(Keyword.EMPLOYER.names().size(), 0.8);
  private static final Zipf JOB_TYPES = new Zipf(Keyword.JOB_TYPE.names().size(), 1.8);

  public Corpus {
    if (size < 1) {
      throw new IllegalArgumentException("a corpus needs at least 1 listing");
    }
  }

  /** Made-up texts, whose descriptions have this many words on average. */
  public Corpus(long seed, long size, int words) {
    this(seed, size, new MadeUpTexts(words));
  }

  public Corpus(long seed, long size) {
    this(seed, size, USUAL_WORDS);
  }

  /** The value of {@code mappings} for an index of these listings. */
  public static String mapping() {
    return BundledLists.text("mapping.json");
  }

  /** The number of a listing whose text is nearly that of all others in its burst. */
  public static long nearCopy(long burst, long copy) {
    return FIRST_COPY + burst * COPIES_PER_BURST + copy % COPIES_PER_BURST;
  }

  public static boolean isNearCopy(long number) {
    return number >= FIRST_COPY;
  }

  public Spelling spelling() {
    return author.spelling();
  }

  /** A listing as first posted. */
  public Advert job(long number) {
    return job(number, 0);
  }

  /** A listing as write number {@code revision} leaves it: retouched, and at times re-posted. */
  public Advert job(long number, long revision) {
    var own = new Dice(seed, Purpose.LISTING, number);
    var edit = new Dice(seed + revision, Purpose.EDIT, number);
    long original = isNearCopy(number) ? number / COPIES_PER_BURST % size : number;
    // A near-copy's text is a revision of its original's.
    Author.Draft draft = author.draft(seed, original, revision + number - original);
    Topic topic = draft.topic;
    Dice text = draft.rest;
    int city = Place.draw(own);
    boolean reposted = revision > 0 && edit.percent(25);
    return new Advert(
        spelling(),
        number,
        revision,
        draft.title,
        draft.description,
        draft.employer,
        topic.category,
        topic.drawSpecialty(text),
        drawJobType(text),
        city,
        near(Place.ALL.get(city), own),
        text.percent(10),
        text.percent(65) ? salary(topic, edit) : 0,
        postedMillis(reposted ? size + Writes.addedBy(revision) : original, own));
  }

  static int drawEmployer(Dice dice) {
    return EMPLOYERS.draw(dice);
  }

  static int drawJobType(Dice dice) {
    return JOB_TYPES.draw(dice);
  }

  private static Point near(Place place, Dice dice) {
    return Point.of(place.latitude() + 0.05 * dice.bell(), place.longitude() + 0.06 * dice.bell());
  }

  private static int salary(Topic topic, Dice dice) {
    return 500 * (int) (topic.typicalSalary * (1 + 0.15 * dice.bell()) / 500);
  }

  /** Feeds deliver listings up to six hours late, so dates are not quite in order. */
  private long postedMillis(long position, Dice dice) {
    long onTime =
        OLDEST_MILLIS + (long) ((TODAY_MILLIS - OLDEST_MILLIS) * ((double) position / size));
    return (onTime - dice.belowLong(DAY_MILLIS / 4)) / 1_000 * 1_000;
  }
}
