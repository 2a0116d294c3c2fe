package io.evenkeel.query;

/**
 * What a query's scores rest on, besides its text and the listings. Facets and suggesters have no
 * part in it, so pages may differ in those.
 *
 * @param newestField the mapping version that added the newest of its fields. A new field can
 *     change every score, as by counting a word that the other fields drop
 * @param weighsTerms whether it reads the term statistics
 * @param period the {@linkplain ScoreMarks#period period} whose end is {@code now} in its scores,
 *     or 0
 * @param respells whether a stemmer has respelled an unfinished word. Release 0.3.0 gives that
 *     other matches and scores
 */
public record ScoreBasis(int newestField, boolean weighsTerms, long period, boolean respells) {
  /** From this feature level on, no router reads such a word as release 0.3.0 did. */
  public static final int RESPELLING_LEVEL = 18;

  static final ScoreBasis NONE = new ScoreBasis(0, false, 0);

  /** That of a query with no respelled word. */
  public ScoreBasis(int newestField, boolean weighsTerms, long period) {
    this(newestField, weighsTerms, period, false);
  }

  /** A number that rises whenever the query comes to be read otherwise. */
  public int reading() {
    return newestField + (respells ? 1 : 0);
  }
}
