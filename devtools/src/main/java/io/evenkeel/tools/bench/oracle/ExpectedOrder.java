package io.evenkeel.tools.bench.oracle;

import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Search.Fields;
import io.evenkeel.tools.corpus.Search.Match;
import io.evenkeel.tools.corpus.Search.Text;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The key that orders a search's hits. For relevance it is BM25 over the corpus as loaded. */
final class ExpectedOrder {
  private static final double K1 = 1.2;
  private static final double B = 0.75;

  // Engines round lengths, count deleted listings, and may count words per shard or on a delay.
  // That moves the weight of a rare word most.
  private static final double TOLERANCE = 0.10;
  private static final double RARE_WORD_TOLERANCE = 0.35;
  private static final int RARE_BELOW_LISTINGS = 1_000;

  /** A word that nearly every listing holds weighs almost nothing, and that little is noise. */
  private static final double NEGLIGIBLE_SCORE = 0.02;

  private final boolean excusesRareWords;
  private final Field title;
  private final Field description;

  private ExpectedOrder(int ranks, boolean excusesRareWords) {
    this.excusesRareWords = excusesRareWords;
    title = new Field(ranks);
    description = new Field(ranks);
  }

  static ExpectedOrder of(Corpus corpus) {
    return of(corpus, true);
  }

  static ExpectedOrder of(Corpus corpus, boolean excusesRareWords) {
    return LongStream.range(0, corpus.size())
        .parallel()
        .mapToObj(corpus::job)
        .collect(
            () -> new ExpectedOrder(corpus.spelling().size(), excusesRareWords),
            ExpectedOrder::add,
            ExpectedOrder::addAll);
  }

  /** Higher comes first. */
  double key(Search search, Candidate candidate) {
    return switch (search.order()) {
      case NEWEST -> (double) candidate.job().postedMillis();
      case SALARY -> candidate.job().salary();
      case RELEVANCE -> search.scored().stream().mapToDouble(text -> score(text, candidate)).sum();
    };
  }

  /** Whether a hit with the first key could rightly come before one with the second. */
  boolean mayPrecede(Search search, double first, double second) {
    if (search.order() != Search.Order.RELEVANCE) {
      return first >= second;
    }
    boolean rare = excusesRareWords && search.scored().stream().anyMatch(this::hasRare);
    return first + NEGLIGIBLE_SCORE >= second * (1 - (rare ? RARE_WORD_TOLERANCE : TOLERANCE));
  }

  private boolean hasRare(Text text) {
    return (text.fields() != Fields.DESCRIPTION && title.hasRare(text))
        || (text.fields() != Fields.TITLE && description.hasRare(text));
  }

  private double score(Text text, Candidate candidate) {
    double inTitle = candidate.titleMatches(text) ? title.score(text, candidate.title()) : 0;
    double inDescription =
        candidate.descriptionMatches(text) ? description.score(text, candidate.description()) : 0;
    return Math.max(
        (text.fields() == Fields.BOTH ? Search.TITLE_BOOST : 1) * inTitle, inDescription);
  }

  private void add(Advert job) {
    title.add(job.title());
    description.add(job.description());
  }

  private void addAll(ExpectedOrder other) {
    title.addAll(other.title);
    description.addAll(other.description);
  }

  private static final class Field {
    private final int[] listingsWith;
    private final int[] lastSeenIn;
    private int listings;
    private long words;

    Field(int ranks) {
      listingsWith = new int[ranks];
      lastSeenIn = new int[ranks];
    }

    void add(int[] text) {
      listings++;
      words += text.length;
      for (int word : text) {
        listingsWith[word] += lastSeenIn[word] == listings ? 0 : 1;
        lastSeenIn[word] = listings;
      }
    }

    void addAll(Field other) {
      listings += other.listings;
      words += other.words;
      Arrays.setAll(listingsWith, word -> listingsWith[word] + other.listingsWith[word]);
    }

    boolean hasRare(Text text) {
      return IntStream.of(text.words()).anyMatch(word -> listingsWith[word] < RARE_BELOW_LISTINGS);
    }

    double score(Text text, FieldText field) {
      double damping = K1 * (1 - B + B * field.length() * listings / words);
      double score = 0;
      for (int word : text.words()) {
        int count =
            text.match() == Match.PHRASE
                ? field.countPhrase(text.words())
                : field.countPhrase(word);
        score += rarity(word) * count / (count + damping);
      }
      return score;
    }

    private double rarity(int word) {
      int with = Math.max(1, listingsWith[word]);
      return Math.log(1 + (listings - with + 0.5) / (with + 0.5));
    }
  }
}
