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
 */
public record ScoreBasis(int newestField, boolean weighsTerms, long period) {
  static final ScoreBasis NONE = new ScoreBasis(0, false, 0);
}
